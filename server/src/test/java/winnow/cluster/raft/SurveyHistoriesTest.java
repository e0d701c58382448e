package winnow.cluster.raft;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.StatedLimit;
import winnow.cluster.raft.ModelCluster.Flaw;
import winnow.cluster.raft.ModelCluster.Scenario;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.RestartNote;
import winnow.cluster.raft.restart.Survey;
import winnow.cluster.raft.restart.SurveyRounds;

/**
 * Tries every order of stops, restores of up to F disks, surveys with any answers, and the commit
 * of one entry. No floor may lack that entry.
 *
 * <p>It also tries a short cut that the survey does not take: as it stops, voter 1 leaves the end
 * of its log in voter 2's memory, and counts as current if its next survey finds that note.
 *
 * <p>The short cut that it does take, a {@link RestartNote}, is tried on a {@link ModelCluster},
 * with terms, late messages, copies, snapshots of memory and changes of voters. So are the {@link
 * SurveyRounds}.
 */
class SurveyHistoriesTest {
  private enum Notes {
    NONE,
    HANDED_OVER,
    SENT
  }

  private static final int AUTHOR = 1;
  private static final int KEEPER = 2;
  private static final int NO_NOTE = -1;

  /**
   * Voter i is bit i of each set.
   *
   * @param holding who has the entry
   * @param note the end that the keeper remembers
   * @param travelling one that has yet to reach it
   */
  private record Moment(
      boolean committed, int current, int holding, int restored, int note, int travelling) {
    Moment with(int newNote, int newTravelling) {
      return new Moment(committed, current, holding, restored, newNote, newTravelling);
    }

    int end(int voter) {
      return holding >> voter & 1;
    }
  }

  private final Map<Moment, String> histories = new HashMap<>();
  private final Queue<Moment> open = new ArrayDeque<>();
  private int size;
  private Notes notes;
  private String loss;

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noHistoryLosesACommittedEntry(int voters) {
    assertThat(shortestLoss(voters, Notes.NONE)).isEmpty();
  }

  @Test
  void aNoteWouldLoseNoneAmongThreeVoters() {
    assertThat(shortestLoss(3, Notes.HANDED_OVER)).isEmpty();
  }

  @Test
  void unlessItCanBeLate() {
    assertThat(shortestLoss(3, Notes.SENT).orElseThrow()).contains("the note arrives");
  }

  @Test
  void amongFiveItWouldLoseOneWithASingleRestoredDisk() {
    assertThat(shortestLoss(5, Notes.HANDED_OVER).orElseThrow()).containsOnlyOnce("is restored");
  }

  @Nested
  class WithRestartNotes {
    private static final String LOSS = "the leader lacks a committed entry";
    private static final List<Voters> THREE = List.of(Voters.of(List.of(1, 2, 3)));
    private static final List<Voters> FIVE = List.of(Voters.of(List.of(1, 2, 3, 4, 5)));
    private static final List<Voters> FOUR_REPLACES_TWO =
        List.of(
            THREE.getFirst(),
            new Voters(List.of(1, 2, 3, 4), List.of(1, 2, 3)),
            Voters.of(List.of(1, 2, 3, 4)),
            new Voters(List.of(1, 3, 4), List.of(1, 2, 3, 4)),
            Voters.of(List.of(1, 3, 4)));
    private static final String ONE_MOVES =
        "1 dies; 1' starts with the folder of 1; 1' hears 2; 1' hears 3; 1' finds its floor;";

    private static final String ONE_IS_CLONED =
        "1 dies; 1 is saved; 1 starts; 1' starts with the snapshot of 1;";

    private static final Scenario ONE_IS_SAVED =
        new Scenario(THREE, 1, 0, 1, 2, 2, 1, Flaw.NONE).saving(1);

    static Stream<Scenario> small() {
      return Stream.of(
          new Scenario(THREE, 3, 3, 1, 1, 2, 1, Flaw.NONE),
          new Scenario(THREE, 1, 1, 1, 2, 2, 1, Flaw.NONE),
          new Scenario(FIVE, 1, 0, 4, 1, 2, 1, Flaw.NONE),
          new Scenario(FOUR_REPLACES_TWO, 1, 0, 4, 1, 2, 0, Flaw.NONE),
          ONE_IS_SAVED);
    }

    static Stream<Scenario> large() {
      return Stream.of(THREE, FIVE, FOUR_REPLACES_TWO).map(WithRestartNotes::anythingAmong);
    }

    private static Scenario anythingAmong(List<Voters> voters) {
      return new Scenario(voters, 5, 3, 1, 8, 4, 6, Flaw.NONE);
    }

    @ParameterizedTest
    @MethodSource("small")
    void noShortHistoryLosesAnEntry(Scenario scenario) {
      assertThat(ModelSearch.all(scenario)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("large")
    void noRandomHistoryLosesAnEntry(Scenario scenario) {
      assertThat(ModelSearch.random(scenario, "", 5000, 100)).isEmpty();
    }

    @ParameterizedTest
    @MethodSource("large")
    void noneDoesAfterASavedMachineHasUsedItsNote(Scenario scenario) {
      String opening =
          scenario.voters().equals(FIVE)
              ? "1 dies; 1 is saved; 1 starts;"
                  + "1 hears 2; 1 hears 5; 1 trusts its note;".repeat(2)
                  + "5 adds an entry; 5 appends to 1; 5 appends to 2"
              : "1 presumes the lead of 3; 1 dies; 1 is saved; 1 starts;"
                  + "1 hears 3; 1 trusts its note;".repeat(2)
                  + "3 adds an entry; 3 appends to 1";

      assertThat(ModelSearch.random(scenario.saving(2), opening, 2000, 100)).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"TERM_NOT_NOTED", "END_NOT_NOTED"})
    void aShorterNoteWouldLoseOne(Flaw flaw) {
      Scenario scenario = small().findFirst().orElseThrow().with(flaw);

      assertThat(ModelSearch.all(scenario).orElseThrow())
          .contains("trusts its note")
          .endsWith(LOSS);
    }

    @ParameterizedTest
    @EnumSource(names = {"NO_WITNESSES", "WITNESSES_NOT_TOLD"})
    void aNoteThatCouldBeUsedTwiceWouldBreakHistory(Flaw flaw) {
      assertThat(ModelSearch.all(ONE_IS_SAVED.with(flaw)).orElseThrow())
          .containsSubsequence("1 is saved", "1 is resumed", "1 trusts its note");
    }

    /** Both pass the first survey before the witness hears that either has. */
    @ParameterizedTest
    @EnumSource(names = {"SUCCESSORS_LOOK_ALIKE", "SUCCESSOR_NOT_ANNOUNCED"})
    void aSnapshotThatStartsOnTwoMachinesAtOnceLosesNoEntry(Flaw flaw) {
      Scenario sound = anythingAmong(THREE).saving(1);
      String history =
          ONE_IS_CLONED
              + """
              1 hears 2; 1' hears 2; 1 trusts its note; 1' trusts its note;
              1 hears 2; 1' hears 2; 1 trusts its note; 1' trusts its note;
              3 adds an entry; 3 appends to 1; 2 stands; 2 gets the vote of 1'; 2 wins
              """;

      assertThat(ModelSearch.replay(sound.with(flaw), history)).contains(LOSS);
      assertThat(ModelSearch.replay(sound, history)).contains("impossible: 1 trusts its note");
    }

    @Test
    void noShortHistoryOfTwoClonesLosesOne() {
      Scenario cloned = new Scenario(THREE, 1, 1, 2, 2, 2, 1, Flaw.NONE).saving(1);

      assertThat(ModelSearch.all(cloned, ONE_IS_CLONED)).isEmpty();
      assertThat(ModelSearch.all(cloned.with(Flaw.SUCCESSOR_NOT_ANNOUNCED), ONE_IS_CLONED))
          .isPresent();
    }

    @ParameterizedTest
    @MethodSource("large")
    void noRandomHistoryOfTwoClonesLosesOne(Scenario scenario) {
      assertThat(ModelSearch.random(scenario.saving(2), ONE_IS_CLONED, 2000, 100)).isEmpty();
    }

    /**
     * To 1 and 3 the two histories look alike from where they join. So if 2 fails while 1 is
     * stopped, 1 must wait for it.
     */
    @Test
    void aNoteThatEitherOtherVoterCouldVouchForWouldLoseOne() {
      Scenario sound = anythingAmong(THREE).saving(1);
      String unseenByThree =
          """
          1 is saved; 1 starts; 1 hears 2; 1 trusts its note;
          2 stands; 2 gets the vote of 1; 2 wins; 2 appends to 1; 1 dies; 1 is resumed;
          """;
      String restart =
          "2 dies; 1 starts; 1 hears 3; 1 trusts its note; 3 adds an entry; 3 appends to 1";
      Scenario lenient = sound.with(Flaw.NO_WITNESSES);

      assertThat(ModelSearch.replay(lenient, "1 dies;" + restart)).isEmpty();
      assertThat(ModelSearch.replay(lenient, "1 dies;" + unseenByThree + restart))
          .contains("two entries are committed at one index");
      assertThat(ModelSearch.replay(sound, "1 dies;" + restart))
          .contains("impossible: 1 trusts its note");
    }

    /** The model has no clocks, so {@link Standstills} would see no gap. */
    @Test
    void aMachineThatWasSavedWhileItsVoterRanCanLoseAnEntry() {
      String commit = "2 stands; 2 gets the vote of 1; 2 wins; 2 appends to 1";
      String rival = "3 adds an entry; 3 appends to 1";
      Optional<String> breach = ModelSearch.replayAfterResume(anythingAmong(THREE), commit, rival);
      StatedLimit.shows(
          "two entries are committed at one index", () -> assertThat(breach).isEmpty());
    }

    @Test
    void aNoteThatNobodyVouchesForWouldLoseOne() {
      assertLosesOnlyWith(
          Flaw.NOBODY_VOUCHES,
          THREE,
          """
          3 adds an entry; 3 appends to 1'; 1' dies; 1 starts; 1 trusts its note;
          3 dies; 3 loses its last entry; 3 starts; 3 hears 1; 3 hears 2; 3 finds its floor;
          2 stands; 2 gets the vote of 3; 2 wins
          """);
    }

    @Test
    void aNewVoterThatIsNotToldTheIncarnationsWouldVouchForAnOutdatedNote() {
      assertLosesOnlyWith(
          Flaw.LEADER_TELLS_NO_INCARNATIONS,
          FOUR_REPLACES_TWO,
          "3 changes the voters; 3 appends to 1'; 3 appends to 4;".repeat(4)
              + """
              3 adds an entry; 3 appends to 1'; 1' dies; 1 starts; 1 hears 4; 1 trusts its note;
              4 stands; 4 gets the vote of 1; 4 wins
              """);
    }

    @Test
    void itWouldAlsoCountTheVoteOfAProcessWhoseCopyHasTakenOver() {
      Scenario sound = anythingAmong(FOUR_REPLACES_TWO);
      String history =
          ONE_MOVES.replace("1 dies;", "")
              + "3 changes the voters; 3 appends to 1'; 3 appends to 4;".repeat(4)
              + "3 adds an entry; 3 appends to 1'; 4 stands; 4 gets the vote of 1; 4 wins";

      assertThat(ModelSearch.replay(sound.with(Flaw.LEADER_TELLS_NO_INCARNATIONS), history))
          .contains(LOSS);
      assertThat(ModelSearch.replay(sound, history)).contains("impossible: 4 wins");
    }

    private static void assertLosesOnlyWith(Flaw flaw, List<Voters> voters, String afterMove) {
      Scenario sound = anythingAmong(voters);
      String history = ONE_MOVES + afterMove;
      assertThat(ModelSearch.replay(sound.with(flaw), history)).contains(LOSS);
      assertThat(ModelSearch.replay(sound, history)).contains("impossible: 1 trusts its note");
    }
  }

  /** The leader holds an acknowledgement that voter 1 has forgotten. Any voter may pause. */
  @Nested
  class WithAnswersThatAge {
    private static final String LOSS = WithRestartNotes.LOSS;
    private static final String FORGOTTEN =
        "5 adds an entry; 5 appends to 1; 1 dies; 1 loses its last entry; 1 starts;";
    private static final Scenario FIVE =
        new Scenario(WithRestartNotes.FIVE, 5, 0, 1, 3, 3, 1, Flaw.NONE).inRounds();

    @ParameterizedTest
    @ValueSource(
        strings = {
          "",
          "1 hears 2; 1 hears 5; 5 appends to 2",
          "1 asks 2; 5 appends to 2",
          "1 gives up 5",
          "1 finds an empty node for 5"
        })
    void noRandomHistoryLosesTheEntry(String next) {
      assertThat(ModelSearch.random(FIVE, FORGOTTEN + next, 2000, 30)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
      "ANSWERS_NEVER_AGE, 1 asks 2; 5 appends to 2",
      "ANSWERS_UNDER_WAY_COUNT, 1 asks 2; 5 appends to 2",
      "NOBODY_IS_FENCED, 1 gives up 5",
      "NOBODY_IS_FENCED, 1 finds an empty node for 5"
    })
    void oneDoesWithAPartOfTheRuleLeftOut(Flaw flaw, String next) {
      assertThat(ModelSearch.random(FIVE.with(flaw), FORGOTTEN + next, 2000, 30).orElseThrow())
          .endsWith(LOSS);
    }

    @ParameterizedTest
    @MethodSource("winnow.cluster.raft.SurveyHistoriesTest$WithRestartNotes#large")
    void noneDoesWithCopiesNotesAndChangesOfVoters(Scenario scenario) {
      assertThat(ModelSearch.random(scenario.saving(2).inRounds(), "", 300, 100)).isEmpty();
    }

    @Test
    void aLeaderThatHasRestartedSinceItsAnswerVouchesForNothing() {
      String history =
          """
          1 hears 2; 1 hears 5; 5 appends to 2; 5 dies; 5 reboots; 5 starts; 5 hears 3;
          1 hears 3; 1 hears 4; 1 finds its floor; 3 is elected
          """;

      assertThat(ModelSearch.replay(FIVE, FORGOTTEN + history))
          .contains("impossible: 1 finds its floor");
    }
  }

  /** Five voters with an F of 1. Each survey may do without a different one, even if it runs. */
  @Nested
  class WithASpareVoter {
    private static final Scenario FIVE =
        new Scenario(WithRestartNotes.FIVE, 5, 0, 1, 6, 3, 1, Flaw.NONE).sparing(1);
    private static final String THREE_RESTART =
        """
        1 dies; 1 loses its last entry; 1 starts;
        3 dies; 3 reboots; 3 starts; 4 dies; 4 reboots; 4 starts;
        """;
    private static final String COMMITTED = "5 adds an entry; 5 appends to 1; 5 appends to 2;";
    private static final String UNDER_WAY = "5 adds an entry; 5 appends to 1;";

    /** The answers are gathered twice, since each restart makes the earlier ones too old. */
    private static String withoutFive(int asker, int... others) {
      String answers =
          Arrays.stream(others).mapToObj(id -> asker + " hears " + id + ";").collect(joining());
      return answers + asker + " spares 5;" + answers + answers;
    }

    @ParameterizedTest
    @ValueSource(strings = {COMMITTED, UNDER_WAY})
    void noRandomHistoryLosesAnEntry(String entry) {
      String restarts = entry + THREE_RESTART;
      String spared = restarts + withoutFive(1, 2, 3, 4);
      for (String opening : List.of(restarts, spared, spared + withoutFive(3, 1, 2, 4))) {
        assertThat(ModelSearch.random(FIVE, opening, 150, 60)).isEmpty();
      }
    }

    @Test
    void theOthersElectALeaderWithoutIt() {
      String history =
          withoutFive(1, 2, 3, 4)
              + withoutFive(3, 1, 2, 4)
              + "1 finds its floor; 3 finds its floor; 2 is elected; 2 appends to 1";

      assertThat(ModelSearch.replay(FIVE, COMMITTED + THREE_RESTART + history)).isEmpty();
    }

    @Test
    void sparingOneMoreWouldLoseAnEntry() {
      String history =
          COMMITTED
              + THREE_RESTART
              + withoutFive(1, 3, 4)
              + withoutFive(3, 1, 4)
              + withoutFive(4, 1, 3)
              + "1 finds its floor; 3 finds its floor; 4 finds its floor; 3 is elected";

      assertThat(ModelSearch.replay(FIVE.with(Flaw.SPARES_ONE_MORE), history))
          .contains(WithRestartNotes.LOSS);
      assertThat(ModelSearch.replay(FIVE, history)).contains("impossible: 1 finds its floor");
    }
  }

  private Optional<String> shortestLoss(int voters, Notes kind) {
    size = voters;
    notes = kind;
    Moment first = new Moment(false, everyone(), 0, 0, NO_NOTE, NO_NOTE);
    histories.put(first, "All run");
    for (Moment now = first; now != null && loss == null; now = open.poll()) {
      commit(now);
      for (int voter = 1; voter <= size; voter++) {
        if (has(now.current, voter)) {
          stop(now, voter);
        } else {
          restore(now, voter);
          restart(now, voter);
        }
      }
      if (now.travelling != NO_NOTE && has(now.current, KEEPER)) {
        reach(now, "the note arrives", now.with(now.travelling, NO_NOTE));
      }
    }
    return Optional.ofNullable(loss);
  }

  private void commit(Moment now) {
    for (int set = now.current; set > 0 && !now.committed; set = (set - 1) & now.current) {
      if (2 * Integer.bitCount(set) > size) {
        Moment next = new Moment(true, now.current, set, now.restored, now.note, now.travelling);
        reach(now, name(set) + " commit", next);
      }
    }
  }

  private void stop(Moment now, int voter) {
    int note = voter == KEEPER ? NO_NOTE : now.note;
    int current = now.current & ~(1 << voter);
    Moment next =
        new Moment(now.committed, current, now.holding, now.restored, note, now.travelling);
    reach(now, voter + " dies", next);
    if (notes != Notes.NONE && voter == AUTHOR && has(current, KEEPER)) {
      int end = now.end(voter);
      reach(
          now,
          voter + " stops with a note",
          notes == Notes.SENT ? next.with(note, end) : next.with(end, NO_NOTE));
    }
  }

  private void restore(Moment now, int voter) {
    int restored = now.restored | 1 << voter;
    if (2 * Integer.bitCount(restored) < size) {
      int holding = now.holding & ~(1 << voter);
      reach(
          now,
          voter + " is restored",
          new Moment(now.committed, now.current, holding, restored, now.note, now.travelling));
    }
  }

  private void restart(Moment now, int voter) {
    for (int answering = 0; answering <= everyone(); answering += 2) {
      if (has(answering, voter)) {
        continue;
      }
      boolean noted = voter == AUTHOR && now.note != NO_NOTE && has(answering, KEEPER);
      Optional<RecoveryPoint> floor = survey(now, voter, answering, noted).floor(-1, false);
      if (floor.isPresent()) {
        String step = voter + " starts and hears " + name(answering);
        if (now.committed && floor.get().end().index() == 0) {
          loss = histories.get(now) + "; " + step;
        }
        int holding = now.holding | (now.committed ? 1 << voter : 0);
        int note = noted ? NO_NOTE : now.note;
        int current = now.current | 1 << voter;
        reach(
            now,
            step,
            new Moment(now.committed, current, holding, now.restored, note, now.travelling));
      }
    }
  }

  /** Any current voter may be the leader. One that is not current answers from its disk. */
  private Survey survey(Moment now, int voter, int answering, boolean noted) {
    int end = Math.max(now.end(voter), noted ? now.note : NO_NOTE);
    Survey survey = new Survey(voter, status(end, noted));
    for (int other : members(answering).toArray()) {
      survey.addLeader(other, status(now.end(other), has(now.current, other)));
    }
    return survey;
  }

  private LogStatus status(int end, boolean current) {
    Voters voters = Voters.of(members(everyone()).boxed().toList());
    return new LogStatus(1, new LogEnd(1, end), voters, current ? Trust.CURRENT : Trust.UNCHECKED);
  }

  private void reach(Moment from, String step, Moment next) {
    if (!histories.containsKey(next)) {
      histories.put(next, histories.get(from) + "; " + step);
      open.add(next);
    }
  }

  private int everyone() {
    return (2 << size) - 2;
  }

  private IntStream members(int set) {
    return IntStream.rangeClosed(1, size).filter(voter -> has(set, voter));
  }

  private String name(int set) {
    return members(set).boxed().toList().toString();
  }

  private static boolean has(int set, int voter) {
    return (set >> voter & 1) == 1;
  }
}

package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.restart.Survey;

/**
 * Stops a change of voters at every point that the logs can be in, and sets any F of them back.
 *
 * <p>Entry 0 is the old voters, entry 2 the atomic write configuration and entry 4 the new voters.
 * An ordinary entry follows each. A leader's own disk may lag like any other.
 */
class SurveyOfChangeTest {
  private static final int ATOMIC_WRITE = 2;
  private static final int SETTLED = 4;
  private static final int LAST = 5;

  private Voters old;
  private Voters atomicWrite;
  private Voters settled;

  /** A member that is emptied before the change, or 0. */
  private int emptied;

  @ParameterizedTest
  @CsvSource({
    "1,12", "12,123", "123,1234", "1234,12345", "12345,123456",
    "12,1", "123,12", "1234,123", "12345,1234", "123456,12345"
  })
  void aStepOfOneVoterLeavesAFloorThatIsSoundAndCanBeReached(String from, String to) {
    assertThat(check(from, to, true)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1,2", "1,123", "123,124", "123,12345"})
  void aLargerStepOfAnEarlierReleaseLeavesASoundFloor(String from, String to) {
    assertThat(check(from, to, false)).isPositive();
  }

  /** The emptied voter is one of the F that the old voters outlive. */
  @ParameterizedTest
  @CsvSource({"123,12", "12345,1234"})
  void droppingAnEmptiedVoterLeavesAFloorThatIsSoundAndCanBeReached(String from, String to) {
    emptied = from.length();
    assertThat(check(from, to, true)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1,12", "12,123", "12,1", "123,12"})
  void oneOfTwoVotersTakesTheOnlyVoteOnlyWithEveryCommittedEntry(String from, String to) {
    change(from, to);
    int[] cases = {0};
    eachStop(
        new int[atomicWrite.all().size() + 1],
        1,
        ends -> {
          for (int self : atomicWrite.all()) {
            for (int lost : atomicWrite.all()) {
              Survey survey = new Survey(self, status(ends[self]));
              atomicWrite.all().stream()
                  .filter(id -> id != lost)
                  .forEach(id -> survey.add(id, status(ends[id])));
              survey.giveUpOn(lost);
              if (survey.floor(0, false).isPresent() && survey.leavesOnlyVoteToSelf()) {
                cases[0]++;
                assertThat(ends[self])
                    .as("%d without %d at %s", self, lost, Arrays.toString(ends))
                    .isGreaterThanOrEqualTo(committed(ends));
              }
            }
          }
        });
    assertThat(cases[0]).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"1,1,false", "1,12,false", "2,12,true", "1,123,true"})
  void theLostOneOfTwoVotersMayStillHaveAThirdBesideIt(long term, String recorded, boolean feared) {
    Voters pair = Voters.of(List.of(1, 2));
    Survey survey = new Survey(1, new LogStatus(term, new LogEnd(1, 9), pair, Trust.UNCHECKED));

    survey.giveUpOn(2);

    assertThat(survey.mayBeOutvoted(ids(recorded))).isEqualTo(feared);
  }

  private static List<Integer> ids(String digits) {
    return digits.chars().mapToObj(id -> id - '0').toList();
  }

  private void change(String from, String to) {
    old = Voters.of(ids(from));
    settled = Voters.of(ids(to));
    atomicWrite = new Voters(settled.current(), old.current());
  }

  private LogStatus status(int end) {
    Voters known = end < ATOMIC_WRITE ? old : end < SETTLED ? atomicWrite : settled;
    return end < 0 ? LogStatus.EMPTY : new LogStatus(1, new LogEnd(1, end), known, Trust.UNCHECKED);
  }

  private int check(String from, String to, boolean reachable) {
    change(from, to);
    int tolerance = (Math.min(from.length(), to.length()) - 1) / 2;
    int[] cases = {0};
    eachStop(
        new int[atomicWrite.all().size() + 1],
        1,
        ends -> {
          if (ends[emptied] >= ATOMIC_WRITE) {
            return;
          }
          int committed = committed(ends);
          int[] kept = ends.clone();
          kept[emptied] = emptied > 0 ? -1 : 0;
          eachLoss(
              kept,
              1,
              tolerance,
              left -> {
                cases[0]++;
                check(left, committed, reachable);
              });
        });
    return cases[0];
  }

  private void check(int[] ends, int committed, boolean reachable) {
    Survey survey = new Survey(1, LogStatus.EMPTY);
    List<Integer> leaders = new ArrayList<>();
    for (int id : atomicWrite.all()) {
      LogStatus status = status(ends[id]);
      survey.add(id, status);
      if (status.voters().current().contains(id)) {
        leaders.add(ends[id]);
      }
    }
    Optional<Long> floor = survey.floor(0, false).map(found -> found.end().index());
    boolean wrong =
        floor.isEmpty()
            ? atomicWrite.all().stream().allMatch(id -> id == emptied || ends[id] >= 0)
            : floor.get() < committed
                || (reachable && leaders.stream().noneMatch(end -> end >= floor.get()));
    if (wrong) {
      fail("%s from the ends %s, with %d committed", floor, Arrays.toString(ends), committed);
    }
  }

  /**
   * The most that a leader can have committed, by the voters that it had when it wrote each. Its
   * own disk must have the entry, and only an old voter wrote the first four.
   */
  private int committed(int[] ends) {
    int committed = 0;
    for (int index = 1; index <= LAST; index++) {
      int entry = index;
      boolean bySettled =
          isAtomicWriteCommitted(ends)
              && settled.hasMajority(id -> ends[id] >= entry)
              && (entry >= SETTLED || old.all().stream().anyMatch(id -> ends[id] >= entry));
      if (bySettled
          || (entry < ATOMIC_WRITE ? old : atomicWrite).hasMajority(id -> ends[id] >= entry)) {
        committed = entry;
      }
    }
    return committed;
  }

  private boolean isAtomicWriteCommitted(int[] ends) {
    return atomicWrite.hasMajority(id -> ends[id] >= ATOMIC_WRITE);
  }

  /** Members that play the same part are alike, so their logs are taken in one order only. */
  private void eachStop(int[] ends, int id, Consumer<int[]> then) {
    if (id == ends.length) {
      if (isAtomicWriteCommitted(ends) || Arrays.stream(ends).allMatch(end -> end < SETTLED)) {
        then.accept(ends);
      }
      return;
    }
    boolean stays = settled.current().contains(id);
    boolean alike =
        id > 1
            && stays == settled.current().contains(id - 1)
            && old.current().contains(id) == old.current().contains(id - 1);
    // One that leaves is sent nothing from the new voters on.
    for (int end = alike ? ends[id - 1] : 0; end <= (stays ? LAST : SETTLED - 1); end++) {
      ends[id] = end;
      eachStop(ends, id + 1, then);
    }
  }

  private static void eachLoss(int[] ends, int first, int losses, Consumer<int[]> then) {
    then.accept(ends);
    for (int id = first; id < ends.length && losses > 0; id++) {
      for (int end = -1; end < ends[id]; end++) {
        int[] left = ends.clone();
        left[id] = end;
        eachLoss(left, id + 1, losses - 1, then);
      }
    }
  }
}

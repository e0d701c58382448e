package winnow.cluster.raft;

import static winnow.cluster.raft.ModelMachine.with;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import winnow.cluster.raft.ModelMachine.Answer;
import winnow.cluster.raft.ModelMachine.Entry;
import winnow.cluster.raft.ModelMachine.Note;
import winnow.cluster.raft.ModelMachine.Role;
import winnow.cluster.raft.ModelMachine.Snapshot;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.Survey;
import winnow.cluster.raft.restart.SurveyRounds;
import winnow.cluster.raft.restart.Witnesses;

/**
 * One moment of a small Raft cluster whose restarts are decided by the real {@link Survey}.
 *
 * <p>Messages are late in four ways. A survey hears one voter at a time, and may end long after. A
 * candidate may win long after its last vote. A leader goes on counting the acknowledgements of
 * processes that have died. And a dead leader's last append may arrive at any time.
 */
final class ModelCluster implements Cloneable {
  /** A part of the rule, or a premise of it, to leave out. */
  enum Flaw {
    NONE,
    NOBODY_VOUCHES,
    TERM_NOT_NOTED,
    END_NOT_NOTED,
    LEADER_TELLS_NO_INCARNATIONS,
    NO_WITNESSES,
    WITNESSES_NOT_TOLD,
    SUCCESSORS_LOOK_ALIKE,
    SUCCESSOR_NOT_ANNOUNCED,
    ANSWERS_NEVER_AGE,
    ANSWERS_UNDER_WAY_COUNT,
    NOBODY_IS_FENCED,
    SPARES_ONE_MORE
  }

  /**
   * What may happen.
   *
   * @param voters the configurations that leaders may go through, in order
   * @param mortals the members up to this one may die
   * @param movers the members up to this one have a second machine
   * @param firstCandidate the members from this one on may stand
   * @param terms the last term
   * @param entries the longest log to which a leader adds a client's entry
   * @param saved the machines of the members up to this one may be saved with their memory, and
   *     resumed. Any log may then be emptied too. With 0, notes need no witnesses, which allows
   *     more histories.
   * @param rounds whether answers pass through the real {@link SurveyRounds}. They may then be long
   *     under way, and a member may be given up or lose its address, even while it runs.
   * @param spare how many voters each survey may do without on its own. F is that much lower.
   */
  record Scenario(
      List<Voters> voters,
      int mortals,
      int movers,
      int firstCandidate,
      int starts,
      int terms,
      int entries,
      Flaw flaw,
      int saved,
      boolean rounds,
      int spare) {
    Scenario(
        List<Voters> voters,
        int mortals,
        int movers,
        int firstCandidate,
        int starts,
        int terms,
        int entries,
        Flaw flaw) {
      this(voters, mortals, movers, firstCandidate, starts, terms, entries, flaw, 0, false, 0);
    }

    Scenario saving(int members) {
      return new Scenario(
          voters,
          mortals,
          movers,
          firstCandidate,
          starts,
          terms,
          entries,
          flaw,
          members,
          rounds,
          spare);
    }

    Scenario with(Flaw other) {
      return new Scenario(
          voters,
          mortals,
          movers,
          firstCandidate,
          starts,
          terms,
          entries,
          other,
          saved,
          rounds,
          spare);
    }

    Scenario inRounds() {
      return new Scenario(
          voters,
          mortals,
          movers,
          firstCandidate,
          starts,
          terms,
          entries,
          flaw,
          saved,
          true,
          spare);
    }

    Scenario sparing(int most) {
      return new Scenario(
          voters, mortals, movers, firstCandidate, starts, terms, entries, flaw, saved, true, most);
    }

    int tolerance() {
      return (voters.getFirst().current().size() - 1) / 2 - spare;
    }

    Set<Deed> deeds() {
      return EnumSet.range(
          Deed.DIES, spare > 0 ? Deed.SPARES : rounds ? Deed.IS_ELECTED : Deed.GETS_A_LATE_APPEND);
    }
  }

  enum Deed {
    DIES,
    REBOOTS,
    LOSES_ITS_LAST_ENTRY,
    LOSES_ITS_TERM,
    LOSES_ITS_INCARNATIONS,
    LOSES_ITS_LOG,
    IS_SAVED,
    IS_RESUMED,
    STARTS,
    FINDS_ITS_FLOOR,
    TRUSTS_ITS_NOTE,
    STANDS,
    WINS,
    ADDS_AN_ENTRY,
    CHANGES_THE_VOTERS,
    STARTS_WITH_THE_FOLDER_OF,
    STARTS_WITH_THE_SNAPSHOT_OF,
    PRESUMES_THE_LEAD_OF,
    SUSPECTS,
    HEARS,
    GETS_THE_VOTE_OF,
    APPENDS_TO,
    GETS_A_LATE_APPEND,
    ASKS,
    GETS_THE_ANSWER_OF,
    GIVES_UP,
    FINDS_AN_EMPTY_NODE_FOR,
    IS_ELECTED,
    SPARES
  }

  /** The machines are given by position. */
  record Step(int doer, Deed deed, int other) {}

  /** An incarnation is a multiple of this, plus a step for each time that it was taken over. */
  static final int CLAIM = 1000;

  private final Scenario scenario;
  private final int members;
  private List<ModelMachine> machines = new ArrayList<>();
  private ModelMachine deadLeader;
  private List<Entry> committed;
  private int starts;

  // Sets of bits.
  private int restoredMembers;
  private int goneMembers;
  private int ledTerms = 1 << 1;

  private String breach;

  /** The last voter leads. Members that vote only later have surveyed, and wait for entries. */
  ModelCluster(Scenario scenario) {
    this.scenario = scenario;
    members = scenario.voters().stream().mapToInt(v -> v.current().getLast()).max().orElseThrow();
    committed = List.of(new Entry(1, 0));
    for (int id = 1; id <= members; id++) {
      ModelMachine machine = new ModelMachine(id, "" + id);
      machine.follow(1);
      machine.log = committed;
      machines.add(machine);
      settle(machine);
    }
    ModelMachine leader = machines.get(scenario.voters().getFirst().current().size() - 1);
    leader.role = Role.LEADER;
    leader.committed = 1;
    for (int id = 1; id <= scenario.movers(); id++) {
      ModelMachine spare = new ModelMachine(id, id + "'");
      spare.leftBehind = true;
      machines.add(spare);
    }
  }

  static boolean sameClaim(int incarnation, int other) {
    return incarnation / CLAIM == other / CLAIM && isFence(incarnation) == isFence(other);
  }

  /** The last step of a claim stands for {@link Incarnations#fence}. */
  static boolean isFence(int incarnation) {
    return incarnation % CLAIM == CLAIM - 1;
  }

  Optional<String> breach() {
    return Optional.ofNullable(breach);
  }

  List<Step> steps() {
    List<Step> steps = new ArrayList<>();
    Set<Deed> deeds = scenario.deeds();
    for (int i = 0; i < machines.size(); i++) {
      for (Deed deed : deeds) {
        if (may(machines.get(i), deed)) {
          steps.add(new Step(i, deed, i));
        }
        for (int j = 0; j < machines.size(); j++) {
          if (j != i && may(machines.get(i), deed, machines.get(j))) {
            steps.add(new Step(i, deed, j));
          }
        }
      }
    }
    return steps;
  }

  ModelCluster withFirstMachineOf(ModelCluster earlier) {
    machines = new ArrayList<>(machines);
    machines.set(0, earlier.machines.getFirst());
    return this;
  }

  String describe(Step step) {
    String deed = step.deed().name().toLowerCase(Locale.ROOT).replace('_', ' ');
    String other = step.other() == step.doer() ? "" : " " + machines.get(step.other()).name;
    return machines.get(step.doer()).name + " " + deed + other;
  }

  private boolean may(ModelMachine it, Deed deed) {
    boolean hasFolder = !it.log.isEmpty() || !it.leftBehind;
    boolean down = it.role == Role.DOWN && hasFolder && starts < scenario.starts();
    boolean restorable = down && mayBeRestored(it);
    return switch (deed) {
      case DIES ->
          it.role != Role.DOWN
              && it.member <= scenario.mortals()
              && starts + stopped() < scenario.starts();
      case REBOOTS -> down && it.note != null;
      case LOSES_ITS_LAST_ENTRY -> restorable && it.log.size() > 1;
      case LOSES_ITS_TERM -> restorable && it.term > it.end().term();
      case LOSES_ITS_INCARNATIONS -> restorable && !it.known.isEmpty();
      case LOSES_ITS_LOG -> restorable && scenario.saved() > 0 && !it.log.isEmpty();
      case IS_SAVED -> down && it.note != null && mayBeSaved(it);
      case IS_RESUMED -> restorable && it.saved != null && !it.saved.equals(snapshotOf(it));
      case STARTS -> it.leftBehind ? restorable : down;
      case FINDS_ITS_FLOOR -> it.role == Role.SURVEYING && survey(it).floor(-1, false).isPresent();
      case TRUSTS_ITS_NOTE -> it.role == Role.SURVEYING && it.noted && isVouchedFor(it);
      case STANDS ->
          it.isCurrent()
              && it.role != Role.LEADER
              && it.member >= scenario.firstCandidate()
              && it.term < scenario.terms()
              && votersOf(it).current().contains(it.member);
      case WINS -> it.role == Role.CANDIDATE && votersOf(it).hasMajority(it.backers::containsKey);
      case IS_ELECTED ->
          may(it, Deed.STANDS)
              && votersOf(it).hasMajority(id -> machinesOf(id).anyMatch(one -> mayBack(one, it)));
      case ADDS_AN_ENTRY -> it.role == Role.LEADER && it.log.size() <= scenario.entries();
      case CHANGES_THE_VOTERS ->
          it.role == Role.LEADER
              && it.committed == it.log.size()
              && it.log.getLast().voters() + 1 < scenario.voters().size();
      case GETS_A_LATE_APPEND -> deadLeader != null && heeds(it, deadLeader);
      default -> false;
    };
  }

  private boolean may(ModelMachine it, Deed deed, ModelMachine other) {
    return switch (deed) {
      case STARTS_WITH_THE_FOLDER_OF ->
          it.member == other.member
              && it.role == Role.DOWN
              && !other.leftBehind
              && starts < scenario.starts()
              && (other.role == Role.DOWN || mayBeRestored(it));
      case STARTS_WITH_THE_SNAPSHOT_OF ->
          other.saved != null
              && mayBeRestored(it)
              && may(it, Deed.STARTS_WITH_THE_FOLDER_OF, other);
      case PRESUMES_THE_LEAD_OF -> it.presumedLeader == 0 && mayName(it, other);
      case SUSPECTS -> it.suspect == 0 && mayName(it, other);
      case HEARS, ASKS ->
          it.role == Role.SURVEYING
              && other.role != Role.DOWN
              && it.member != other.member
              && !may(it, Deed.GETS_THE_ANSWER_OF, other);
      case GETS_THE_ANSWER_OF -> it.surveyor != null && it.surveyor.awaitsAnswerOf(other.member);
      case GIVES_UP, FINDS_AN_EMPTY_NODE_FOR ->
          it.surveyor != null
              && it.member != other.member
              && !it.surveyor.takesForGone(other.member)
              && mayBeRestored(other);
      case SPARES -> it.surveyor != null && it.surveyor.survey().absent().contains(other.member);
      case GETS_THE_VOTE_OF ->
          it.role == Role.CANDIDATE
              && heeds(other, it)
              && votersOf(it).all().contains(other.member)
              && other.term < it.term
              && mayBack(other, it);
      case APPENDS_TO ->
          it.role == Role.LEADER && heeds(other, it) && votersOf(it).all().contains(other.member);
      default -> false;
    };
  }

  private static boolean mayBack(ModelMachine it, ModelMachine candidate) {
    return it.runsRaft() && candidate.end().reaches(it.end()) && candidate.end().reaches(it.floor);
  }

  /** A snapshot shows nothing unless its node starts both before and after it is resumed. */
  private boolean mayBeSaved(ModelMachine it) {
    return it.member <= scenario.saved() && it.saved == null && starts + 2 <= scenario.starts();
  }

  private boolean mayName(ModelMachine it, ModelMachine other) {
    return it.isCurrent() && mayBeSaved(it) && it.member != other.member && !other.leftBehind;
  }

  private static Snapshot snapshotOf(ModelMachine it) {
    return new Snapshot(it.term, it.log, it.known, it.note);
  }

  /** A process that dies for good shows nothing that an idle one does not. */
  private long stopped() {
    return machines.stream().filter(it -> it.role == Role.DOWN && !it.leftBehind).count();
  }

  private static boolean heeds(ModelMachine it, ModelMachine caller) {
    return it.runsRaft()
        && it.member != caller.member
        && it.knownOf(caller.member) <= caller.own
        && it.term <= caller.term;
  }

  /** A member whose folder goes back or runs twice, or that is taken for gone, is one of the F. */
  private boolean mayBeRestored(ModelMachine it) {
    return Integer.bitCount(restoredMembers | goneMembers | 1 << it.member) <= scenario.tolerance();
  }

  private Voters votersOf(ModelMachine it) {
    return it.voters(scenario.voters());
  }

  private Survey survey(ModelMachine it) {
    if (it.surveyor != null) {
      return it.surveyor.survey();
    }
    Survey survey = new Survey(it.member, it.status(scenario.voters()));
    it.answers.forEach(
        (id, answer) -> {
          if (answer.leads()) {
            survey.addLeader(id, answer.status());
          } else {
            survey.add(id, answer.status());
          }
        });
    return survey;
  }

  private boolean isVouchedFor(ModelMachine it) {
    Survey survey = survey(it);
    return scenario.flaw() == Flaw.NOBODY_VOUCHES
        || (survey.confirmsNote(-1) && (!needsWitnesses() || survey.hasHeard(it.note.witnesses())));
  }

  private boolean needsWitnesses() {
    return scenario.saved() > 0 && scenario.flaw() != Flaw.NO_WITNESSES;
  }

  private Witnesses witnessesOf(ModelMachine it) {
    Witnesses named = it.note == null ? Witnesses.NONE : it.note.witnesses();
    return needsWitnesses()
        ? named.renewed(
            votersOf(it),
            it.member,
            Comparator.comparing(id -> id != it.presumedLeader),
            id -> id != it.suspect)
        : named;
  }

  ModelCluster after(Step step) {
    try {
      ModelCluster next = (ModelCluster) super.clone();
      next.machines = machines.stream().map(ModelMachine::clone).toList();
      next.take(next.machines.get(step.doer()), step.deed(), next.machines.get(step.other()));
      next.machines.forEach(next::review);
      next.machines.forEach(next::settle);
      next.machines.forEach(next::forgive);
      return next;
    } catch (CloneNotSupportedException impossible) {
      throw new AssertionError(impossible);
    }
  }

  private void take(ModelMachine it, Deed deed, ModelMachine other) {
    switch (deed) {
      case DIES -> die(it);
      case REBOOTS -> it.note = null;
      case LOSES_ITS_LAST_ENTRY -> restored(it).log = it.log.subList(0, it.log.size() - 1);
      case LOSES_ITS_TERM -> restored(it).term--;
      case LOSES_ITS_INCARNATIONS -> restored(it).known = Map.of();
      case LOSES_ITS_LOG -> restored(it).resume(new Snapshot(0, List.of(), Map.of(), it.note));
      case IS_SAVED -> it.saved = snapshotOf(it);
      case IS_RESUMED -> restored(it).resume(it.saved);
      case STARTS_WITH_THE_SNAPSHOT_OF -> {
        restored(it).resume(other.saved);
        start(it);
      }
      case PRESUMES_THE_LEAD_OF -> it.presumedLeader = other.member;
      case SUSPECTS -> it.suspect = other.member;
      case STARTS -> start(it.leftBehind ? restored(it) : it);
      case STARTS_WITH_THE_FOLDER_OF -> move(other.role == Role.DOWN ? other : restored(other), it);
      case HEARS -> hear(it, other);
      case FINDS_ITS_FLOOR -> run(it, survey(it).floor(-1, false).orElseThrow());
      case TRUSTS_ITS_NOTE -> run(it, new RecoveryPoint(it.term, it.end()));
      case STANDS -> {
        it.follow(it.term + 1);
        it.role = Role.CANDIDATE;
        it.backers = Map.of(it.member, 0);
      }
      case GETS_THE_VOTE_OF -> {
        if (call(it, other)) {
          it.backers = with(it.backers, other.member, 0);
          it.learn(other.known);
        }
      }
      case WINS -> win(it);
      case ADDS_AN_ENTRY -> add(it, 0);
      case CHANGES_THE_VOTERS -> add(it, 1);
      case APPENDS_TO -> {
        if (append(it, other)) {
          acknowledge(it, other);
        }
      }
      case GETS_A_LATE_APPEND -> append(deadLeader, it);
      case ASKS -> ask(it, other);
      case GETS_THE_ANSWER_OF -> it.surveyor = it.surveyor.answeredBy(other.member);
      case GIVES_UP -> it.surveyor = it.surveyor.givingUp(gone(other));
      case FINDS_AN_EMPTY_NODE_FOR -> it.surveyor = it.surveyor.findingEmptied(gone(other));
      case IS_ELECTED -> elect(it);
      case SPARES -> it.surveyor = it.surveyor.tiredOf(other.member);
    }
  }

  /** A whole election in one step, so that a floor that is too low soon shows. */
  private void elect(ModelMachine it) {
    take(it, Deed.STANDS, it);
    for (ModelMachine other : machines) {
      if (may(it, Deed.GETS_THE_VOTE_OF, other)) {
        take(it, Deed.GETS_THE_VOTE_OF, other);
      }
    }
    if (may(it, Deed.WINS)) {
      win(it);
    }
  }

  private int gone(ModelMachine it) {
    goneMembers |= 1 << it.member;
    return it.member;
  }

  /** A real process and its survey share what they know of incarnations. */
  private void review(ModelMachine it) {
    if (it.surveyor != null) {
      it.surveyor = it.surveyor.knowing(it.known);
      boolean fences = scenario.flaw() != Flaw.NOBODY_IS_FENCED;
      it.learn(Maps.filterValues(it.surveyor.known(), known -> fences || !isFence(known)));
    }
  }

  private void beginSurvey(ModelMachine it) {
    if (scenario.rounds()) {
      it.surveyor = new ModelSurveyor(it.member, it.status(scenario.voters()), scenario);
    }
  }

  private ModelMachine restored(ModelMachine it) {
    restoredMembers |= 1 << it.member;
    return it;
  }

  /** A member is no longer one of the F once it calls itself current, and runs only once. */
  private void forgive(ModelMachine it) {
    if ((restoredMembers & 1 << it.member) != 0
        && it.isCurrent()
        && !it.leftBehind
        && machinesOf(it.member).allMatch(one -> one == it || one.role == Role.DOWN)) {
      restoredMembers &= ~(1 << it.member);
    }
  }

  private Stream<ModelMachine> machinesOf(int member) {
    return machines.stream().filter(one -> one.member == member);
  }

  /** A candidate that lacks votes will find out that this one's has lapsed. */
  private void die(ModelMachine it) {
    if (it.role == Role.LEADER && it.log.size() > 1) {
      deadLeader = it.clone();
    }
    for (ModelMachine other : machines) {
      if (it.runsRaft() && other.role == Role.CANDIDATE && !may(other, Deed.WINS)) {
        other.backers = ModelMachine.changed(other.backers, votes -> votes.remove(it.member));
      }
    }
    it.die();
  }

  private void move(ModelMachine from, ModelMachine to) {
    to.term = from.term;
    to.log = from.log;
    to.known = from.known;
    start(to);
  }

  private void start(ModelMachine it) {
    starts++;
    machinesOf(it.member).forEach(one -> one.leftBehind = one != it);
    Note note = it.note;
    if (note != null) {
      it.learn(note.known());
    }
    it.role = Role.SURVEYING;
    beginSurvey(it);
    it.noted =
        note != null
            && !(needsWitnesses() && note.witnesses().equals(Witnesses.NONE))
            && it.knownOf(it.member) <= note.own()
            && it.term >= note.term()
            && it.end().reaches(note.end());
    it.note = it.noted ? note : null;
    it.own = it.noted ? note.own() : CLAIM * starts;
    it.learn(it.member, it.own);
    if (it.noted) {
      announceSuccessor(it);
    }
  }

  private void announceSuccessor(ModelMachine it) {
    if (!needsWitnesses() || scenario.flaw() == Flaw.SUCCESSORS_LOOK_ALIKE) {
      it.successor = it.own + 1;
      return;
    }
    // Like a random step, the last digit differs at each start, and goes both up and down.
    it.successor = (Math.max(it.own, it.announced()) / 10 + 1) * 10 + starts * 4 % 9;
    if (scenario.flaw() != Flaw.SUCCESSOR_NOT_ANNOUNCED) {
      it.learn(Incarnations.successorKey(it.member), it.successor);
    }
  }

  private void hear(ModelMachine it, ModelMachine other) {
    ask(it, other);
    if (it.surveyor != null) {
      take(it, Deed.GETS_THE_ANSWER_OF, other);
    }
  }

  private void ask(ModelMachine it, ModelMachine other) {
    other.learn(it.known);
    it.learn(other.known);
    // One that has just been outranked answers from its disk.
    settle(other);
    LogStatus status = other.status(scenario.voters());
    if (it.surveyor != null) {
      it.surveyor = it.surveyor.asked(other, status);
      return;
    }
    Answer answer = new Answer(status, other.committed > 0, other.knownOf(other.member));
    it.answers = with(it.answers, other.member, answer);
  }

  private void run(ModelMachine it, RecoveryPoint floor) {
    boolean succeeds = it.noted && !it.telling;
    it.answers = Map.of();
    it.surveyor = null;
    it.own = succeeds ? it.successor : it.own;
    it.learn(it.member, it.own);
    it.telling =
        succeeds
            && !it.note.witnesses().equals(Witnesses.NONE)
            && scenario.flaw() != Flaw.WITNESSES_NOT_TOLD;
    if (it.telling) {
      beginSurvey(it);
    } else {
      it.follow((int) floor.term());
      it.floor = floor.end();
      it.noted = false;
      it.note = null;
    }
  }

  /** False if it has shown the one that is called to be outranked. */
  private boolean call(ModelMachine from, ModelMachine to) {
    to.learn(to.member, from.knownOf(to.member));
    to.learn(from.member, from.own);
    if (from.role == Role.LEADER && scenario.flaw() != Flaw.LEADER_TELLS_NO_INCARNATIONS) {
      to.learn(from.known);
    }
    if (to.knownOf(to.member) > to.own) {
      return false;
    }
    to.follow(from.term);
    return true;
  }

  private void win(ModelMachine it) {
    if ((ledTerms & 1 << it.term) != 0) {
      breach = "a term has two leaders";
    } else if (it.term > committed.getLast().term() && !startsWith(it.log, committed)) {
      breach = "the leader lacks a committed entry";
    }
    ledTerms |= 1 << it.term;
    it.role = Role.LEADER;
    it.backers = Map.of();
    add(it, 0);
  }

  private static void add(ModelMachine leader, int change) {
    Entry entry = new Entry(leader.term, leader.log.getLast().voters() + change);
    leader.log = Stream.concat(leader.log.stream(), Stream.of(entry)).toList();
  }

  private boolean append(ModelMachine leader, ModelMachine follower) {
    boolean taken = call(leader, follower);
    if (taken && !startsWith(follower.log, leader.log)) {
      follower.log = leader.log;
    }
    return taken;
  }

  private void acknowledge(ModelMachine leader, ModelMachine follower) {
    leader.learn(follower.member, follower.own);
    int size = leader.log.size();
    leader.backers = with(leader.backers, follower.member, size);
    if (votersOf(leader)
        .hasMajority(id -> id == leader.member || leader.backers.getOrDefault(id, 0) == size)) {
      leader.committed = size;
      if (startsWith(leader.log, committed)) {
        committed = leader.log;
      } else if (!startsWith(committed, leader.log)) {
        breach = "two entries are committed at one index";
      }
    }
    if (leader.committed == size) {
      leader.backers = Map.of();
    }
  }

  private static boolean startsWith(List<Entry> log, List<Entry> start) {
    return log.size() >= start.size() && log.subList(0, start.size()).equals(start);
  }

  /** Ends a process that knows itself outranked, and brings the note up to date. */
  private void settle(ModelMachine it) {
    Flaw flaw = scenario.flaw();
    if (it.role != Role.DOWN && it.knownOf(it.member) > it.own) {
      die(it);
      it.note = null;
    } else if (it.isCurrent()) {
      it.floor = LogEnd.EMPTY;
      int term = flaw == Flaw.TERM_NOT_NOTED ? 0 : it.term;
      LogEnd end = flaw == Flaw.END_NOT_NOTED ? LogEnd.EMPTY : it.end();
      it.note = new Note(it.own, it.known, term, end, witnessesOf(it));
    } else if (it.noted) {
      it.note = new Note(it.own, it.known, it.note.term(), it.note.end(), it.note.witnesses());
      if (it.announced() > it.successor) {
        // A real one begins again, as if it had been restarted.
        die(it);
      }
    }
  }

  /** Equal for moments with equal futures. */
  long fingerprint() {
    Hasher out = Hashing.farmHashFingerprint64().newHasher(1024);
    out.putInt(starts).putInt(restoredMembers).putInt(ledTerms).putInt(committed.hashCode());
    machines.forEach(machine -> machine.describeTo(out, members));
    if (deadLeader != null) {
      deadLeader.describeTo(out.putInt(deadLeader.member), members);
    }
    return out.hash().asLong();
  }
}

package winnow.cluster.raft.restart;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.Voters;

/**
 * Finds a restarted voter's {@link RecoveryPoint} from the statuses of the others. It knows no
 * clock.
 *
 * <p>Whatever was committed is on a majority of the voters, and all but one of those may have
 * forgotten it or be given up. So the floor is sound if every voter has answered, or if every
 * majority includes a current voter that has. Anything less leaves room for an entry that only
 * absent and restored voters ever had.
 */
public final class Survey {
  private final int self;
  private final SortedMap<Integer, LogStatus> answers = new TreeMap<>();
  private final NavigableSet<Integer> asked = new TreeSet<>();
  private final Set<Integer> awaited = new HashSet<>();
  private final Set<Integer> emptied = new HashSet<>();
  private final Set<Integer> lost = new HashSet<>();
  private final Set<Integer> outdated = new HashSet<>();
  private final Set<Integer> leading = new HashSet<>();

  public Survey(int self, LogStatus own) {
    this.self = self;
    add(self, own);
  }

  public void ask(Iterable<Integer> members) {
    members.forEach(asked::add);
  }

  /** Waits for these as for the voters. A lone voter cannot know who else votes by now. */
  public void await(Collection<Integer> members) {
    ask(members);
    awaited.addAll(members);
  }

  /** An empty node is at the member's address, and answers for it. */
  void noteEmptied(int member) {
    outdated.remove(member);
    if (answers.putIfAbsent(member, LogStatus.EMPTY) == null) {
      emptied.add(member);
    }
  }

  /** On an operator's word. */
  public void giveUpOn(int member) {
    outdated.remove(member);
    if (answers.putIfAbsent(member, LogStatus.EMPTY) == null || emptied.remove(member)) {
      lost.add(member);
    }
  }

  /** Undoes {@link #giveUpOn}. */
  void awaitAgain(int member) {
    lost.remove(member);
    forget(member);
  }

  public void add(int member, LogStatus status) {
    answers.put(member, status);
    leading.remove(member);
    outdated.remove(member);
    emptied.remove(member);
    lost.remove(member);
    ask(status.voters().all());
  }

  /** The answer may have been that of a process which has since lost the member's vote. */
  void forget(int member) {
    answers.remove(member);
    leading.remove(member);
  }

  /** The member must answer again before all voters count as having answered. */
  void outdate(int member) {
    outdated.add(member);
  }

  public void addLeader(int member, LogStatus status) {
    add(member, status);
    leading.add(member);
  }

  /** Whom to ask. Answers go stale, so that includes those who have answered. */
  public NavigableSet<Integer> others() {
    NavigableSet<Integer> others = new TreeSet<>(asked);
    others.remove(self);
    return others;
  }

  boolean hasAnswered(int member) {
    return answers.containsKey(member);
  }

  /** Those who might hold the newest entries, and have not answered, or not lately enough. */
  public NavigableSet<Integer> absent() {
    NavigableSet<Integer> absent = new TreeSet<>(awaited);
    absent.addAll(voters().all());
    absent.removeAll(answers.keySet());
    voters().all().stream().filter(outdated::contains).forEach(absent::add);
    emptied.stream().filter(this::isPartner).forEach(absent::add);
    return absent;
  }

  /**
   * The absent, and those of the recorded voters that have not answered. Logs that are too old may
   * not know the voters that have the newer ones.
   */
  public NavigableSet<Integer> silent(List<Integer> recorded) {
    NavigableSet<Integer> silent = absent();
    recorded.stream().filter(id -> !hasAnswered(id)).forEach(silent::add);
    return silent;
  }

  /**
   * Whether to go on without this voter is to go on without a majority. An empty node cannot allow
   * that: the voter may have gone on alone first, and handed the cluster to others before it left.
   */
  public boolean isPartner(int member) {
    Voters voters = voters();
    return voters.pair().contains(member)
        || (voters.isTakingOnlyVoteFrom(self) && voters.current().contains(member));
  }

  /**
   * How many silent voters can be done without, although F of the others may have forgotten. None
   * while a majority is current, since its leader then ends the survey.
   *
   * @param recorded the voters as the ledger is last known to have committed them. If the logs have
   *     others, F may have risen too.
   */
  public int spare(List<Integer> recorded, int tolerance) {
    Voters voters = voters();
    return voters.equals(Voters.of(recorded)) && !voters.hasMajority(atLeast(Trust.CURRENT))
        ? Math.max(0, (recorded.size() - 1) / 2 - tolerance)
        : 0;
  }

  /** The configuration of the most recent log. */
  public Voters voters() {
    return answers.values().stream()
        .max(Comparator.comparing(LogStatus::end))
        .orElseThrow()
        .voters();
  }

  /**
   * Whether the logs at hand could carry on: a majority is undamaged, and none is known to lack a
   * committed entry.
   */
  public boolean hasEnoughLogs(long committed) {
    return voters().meetsEveryMajority(atLeast(Trust.UNCHECKED)) && end().index() >= committed;
  }

  /**
   * None unless the answers prove one.
   *
   * @param committed an index that somebody knows to have been committed
   * @param strangers whether nodes that no answer knows of may have become voters since
   */
  public Optional<RecoveryPoint> floor(long committed, boolean strangers) {
    return isVouchedFor() || (!strangers && absent().isEmpty() && hasEnoughLogs(committed))
        ? Optional.of(new RecoveryPoint(term(), end()))
        : Optional.empty();
  }

  /**
   * Whether a {@link RestartNote} of this voter is still its last, provided that no answer told of
   * a later incarnation. With this voter, the current ones that have answered must be a majority.
   * One of them would then know of any process that has voted in its place. A sole voter and the
   * survivor of two need nobody's answer to do that, so nobody can vouch for them.
   *
   * @param committed an index that somebody knows to have been committed
   */
  public boolean confirmsNote(long committed) {
    Voters voters = voters();
    return !answerOf(self).voters().isOnly(self)
        && voters.current().size() > 2
        && voters.pair().isEmpty()
        && voters.hasMajority(atLeast(Trust.CURRENT).or(id -> id == self))
        && end().index() >= committed;
  }

  public boolean hasHeard(Witnesses witnesses) {
    return witnesses.suffice(atLeast(Trust.CURRENT));
  }

  /**
   * The floor for an operator who accepts damage, if this voter is the one to go on alone. That
   * takes an answer from every voter, and too few logs for an election: a voter without a log knows
   * no voters, so Ratis lets it vote for none. All who ask pick the same most recent log.
   */
  public Optional<RecoveryPoint> floorOfSurvivor() {
    IntPredicate hasLog = id -> answerOf(id).hasLog();
    if (!absent().isEmpty() || voters().hasMajority(hasLog)) {
      return Optional.empty();
    }
    return voters().all().stream()
        .filter(hasLog::test)
        .max(Comparator.comparing((Integer id) -> answerOf(id).end()).thenComparing(id -> id))
        .filter(id -> id == self)
        .map(_ -> new RecoveryPoint(term(), answerOf(self).end()));
  }

  private LogStatus answerOf(int member) {
    return answers.getOrDefault(member, LogStatus.EMPTY);
  }

  /** The one of two voters that was given up, and without which nobody is elected. */
  public Optional<Integer> lostOfPair() {
    return voters().pair().stream().filter(lost::contains).findFirst();
  }

  /**
   * Whether the lost one of two voters may be in a majority with a third. It may have won an
   * election of which no log at hand tells, and added one. Or it may have missed that one was
   * dropped.
   *
   * @param recorded the voters as the ledger is last known to have committed them
   */
  public boolean mayBeOutvoted(List<Integer> recorded) {
    Voters voters = voters();
    return lostOfPair().isPresent()
        && !voters.isChanging()
        && (term() > end().term() || !voters.current().containsAll(recorded));
  }

  /**
   * Whether nobody can lead, and this voter has every committed entry and is needed for every
   * election. It may then make itself the only voter.
   */
  public boolean leavesOnlyVoteToSelf() {
    LogStatus own = Objects.requireNonNull(answers.get(self));
    Voters voters = voters();
    boolean outlives =
        lostOfPair().isPresent()
            && voters.all().size() == 2
            && voters.current().contains(self)
            && (!voters.isChanging() || voters.previous().contains(self));
    return own.voters().equals(voters)
        && own.end().reaches(end())
        && (outlives || voters.isTakingOnlyVoteFrom(self));
  }

  private long term() {
    return answers.values().stream().mapToLong(LogStatus::term).max().orElseThrow();
  }

  /**
   * The current majority's leader must answer too. It may be counting on an entry that so far only
   * it and this voter's forgotten self have had. Only the answer in which it led shows that entry,
   * so once that is replaced or forgotten, it vouches no more.
   */
  private boolean isVouchedFor() {
    long ledTerm = leading.stream().mapToLong(id -> answerOf(id).term()).max().orElse(-1);
    return voters().meetsEveryMajority(atLeast(Trust.CURRENT))
        && answers.values().stream()
            .allMatch(answer -> answer.trust() != Trust.CURRENT || answer.term() <= ledTerm);
  }

  private LogEnd end() {
    return answers.entrySet().stream()
        .filter(Survey::counts)
        .map(answer -> answer.getValue().end())
        .max(Comparator.naturalOrder())
        .orElse(LogEnd.EMPTY);
  }

  /**
   * The uncommitted tail of a node that is entering or leaving would be a floor nobody reaches. Its
   * log can be left out, because F + 1 of the voters that stay have each committed entry. That does
   * not hold if several enter or leave at once.
   */
  private static boolean counts(Map.Entry<Integer, LogStatus> answer) {
    Voters voters = answer.getValue().voters();
    int member = answer.getKey();
    if (voters.previous().size() == 1) {
      // A sole voter has led, and so had each entry on its own disk before that was committed.
      return voters.previous().contains(member);
    }
    return voters.isLeaping()
        ? voters.all().contains(member)
        : voters.current().contains(member)
            && (!voters.isChanging() || voters.previous().contains(member));
  }

  private IntPredicate atLeast(Trust trust) {
    return voter -> answerOf(voter).trust().compareTo(trust) >= 0;
  }
}

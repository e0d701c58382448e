package winnow.cluster.raft;

import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import winnow.cluster.raft.Standing.Trust;

/**
 * Finds a restarted voter's {@link Floor} from the standings of the others.
 *
 * <p>Whatever was committed is on a majority. So the floor is sound if every majority includes a
 * voter that answered and has forgotten nothing. That is certain when enough current voters answer.
 * Otherwise the survey waits for everyone, for at most the grace period, and is sound while
 * restored and absent voters together are a minority.
 */
final class Survey {
  private final int self;
  private final long graceMillis;
  private final SortedMap<Integer, Standing> answers = new TreeMap<>();
  private final NavigableSet<Integer> asked = new TreeSet<>();
  private final Set<Integer> awaited = new HashSet<>();
  private long graceEndsAtMillis = Long.MAX_VALUE;

  Survey(int self, Standing own, long graceMillis) {
    this.self = self;
    this.graceMillis = graceMillis;
    add(self, own);
  }

  void ask(Iterable<Integer> members) {
    members.forEach(asked::add);
  }

  /** Waits for these as for the voters. A lone voter cannot know who else votes by now. */
  void await(Collection<Integer> members) {
    ask(members);
    awaited.addAll(members);
  }

  void giveUpOn(int member) {
    answers.putIfAbsent(member, Standing.EMPTY);
  }

  void add(int member, Standing standing) {
    answers.put(member, standing);
    ask(standing.voters().all());
  }

  /** Whom to ask. Answers go stale, so that includes those who have answered. */
  NavigableSet<Integer> others() {
    NavigableSet<Integer> others = new TreeSet<>(asked);
    others.remove(self);
    return others;
  }

  /** The configuration of the most recent log. */
  Voters voters() {
    return answers.values().stream()
        .max(Comparator.comparing(Standing::end))
        .orElseThrow()
        .voters();
  }

  /**
   * None while it is too early to tell.
   *
   * @param committed an index that somebody knows to have been committed
   */
  Optional<Floor> floor(long committed, long nowMillis) {
    Voters voters = voters();
    if (!voters.meetsEveryMajority(atLeast(Trust.UNCHECKED))) {
      return Optional.empty();
    }
    graceEndsAtMillis = Math.min(graceEndsAtMillis, nowMillis + graceMillis);
    boolean certain = voters.meetsEveryMajority(atLeast(Trust.CURRENT));
    boolean complete =
        answers.keySet().containsAll(voters.all()) && answers.keySet().containsAll(awaited);
    if (!certain && !complete && nowMillis < graceEndsAtMillis) {
      return Optional.empty();
    }
    long term = answers.values().stream().mapToLong(Standing::term).max().orElseThrow();
    LogEnd end =
        answers.entrySet().stream()
            .filter(Survey::couldLead)
            .map(answer -> answer.getValue().end())
            .max(Comparator.naturalOrder())
            .orElse(LogEnd.EMPTY);
    return certain || end.index() >= committed
        ? Optional.of(new Floor(term, end))
        : Optional.empty();
  }

  /** The uncommitted tail of a node that is entering or leaving would be a floor nobody reaches. */
  private static boolean couldLead(Map.Entry<Integer, Standing> answer) {
    Voters voters = answer.getValue().voters();
    return voters.current().contains(answer.getKey())
        && (!voters.isChanging() || voters.previous().contains(answer.getKey()));
  }

  private IntPredicate atLeast(Trust trust) {
    return voter -> answers.getOrDefault(voter, Standing.EMPTY).trust().compareTo(trust) >= 0;
  }
}

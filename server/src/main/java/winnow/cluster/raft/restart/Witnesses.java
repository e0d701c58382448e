package winnow.cluster.raft.restart;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import winnow.cluster.raft.log.Voters;

/**
 * The voters whom a {@link RestartNote} names to vouch for it. A snapshot of the machine's memory
 * can bring back a note that has been used. Any two sets of witnesses that suffice share one, who
 * knows of that use.
 */
public record Witnesses(List<Integer> members) {
  public static final Witnesses NONE = new Witnesses(List.of());

  /**
   * Names those likeliest to answer after a restart. Any choice is safe.
   *
   * @param runs whether another voter seems able to vouch
   */
  public Witnesses renewed(
      Voters voters, int self, Comparator<Integer> likeliestFirst, IntPredicate runs) {
    if (voters.current().size() <= 2) {
      return NONE;
    }
    List<Integer> running =
        voters.current().stream()
            .filter(id -> id != self && runs.test(id))
            .sorted(likeliestFirst)
            .toList();
    return voters.hasMajority(id -> id == self || running.contains(id))
        ? new Witnesses(running)
        : this;
  }

  /** More than half do, or half with the first. */
  boolean suffice(IntPredicate vouches) {
    long twice = 2 * members.stream().filter(vouches::test).count();
    return twice > 0 && twice + (vouches.test(members.getFirst()) ? 1 : 0) > members.size();
  }
}

package winnow.cluster.raft.log;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A Raft configuration, as sorted member ids.
 *
 * @param previous empty except during a change, when decisions need a majority of both lists
 */
public record Voters(List<Integer> current, List<Integer> previous) {
  public static final Voters NONE = new Voters(List.of(), List.of());

  public static Voters of(List<Integer> current) {
    return new Voters(current, List.of());
  }

  public List<Integer> all() {
    return Stream.concat(current.stream(), previous.stream()).distinct().toList();
  }

  /** Whether this member votes alone, or did before the change that is under way. */
  public boolean isOnly(int member) {
    return current.equals(List.of(member)) || previous.equals(List.of(member));
  }

  public boolean isChanging() {
    return !previous.isEmpty();
  }

  /** Whether more than one voter enters or leaves, as only in a log of release 0.4.0 or before. */
  public boolean isLeaping() {
    long staying = previous.stream().filter(current::contains).count();
    return isChanging() && all().size() - staying > 1;
  }

  /** Also only in such a log. */
  public boolean isTakingOnlyVoteFrom(int member) {
    return previous.equals(List.of(member)) && !current.contains(member);
  }

  /** The two voters that are both needed, also while one joins or leaves them. Mostly empty. */
  public List<Integer> pair() {
    if (isLeaping() || previous.size() > 2) {
      return List.of();
    }
    return previous.size() == 2 ? previous : current.size() == 2 ? current : List.of();
  }

  public boolean hasMajority(IntPredicate agrees) {
    return 2 * count(current, agrees) > current.size()
        && (!isChanging() || 2 * count(previous, agrees) > previous.size());
  }

  /** Whether every possible majority has one of these voters in it. */
  public boolean meetsEveryMajority(IntPredicate chosen) {
    return !current.isEmpty()
        && 2 * count(current, chosen) >= current.size()
        && 2 * count(previous, chosen) >= previous.size();
  }

  private static int count(List<Integer> voters, IntPredicate test) {
    int count = 0;
    for (int voter : voters) {
      count += test.test(voter) ? 1 : 0;
    }
    return count;
  }
}

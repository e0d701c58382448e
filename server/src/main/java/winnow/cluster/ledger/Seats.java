package winnow.cluster.ledger;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The holder groups of a large cluster. A group holds extents and key ranges together, and keeps
 * its place for good: a newcomer takes a vacant seat. Immutable.
 */
public final class Seats {
  public static final Seats NONE = new Seats(List.of());
  public static final int NO_GROUP = -1;

  private final List<List<Integer>> groups;
  private final Map<Integer, Integer> groupByNode = new HashMap<>();

  /** Each group's members are sorted, so that a whole group equals a set of holders. */
  public Seats(List<List<Integer>> groups) {
    this.groups = groups.stream().map(group -> group.stream().sorted().toList()).toList();
    for (int group = 0; group < groups.size(); group++) {
      for (int node : groups.get(group)) {
        if (groupByNode.put(node, group) != null) {
          throw new WinnowException(SqlState.WRONG_STATE, "node " + node + " has two seats");
        }
      }
    }
  }

  static Seats fromWire(List<List<Integer>> groups) {
    return new Seats(groups);
  }

  List<List<Integer>> toWire() {
    return groups;
  }

  /** None in a small cluster. A group with a vacant seat is shorter than the others. */
  public List<List<Integer>> groups() {
    return groups;
  }

  /** The position of the node's group, or {@link #NO_GROUP}. */
  public int groupOf(int node) {
    return groupByNode.getOrDefault(node, NO_GROUP);
  }

  /** For each group that some of these nodes sit in, how many do. */
  public SortedMap<Integer, Integer> countByGroup(Collection<Integer> nodes) {
    SortedMap<Integer, Integer> counts = new TreeMap<>();
    nodes.forEach(node -> counts.merge(groupOf(node), 1, Integer::sum));
    counts.remove(NO_GROUP);
    return counts;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Seats seats && groups.equals(seats.groups);
  }

  @Override
  public int hashCode() {
    return groups.hashCode();
  }

  @Override
  public String toString() {
    return groups.toString();
  }
}

package winnow.rows.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.rows.store.Loads;

/**
 * Which segments a node that holds too few rows should take. It only adds a copy. The {@link
 * RepairPlanner} then finds one too many, and drops that of the fullest holder.
 *
 * <p>All segments of one holder set go to the same node, so that sets stay few and no two nodes
 * fetch the same segment.
 */
final class Balance {
  /** A node may fall short of the mean by one part in this many. */
  private static final int SLACK = 10;

  /** Drops follow a survey late, so one survey moves at most one part in this many of the mean. */
  private static final int STRIDE = 20;

  private final LedgerState state;
  private final Loads loads;
  private final long meanRows;
  private final List<Integer> light;

  /** A node that lacks fewer than {@code leastRows} of the mean is left alone. */
  Balance(LedgerState state, long leastRows) {
    this.state = state;
    loads = Loads.ofSegments(state);
    meanRows = loads.meanRows();
    long enough = meanRows - Math.max(leastRows, meanRows / SLACK);
    light =
        state.cluster().active().stream()
            .filter(member -> member.takesCopies() && rowsHeld(member.id()) < enough)
            .map(Member::id)
            .toList();
  }

  long rowsHeld(int node) {
    return loads.rowsHeld(node);
  }

  /** The next few segments for this node, each of which narrows the gap to its fullest holder. */
  List<Holding> wantedBy(int self, RepairPlanner planner) {
    List<Holding> wanted = new ArrayList<>();
    if (!light.contains(self)) {
      return wanted;
    }
    Map<List<Integer>, Optional<Integer>> giverBySet = new HashMap<>();
    long[] taken = {0};
    Holding.forEach(
        state,
        holding -> {
          if (holding.isSegment() && taken[0] <= meanRows / STRIDE) {
            Optional<Integer> giver =
                giverBySet.computeIfAbsent(holding.holders(), set -> giverTo(self, set, planner));
            long after = taken[0] + holding.rows();
            if (giver.isPresent() && rowsHeld(giver.get()) - after >= rowsHeld(self) + after) {
              wanted.add(holding);
              taken[0] = after;
            }
          }
        });
    return wanted;
  }

  static List<Integer> with(List<Integer> holders, int newcomer) {
    return Stream.concat(holders.stream(), Stream.of(newcomer)).sorted().toList();
  }

  /** None unless this node is the one that takes from this set. */
  private Optional<Integer> giverTo(int self, List<Integer> set, RepairPlanner planner) {
    Cluster cluster = state.cluster();
    if (set.size() != cluster.copies()
        || !set.stream().allMatch(cluster::isUp)
        || planner.next(set).isPresent()) {
      return Optional.empty();
    }
    return light.stream()
        .sorted(Comparator.comparingInt(node -> (set.hashCode() ^ node) * 0x9E3779B9))
        .filter(node -> !set.contains(node) && displacedBy(node, set, planner).isPresent())
        .findFirst()
        .filter(node -> node == self)
        .flatMap(_ -> displacedBy(self, set, planner));
  }

  /** The holder that the newcomer would replace, if it has more than its share. */
  private Optional<Integer> displacedBy(int newcomer, List<Integer> set, RepairPlanner planner) {
    return planner
        .next(with(set, newcomer))
        .flatMap(step -> set.stream().filter(id -> !step.holders().contains(id)).findFirst())
        .filter(holder -> rowsHeld(holder) > meanRows);
  }
}

package winnow.rows.ingest;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;

/** Which writers bring the cluster's new rows, and which nodes take them, as shares of all. */
final class Inflow {
  private final Map<Integer, Double> byWriter = new HashMap<>();
  private final Map<Integer, Set<Integer>> writersByHolder = new HashMap<>();

  /**
   * @param leastRows a share is of at least so many rows, since a few statements say little
   */
  Inflow(LedgerState state, int leastRows) {
    for (Extent extent : state.extents().unfrozen().values()) {
      if (extent.rows() > 0) {
        long allRows = Math.max(leastRows, state.order().numbered() - extent.seqs().seqAt(0));
        byWriter.merge(extent.writer(), (double) extent.rows() / allRows, Math::max);
      }
      for (int holder : extent.holders()) {
        writersByHolder.computeIfAbsent(holder, _ -> new HashSet<>()).add(extent.writer());
      }
    }
  }

  double from(int writer) {
    return byWriter.getOrDefault(writer, 0.0);
  }

  /**
   * To the busiest of these nodes. A writer counts in full for the holders of each of its logs,
   * also of one that is yet to get rows or to be frozen.
   */
  double mostTo(List<Integer> nodes) {
    return nodes.stream()
        .map(node -> writersByHolder.getOrDefault(node, Set.of()))
        .mapToDouble(writers -> writers.stream().mapToDouble(this::from).sum())
        .max()
        .orElse(0);
  }
}

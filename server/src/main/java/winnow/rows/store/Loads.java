package winnow.rows.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;

/** How many rows the ledger has put on each node. */
public final class Loads {
  private final Map<Integer, Long> rowsByNode = new HashMap<>();
  private final long meanRows;

  private Loads(LedgerState state, boolean logsToo) {
    Map<List<Integer>, long[]> rowsBySet = new HashMap<>();
    for (HolderSet set : state.extents().holderSets()) {
      rowsBySet.put(set.holders(), new long[] {set.sums().rows()});
    }
    if (logsToo) {
      for (var log : state.extents().unfrozen().values()) {
        rowsBySet.computeIfAbsent(log.holders(), _ -> new long[1])[0] += log.rows();
      }
    }
    rowsBySet.forEach((set, rows) -> set.forEach(id -> rowsByNode.merge(id, rows[0], Long::sum)));
    List<Member> active = state.cluster().active();
    meanRows = active.stream().mapToLong(m -> rowsHeld(m.id())).sum() / Math.max(1, active.size());
  }

  public static Loads ofSegments(LedgerState state) {
    return new Loads(state, false);
  }

  public static Loads ofAllExtents(LedgerState state) {
    return new Loads(state, true);
  }

  public long rowsHeld(int node) {
    return rowsByNode.getOrDefault(node, 0L);
  }

  /** The rows of the fullest of these nodes. */
  public long mostHeld(List<Integer> nodes) {
    return nodes.stream().mapToLong(this::rowsHeld).max().orElse(0);
  }

  /** Over the active members. */
  public long meanRows() {
    return meanRows;
  }
}

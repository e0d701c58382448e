package winnow.query.split;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Network;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;
import winnow.rows.store.ComparedLosers;
import winnow.rows.store.KeepCompared;

/** Has the holders of some losers keep whether those differ from their winners. For one use. */
final class ComparedKeeping {
  private static final long TIMEOUT_MILLIS = 2000;

  /** Findings are sent on when they take this much, so a query that is stopped loses few. */
  private static final long MAX_BYTES = 512 << 10;

  private static final long LOSER_BYTES = 4;
  private static final long EXTENT_BYTES = 2048;

  private final QueryAttempt query;
  private final long table;
  private final Map<Long, ComparedLosers> byExtent = new TreeMap<>();
  private long losers;

  ComparedKeeping(QueryAttempt query, long table) {
    this.query = query;
    this.table = table;
  }

  /**
   * Returns whether every holder that seems to be up has kept them all.
   *
   * @param findings each loser's extent and offset, and whether it differs, or NULL if its winner
   *     has expired
   */
  boolean keep(Batches findings) {
    try (findings;
        Reservation memory = query.execution().scratch().reserve()) {
      memory.require(MAX_BYTES, "comparing resends");
      for (Batch batch = findings.next(); batch != null; batch = findings.next()) {
        long[] extents = Vectors.longs(batch.column(0));
        long[] offsets = Vectors.longs(batch.column(1));
        long[] differs = Vectors.longs(batch.column(2));
        for (int row = 0; row < batch.rows(); row++) {
          if (batch.column(2).isNull(row)) {
            continue;
          }
          ComparedLosers found = byExtent.computeIfAbsent(extents[row], _ -> ComparedLosers.none());
          (differs[row] != 0 ? found.differing() : found.same()).add((int) offsets[row]);
          if (++losers * LOSER_BYTES + byExtent.size() * EXTENT_BYTES > MAX_BYTES && !send()) {
            return false;
          }
        }
      }
      return send();
    }
  }

  private boolean send() {
    Network network = query.shared().network();
    LedgerState state = query.shared().ledger().state();
    Map<Long, List<Integer>> holders =
        WinnowException.await(
            query.shared().reads().volumes().holders(state, table, byExtent.keySet()));
    Map<Integer, Map<Long, ComparedLosers>> byHolder = new TreeMap<>();
    byExtent.forEach(
        (extent, found) -> {
          for (int holder : holders.getOrDefault(extent, List.of())) {
            byHolder.computeIfAbsent(holder, _ -> new TreeMap<>()).put(extent, found);
          }
        });
    byHolder.keySet().removeIf(holder -> !Routes.seemsUp(state.cluster(), network, holder));
    long timeoutMillis = network.patience().millis(TIMEOUT_MILLIS);
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    byHolder.forEach(
        (holder, found) -> {
          answers.add(network.call(holder, new KeepCompared(table, found), timeoutMillis));
          byExtent.keySet().removeAll(found.keySet());
        });
    losers = 0;
    return byExtent.isEmpty()
        && answers.stream().allMatch(kept -> WinnowException.await(kept.exceptionally(_ -> false)));
  }
}

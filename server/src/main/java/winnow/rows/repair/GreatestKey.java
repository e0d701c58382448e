package winnow.rows.repair;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.store.Copy;
import winnow.rows.store.Store;

/**
 * Asks a holder for the greatest value that a stub has in a key column of longs. Losers count too,
 * since {@code keys.*} lists them.
 */
record GreatestKey(long table, long extent, int column) implements Request<Long> {
  private static final int CHUNK_ROWS = 8192;

  static void serve(Host host, Ledger ledger, Store store) {
    Loop loop = host.loop("stub-keys");
    host.network()
        .serve(
            GreatestKey.class,
            loop,
            (_, ask) -> CompletableFuture.completedFuture(ask.read(ledger.state(), store)));
  }

  private long read(LedgerState state, Store store) {
    if (state.extents().unfrozen().containsKey(extent)) {
      throw new WinnowException(SqlState.UNAVAILABLE, "its log here may lack some rows");
    }
    try (Copy copy = store.open(state, table, extent)) {
      long greatest = Long.MIN_VALUE;
      for (int from = 0, end = copy.rows().rows(); from < end; from += CHUNK_ROWS) {
        int to = Math.min(end, from + CHUNK_ROWS);
        long[] values =
            ((LongColumn) copy.rows().read(new int[] {column}, from, to).column(0)).values();
        for (int row = from; row < to; row++) {
          greatest = Math.max(greatest, values[row - from]);
        }
      }
      return greatest;
    } catch (WinnowException failure) {
      if (failure.state().equals(SqlState.DATA_CORRUPTED)) {
        store.reportDamage(table, extent);
      }
      throw failure;
    }
  }
}

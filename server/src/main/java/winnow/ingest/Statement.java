package winnow.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.row.Batch;
import winnow.row.Table;
import winnow.store.LogBlock;

/**
 * One write on its way in. A big one is encoded at once, on its caller's thread. A small one stays
 * a batch until it can share a block with others.
 *
 * @param cost what it counts for in admission: its bytes, or more if its rows are narrow
 * @param small the rows, or null if they are in {@code blocks}
 */
record Statement(
    long feed,
    long arrivalMillis,
    long table,
    int rows,
    int columns,
    long cost,
    @Nullable Batch small,
    List<byte[]> blocks,
    CompletableFuture<Long> acknowledgement) {
  private static final int LEAST_ROW_COST = 64;
  private static final int STATEMENT_COST = 256;
  private static final int BIG_COST = LogBlock.TARGET_BYTES / 4;

  static Statement of(long feed, Table table, Batch batch, long nowMillis) {
    long cost = STATEMENT_COST + Math.max(batch.sizeBytes(), (long) LEAST_ROW_COST * batch.rows());
    boolean big = cost >= BIG_COST;
    return new Statement(
        feed,
        nowMillis,
        table.id(),
        batch.rows(),
        batch.columns().size(),
        cost,
        big ? null : batch,
        big ? LogBlock.encode(batch) : List.of(),
        new CompletableFuture<>());
  }
}

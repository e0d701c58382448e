package winnow.rows.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Table;
import winnow.rows.store.LogBlock;

/**
 * One write on its way in. A big one is encoded at once, on its caller's thread. A small one stays
 * a batch until it can share a block with others.
 *
 * @param cost what it counts for in admission: its bytes, or more if its rows are narrow
 * @param small the rows, or null if they are in {@code blocks}
 */
record WriteStatement(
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

  static WriteStatement of(long feed, Table table, Batch batch, long nowMillis) {
    long cost = cost(batch.sizeBytes(), batch.rows());
    if (cost >= BIG_COST) {
      return of(feed, table, LogBlock.encode(batch), nowMillis);
    }
    return new WriteStatement(
        feed,
        nowMillis,
        table.id(),
        batch.rows(),
        batch.columns().size(),
        cost,
        batch,
        List.of(),
        new CompletableFuture<>());
  }

  static WriteStatement of(long feed, Table table, List<byte[]> blocks, long nowMillis) {
    int rows = 0;
    long bytes = 0;
    for (byte[] encoded : blocks) {
      LogBlock block = new LogBlock(encoded, 0);
      if (block.columns() != table.fields().size()) {
        throw new IllegalArgumentException("the block does not fit table " + table.name());
      }
      rows += block.rows();
      bytes += block.plainBytes();
    }
    return new WriteStatement(
        feed,
        nowMillis,
        table.id(),
        rows,
        table.fields().size(),
        cost(bytes, rows),
        null,
        blocks,
        new CompletableFuture<>());
  }

  private static long cost(long bytes, int rows) {
    return STATEMENT_COST + Math.max(bytes, (long) LEAST_ROW_COST * rows);
  }
}

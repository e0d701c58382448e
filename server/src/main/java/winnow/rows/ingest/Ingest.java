package winnow.rows.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.Batch;
import winnow.base.row.Table;
import winnow.rows.store.LogBlock;

/** The way in for rows. Safe from any thread. */
public interface Ingest {
  /** The most that one write may hold, by {@link Batch#sizeBytes}. */
  long MAX_WRITE_BYTES = 32 << 20;

  /**
   * Stores checked rows, all in one round. The batch has every column of the table, in its form.
   *
   * <p>Under overload the answer comes later, for the heaviest feeds first. Callers bound what they
   * have in flight. Writes of one feed to one table are numbered in the order of the calls.
   *
   * @param feed any number that names the sender, such as its connection
   * @return the acknowledgement: a watermark that covers the rows. It is one more than the last
   *     row's sequence number, or higher if this node caught up from a snapshot meanwhile. Fails
   *     within seconds with UNAVAILABLE (nothing stored) or OUTCOME_UNKNOWN when the cluster cannot
   *     take rows.
   */
  CompletableFuture<Long> write(long feed, Table table, Batch rows);

  /** The same for rows that the caller has made into {@link LogBlock}s, which it gives away. */
  CompletableFuture<Long> write(long feed, Table table, List<byte[]> blocks);
}

package winnow.rows.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.Batch;
import winnow.base.row.Table;

/** The way in for rows. Safe from any thread. */
public interface Ingest {
  /** The most that one table's part of a write may hold, by {@link Batch#sizeBytes}. */
  long MAX_WRITE_BYTES = 32 << 20;

  /**
   * Stores rows, all in one round.
   *
   * <p>Under overload the answer comes later, for the heaviest feeds first, and only once the rows
   * have their verdicts. Callers bound what they have in flight. Writes of one feed to one table
   * are numbered in the order of the calls, and so are its whole writes to any tables. One that
   * fails leaves a gap among them.
   *
   * @return the acknowledgement: a watermark that covers the rows. It is one more than the last
   *     row's sequence number, or higher if this node caught up from a snapshot meanwhile. Fails
   *     within seconds with OUTCOME_UNKNOWN, or with another error if nothing was stored.
   */
  CompletableFuture<Long> write(RowWrite write);

  /** The same for one table's rows, from a sender that needs no rights. */
  default CompletableFuture<Long> write(long feed, Table table, Batch rows) {
    return rows.rows() == 0
        ? CompletableFuture.completedFuture(0L)
        : write(
            new RowWrite(
                feed, List.of(RowWrite.Part.of(table, rows)), false, null, RowWrite.Permit.ALWAYS));
  }

  /**
   * Stores any number of rows, whole or not at all. The answer is as for a {@link RowWrite}, and
   * comes when the last row is numbered. The feed must have no other write under way.
   */
  CompletableFuture<Long> write(LargeWrite write);

  /**
   * Whether a feed with whole writes under way should add one for another table. An entry numbers
   * only so many of those, and other feeds' rows would wait behind a long queue of them.
   */
  default boolean hasRoomForChangeOfTable() {
    return true;
  }
}

package winnow.rows.segment;

import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;

/**
 * The raw rows of one extent, whether in a log or a segment, losers included. Safe from any thread.
 * Columns are named by position in the table, below {@link #columnCount}. Damaged bytes raise
 * DATA_CORRUPTED and are never returned.
 */
public interface Rows {
  int rows();

  /** How many columns the table had when these rows were written. */
  int columnCount();

  /**
   * Rows {@code [from, to)}. A log or a segment gives new arrays of longs, which a scan changes.
   */
  Batch read(int[] columns, int from, int to);

  /**
   * As {@link #read}, but it may stop early, after one row at least, once the byte values take this
   * much, or may. Logs and segments do, so that a read of huge values holds few of them.
   */
  default Batch readWithin(int[] columns, int from, int to, long bytes) {
    return read(columns, from, to);
  }

  /**
   * How many of the first {@code most} selected rows to read at once, so that these columns take
   * about so many bytes at worst. It is one at least. Logs and segments tell from their blocks.
   */
  default int fitting(int[] columns, Selection rows, int most, long bytes) {
    return most;
  }

  /** Rows up to {@code end}, as {@link winnow.base.row.ColumnEncoder#tight} packed them. */
  record Packed(int end, byte[] bytes) {}

  /** What a log has packed in a block that begins at this row, or else null. */
  default @Nullable Packed packedFrom(int column, int from) {
    return null;
  }

  /** The rows at {@code offsets[0..count)}, which ascend. */
  Batch fetch(int[] columns, int[] offsets, int count);
}

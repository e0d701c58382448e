package winnow.rows.segment;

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

  /** The rows at {@code offsets[0..count)}, which ascend. */
  Batch fetch(int[] columns, int[] offsets, int count);
}

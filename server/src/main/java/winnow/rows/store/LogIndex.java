package winnow.rows.store;

import java.util.Arrays;

/**
 * Where a log's rows lie. It lists spans, each one big block or a run of small ones, so that a log
 * of tiny statements costs little memory and is read in large pieces. Immutable: only the newest
 * version is extended, and it shares its arrays with the older.
 */
record LogIndex(int[] firstRows, long[] positions, int spans, int rows, int columns, long size) {
  static final LogIndex EMPTY = new LogIndex(new int[0], new long[0], 0, 0, 0, 0);
  private static final int SMALL_BYTES = 16 << 10;

  /** A longer span is a single block. */
  static final int MAX_RUN_BYTES = 2 * SMALL_BYTES;

  boolean continuesWith(LogBlock block) {
    return block.firstRow() == rows && (rows == 0 || block.columns() == columns);
  }

  LogIndex plus(LogBlock block) {
    long end = size + block.size();
    if (spans > 0 && block.size() < SMALL_BYTES && size - positions[spans - 1] < SMALL_BYTES) {
      return new LogIndex(firstRows, positions, spans, block.endRow(), columns, end);
    }
    boolean full = spans == firstRows.length;
    int[] moreRows = full ? Arrays.copyOf(firstRows, 2 * spans + 4) : firstRows;
    long[] morePositions = full ? Arrays.copyOf(positions, 2 * spans + 4) : positions;
    moreRows[spans] = rows;
    morePositions[spans] = size;
    return new LogIndex(moreRows, morePositions, spans + 1, block.endRow(), block.columns(), end);
  }

  int spanOf(int row) {
    int found = Arrays.binarySearch(firstRows, 0, spans, row);
    return found >= 0 ? found : -found - 2;
  }

  int spanBytes(int span) {
    return (int) ((span + 1 < spans ? positions[span + 1] : size) - positions[span]);
  }
}

package winnow.rows.store;

import java.util.Arrays;

/**
 * Where a log's rows lie. It lists spans, each one big block or a run of small ones, so that a log
 * of tiny statements costs little memory and is read in large pieces. Immutable: only the newest
 * version is extended, and it shares its arrays with the older.
 *
 * @param plainPositions where the spans would lie if their values were not packed
 */
record LogIndex(
    int[] firstRows,
    long[] positions,
    long[] plainPositions,
    int spans,
    int rows,
    int columns,
    long size,
    long plainSize) {
  static final LogIndex EMPTY = new LogIndex(new int[0], new long[0], new long[0], 0, 0, 0, 0, 0);
  private static final int SMALL_BYTES = 16 << 10;

  /** A longer span is a single block. */
  static final int MAX_RUN_BYTES = 2 * SMALL_BYTES;

  boolean continuesWith(LogBlock block) {
    return block.firstRow() == rows && (rows == 0 || block.columns() == columns);
  }

  LogIndex plus(LogBlock block) {
    long end = size + block.size();
    long plainEnd = plainSize + block.plainBytes();
    if (spans > 0
        && block.size() < SMALL_BYTES
        && size - positions[spans - 1] < SMALL_BYTES
        && plainSize - plainPositions[spans - 1] < LogBlock.TARGET_BYTES) {
      return new LogIndex(
          firstRows, positions, plainPositions, spans, block.endRow(), columns, end, plainEnd);
    }
    boolean full = spans == firstRows.length;
    int[] moreRows = full ? Arrays.copyOf(firstRows, 2 * spans + 4) : firstRows;
    long[] morePositions = full ? Arrays.copyOf(positions, 2 * spans + 4) : positions;
    long[] morePlain = full ? Arrays.copyOf(plainPositions, 2 * spans + 4) : plainPositions;
    moreRows[spans] = rows;
    morePositions[spans] = size;
    morePlain[spans] = plainSize;
    return new LogIndex(
        moreRows,
        morePositions,
        morePlain,
        spans + 1,
        block.endRow(),
        block.columns(),
        end,
        plainEnd);
  }

  int spanOf(int row) {
    int found = Arrays.binarySearch(firstRows, 0, spans, row);
    return found >= 0 ? found : -found - 2;
  }

  int endWithin(int from, long bytes) {
    int first = spanOf(from);
    if (plainSize - plainPositions[first] <= bytes) {
      return rows;
    }
    int found = Arrays.binarySearch(plainPositions, first, spans, plainPositions[first] + bytes);
    int end = Math.max(first + 1, found >= 0 ? found : -found - 2);
    return end < spans ? firstRows[end] : rows;
  }

  int spanBytes(int span) {
    return (int) ((span + 1 < spans ? positions[span + 1] : size) - positions[span]);
  }
}

package winnow.door.copy;

import java.util.Arrays;
import winnow.base.value.Spans;

/** Where the values of some rows lie in an input buffer. */
final class Cells {
  private static final int FIRST_ROWS = 4;

  final int maxRows;
  int rows;

  /** Each column's {@link Spans}. */
  final long[][] columns;

  /** The line on which each row begins. */
  long[] lines;

  /** Whether every value is known to be ASCII without a zero byte. */
  boolean ascii = true;

  Cells(int width, int maxRows) {
    this.maxRows = maxRows;
    lines = new long[Math.min(maxRows, FIRST_ROWS)];
    columns = new long[width][];
    for (int column = 0; column < width; column++) {
      columns[column] = new long[lines.length];
    }
  }

  void clear() {
    rows = 0;
    ascii = true;
  }

  /**
   * Makes room for one more row, unless that would pass {@link #maxRows}. The bytes that its rows
   * took and those that are left suggest how many more will come.
   */
  boolean makeRoom(int takenBytes, int leftBytes) {
    return rows < lines.length || grow(takenBytes, leftBytes);
  }

  private boolean grow(int takenBytes, int leftBytes) {
    if (rows == maxRows) {
      return false;
    }
    long more = (long) rows * leftBytes / Math.max(1, takenBytes);
    int size = (int) Math.min(maxRows, rows + Math.max(rows / 2 + 1, more + more / 8));
    lines = Arrays.copyOf(lines, size);
    for (int column = 0; column < columns.length; column++) {
      columns[column] = Arrays.copyOf(columns[column], size);
    }
    return true;
  }
}

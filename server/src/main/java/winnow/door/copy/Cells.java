package winnow.door.copy;

import java.util.Arrays;

/** Where the values of some rows lie in an input buffer, row after row. */
final class Cells {
  /** The start of a NULL. */
  static final int NULL = -1;

  final int width;
  final int maxRows;
  int rows;
  int[] starts;
  int[] ends;

  /** The line on which each row begins. */
  long[] lines;

  /** Whether every value is known to be ASCII without a zero byte. */
  boolean ascii = true;

  Cells(int width, int maxRows) {
    this.width = width;
    this.maxRows = maxRows;
    lines = new long[Math.min(maxRows, 8)];
    starts = new int[lines.length * width];
    ends = new int[lines.length * width];
  }

  void clear() {
    rows = 0;
    ascii = true;
  }

  /** Makes room for one more row, unless that would pass {@link #maxRows}. */
  boolean makeRoom() {
    if (rows < lines.length) {
      return true;
    }
    if (rows == maxRows) {
      return false;
    }
    lines = Arrays.copyOf(lines, Math.min(maxRows, rows * 4));
    starts = Arrays.copyOf(starts, lines.length * width);
    ends = Arrays.copyOf(ends, lines.length * width);
    return true;
  }
}

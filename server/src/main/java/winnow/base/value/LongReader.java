package winnow.base.value;

import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

/** Reads a type that is held as longs: its usual spellings in a tight loop, the others after it. */
abstract class LongReader implements ValueReader {
  static final long UNUSUAL = Long.MIN_VALUE;

  /** The value of a usual spelling. Else UNUSUAL, as for a range that is empty or less. */
  abstract long usual(byte[] bytes, int from, int to);

  /**
   * {@link #usual} of each span. Every class has its own loop, so that the compiler makes one small
   * piece of code for each type, which the other columns of a table never undo.
   */
  abstract void usual(byte[] bytes, long[] spans, long[] values);

  /** The value of any spelling, or its error. */
  abstract long anyForm(byte[] bytes, int from, int to);

  @Override
  public final void read(byte[] bytes, int from, int to, ColumnBuilder into) {
    long value = usual(bytes, from, to);
    into.addLong(value == UNUSUAL ? anyForm(bytes, from, to) : value);
  }

  @Override
  public final Column readAll(byte[] bytes, long[] spans, int rows, Type.Form form) {
    long[] values = new long[rows];
    usual(bytes, spans, values);
    boolean[] nulls = null;
    for (int row = nextUnusual(values, 0); row < rows; row = nextUnusual(values, row + 1)) {
      if (spans[row] == Spans.NULL) {
        nulls = nulls == null ? new boolean[rows] : nulls;
        nulls[row] = true;
        values[row] = 0;
      } else {
        values[row] = anyForm(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
      }
    }
    return new LongColumn(values, nulls, rows);
  }

  /** {@link #anyForm} by way of a reader that takes every spelling. */
  static long readBy(ValueReader general, byte[] bytes, int from, int to) {
    ColumnBuilder one = new ColumnBuilder(Type.Form.LONG, 1);
    general.read(bytes, from, to, one);
    return ValueWriter.longAt(one.build(), 0);
  }

  private static int nextUnusual(long[] values, int from) {
    int row = from;
    while (row < values.length && values[row] != UNUSUAL) {
      row++;
    }
    return row;
  }
}

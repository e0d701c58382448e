package winnow.door.copy;

import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;

/**
 * Reads integers, also when written as 100.0, as pandas writes a column that has a NULL. More zeros
 * stay an error, since 1.000 may be a thousand.
 */
record WholeFloatReader(ValueReader integers) implements ValueReader {
  @Override
  public void read(byte[] bytes, int from, int to, ColumnBuilder into) {
    boolean endsSo = to - from > 2 && bytes[to - 2] == '.' && bytes[to - 1] == '0';
    integers.read(bytes, from, endsSo ? to - 2 : to, into);
  }

  @Override
  public Column readAll(byte[] bytes, long[] spans, int rows, Type.Form form) {
    try {
      return integers.readAll(bytes, spans, rows, form);
    } catch (WinnowException inSomeRow) {
      return ValueReader.super.readAll(bytes, spans, rows, form);
    }
  }
}

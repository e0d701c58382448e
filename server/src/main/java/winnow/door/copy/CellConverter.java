package winnow.door.copy;

import java.time.ZoneId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Effort;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.LittleEndian;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Spans;
import winnow.base.value.Texts;
import winnow.base.value.ValueReader;

/** Turns cells into checked rows, a column at a time, which keeps each loop's branches regular. */
final class CellConverter {
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private final Target target;
  private final boolean binary;
  private final ValueReader[] readers;

  CellConverter(Target target, boolean binary, ZoneId zone) {
    this.target = target;
    this.binary = binary;
    readers = new ValueReader[target.width()];
    for (int column = 0; column < readers.length; column++) {
      readers[column] = target.reader(target.position(column), binary, zone);
    }
  }

  Batch convert(byte[] bytes, Cells cells) {
    Column[] columns = new Column[target.table().fields().size()];
    try {
      for (int column = 0; column < readers.length; column++) {
        Column whole = wholeText(bytes, cells, column);
        columns[target.position(column)] = whole != null ? whole : read(bytes, cells, column);
      }
    } catch (WinnowException someError) {
      throwFirstError(bytes, cells);
      throw someError;
    }
    for (int position = 0; position < columns.length; position++) {
      if (columns[position] == null) {
        Type type = target.table().fields().get(position).type();
        columns[position] = target.defaults().column(position, type, cells.rows);
      }
    }
    Batch rows = new Batch(cells.rows, Arrays.asList(columns));
    target.check(rows, 0, row -> cells.lines[row]);
    return rows;
  }

  private Column read(byte[] bytes, Cells cells, int column) {
    Type.Form form = target.field(column).type().form();
    return readers[column].readAll(bytes, cells.columns[column], cells.rows, form);
  }

  /** A column of text that is copied and checked at once, or null if values may need changing. */
  private @Nullable Column wholeText(byte[] bytes, Cells cells, int column) {
    Type type = target.field(column).type();
    if (!type.kind().isText()) {
      return null;
    }
    BytesColumn values = copy(bytes, cells.columns[column], cells.rows);
    if (target.isForSavedRows()) {
      return values;
    }
    boolean ascii = cells.ascii || Texts.check(values);
    if (type.precision() == Type.ANY) {
      return values;
    }
    boolean padded = type.kind() == Kind.CHAR;
    return (ascii || !padded) && fits(values, padded ? type.precision() : 0, type.precision())
        ? values
        : null;
  }

  private static boolean fits(BytesColumn values, int leastBytes, int mostBytes) {
    for (int row = 0; row < values.size(); row++) {
      int length = values.length(row);
      if (length > mostBytes || (length < leastBytes && !values.isNull(row))) {
        return false;
      }
    }
    return true;
  }

  private static BytesColumn copy(byte[] bytes, long[] spans, int rows) {
    int[] offsets = new int[rows + 1];
    boolean anyNull = measure(spans, offsets);
    Effort.copying(offsets[rows]);
    byte[] data = new byte[offsets[rows] + SHORT_BYTES];
    if (offsets[rows] <= rows * (SHORT_BYTES - Integer.BYTES)) {
      copyShort(bytes, spans, offsets, data);
    } else {
      copyLong(bytes, spans, offsets, data);
    }
    return new BytesColumn(data, offsets, anyNull ? nulls(spans, rows) : null, rows);
  }

  /** Fills in where each value ends, and says whether any is NULL. */
  private static boolean measure(long[] spans, int[] offsets) {
    int size = 0;
    int signs = 0;
    for (int row = 1; row < offsets.length; row++) {
      int length = Spans.to(spans[row - 1]) - Spans.from(spans[row - 1]);
      signs |= length;
      size += length & ~(length >> 31);
      offsets[row] = size;
    }
    return signs < 0;
  }

  /** Both arrays have room for two whole words, and the next value overwrites the excess. */
  private static void copyShort(byte[] bytes, long[] spans, int[] offsets, byte[] data) {
    for (int row = 0; row < offsets.length - 1; row++) {
      int from = Spans.from(spans[row]);
      int at = offsets[row];
      if (offsets[row + 1] - at > SHORT_BYTES) {
        System.arraycopy(bytes, from, data, at, offsets[row + 1] - at);
      } else {
        LittleEndian.putLong(data, at, LittleEndian.getLong(bytes, from));
        LittleEndian.putLong(data, at + Long.BYTES, LittleEndian.getLong(bytes, from + Long.BYTES));
      }
    }
  }

  private static void copyLong(byte[] bytes, long[] spans, int[] offsets, byte[] data) {
    for (int row = 0; row < offsets.length - 1; row++) {
      System.arraycopy(
          bytes, Spans.from(spans[row]), data, offsets[row], offsets[row + 1] - offsets[row]);
    }
  }

  private static boolean[] nulls(long[] spans, int rows) {
    boolean[] nulls = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      nulls[row] = spans[row] == Spans.NULL;
    }
    return nulls;
  }

  private void throwFirstError(byte[] bytes, Cells cells) {
    for (int row = 0; row < cells.rows; row++) {
      for (int column = 0; column < readers.length; column++) {
        requireValue(bytes, cells.columns[column][row], column, cells.lines[row]);
      }
    }
  }

  private void requireValue(byte[] bytes, long span, int column, long line) {
    Field field = target.field(column);
    int from = Spans.from(span);
    int to = Spans.to(span);
    try {
      if (span != Spans.NULL) {
        readers[column].read(bytes, from, to, new ColumnBuilder(field.type().form(), 1));
      }
    } catch (WinnowException error) {
      String value = binary ? "" : ": " + Bytes.quoted(bytes, from, to);
      throw target.locate(error, line, field.name() + value);
    }
  }
}

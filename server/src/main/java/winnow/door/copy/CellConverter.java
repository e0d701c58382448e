package winnow.door.copy;

import java.time.ZoneId;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Field;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.Texts;
import winnow.base.value.ValueReader;

/** Turns cells into checked rows, a column at a time, which keeps each loop's branches regular. */
final class CellConverter {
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
        columns[position] =
            Column.allNull(target.table().fields().get(position).type(), cells.rows);
      }
    }
    Batch rows = new Batch(cells.rows, Arrays.asList(columns));
    target.check(rows, 0, row -> cells.lines[row]);
    return rows;
  }

  private Column read(byte[] bytes, Cells cells, int column) {
    ColumnBuilder builder = new ColumnBuilder(target.field(column).type().form(), cells.rows);
    ValueReader reader = readers[column];
    int[] starts = cells.starts;
    int[] ends = cells.ends;
    int width = cells.width;
    for (int cell = column, end = cells.rows * width; cell < end; cell += width) {
      if (starts[cell] == Cells.NULL) {
        builder.addNull();
      } else {
        reader.read(bytes, starts[cell], ends[cell], builder);
      }
    }
    return builder.build();
  }

  /** A column of text that is copied and checked at once, or null if values may need changing. */
  private @Nullable Column wholeText(byte[] bytes, Cells cells, int column) {
    Type type = target.field(column).type();
    if (!type.kind().isText()) {
      return null;
    }
    BytesColumn values = copy(bytes, cells, column);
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

  private static BytesColumn copy(byte[] bytes, Cells cells, int column) {
    int rows = cells.rows;
    int width = cells.width;
    int[] starts = cells.starts;
    int[] offsets = new int[rows + 1];
    boolean[] nulls = null;
    for (int row = 0, cell = column, size = 0; row < rows; row++, cell += width) {
      if (starts[cell] == Cells.NULL) {
        nulls = nulls == null ? new boolean[rows] : nulls;
        nulls[row] = true;
      } else {
        size += cells.ends[cell] - starts[cell];
      }
      offsets[row + 1] = size;
    }
    byte[] data = new byte[offsets[rows] + Long.BYTES];
    for (int row = 0, cell = column; row < rows; row++, cell += width) {
      int length = offsets[row + 1] - offsets[row];
      if (length > Long.BYTES) {
        System.arraycopy(bytes, starts[cell], data, offsets[row], length);
      } else if (length > 0) {
        // Both arrays have room for a whole word, and the next value overwrites the excess.
        Bytes.setLong(data, offsets[row], Bytes.getLong(bytes, starts[cell]));
      }
    }
    return new BytesColumn(data, offsets, nulls, rows);
  }

  private void throwFirstError(byte[] bytes, Cells cells) {
    for (int cell = 0; cell < cells.rows * cells.width; cell++) {
      Field field = target.field(cell % cells.width);
      int from = cells.starts[cell];
      int to = cells.ends[cell];
      try {
        if (from != Cells.NULL) {
          readers[cell % cells.width].read(
              bytes, from, to, new ColumnBuilder(field.type().form(), 1));
        }
      } catch (WinnowException error) {
        String value = binary ? "" : ": " + Bytes.quoted(bytes, from, to);
        throw target.locate(error, cells.lines[cell / cells.width], field.name() + value);
      }
    }
  }
}

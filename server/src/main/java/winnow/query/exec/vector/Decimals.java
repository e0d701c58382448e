package winnow.query.exec.vector;

import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Type;
import winnow.base.value.Numerics;

/** Moves numerics between their three forms: longs, 16 bytes and BigDecimals. */
public final class Decimals {

  private Decimals() {}

  /** A computed numeric's type, at a fixed scale or {@link Type#ANY}. */
  public static Type type(int scale) {
    return new Type(Kind.NUMERIC, Type.ANY, scale);
  }

  /** The value of a row that is not NULL. */
  public static BigDecimal get(Column column, int row, int scale) {
    return Numerics.get(type(scale), column, row);
  }

  /** The column as longs if its scale is fixed and every value fits, or else as it is. */
  public static Column narrow(Column column, int scale) {
    if (column instanceof LongColumn || scale == Type.ANY) {
      return column;
    }
    long[] values = new long[column.size()];
    boolean[] nulls = Vectors.nulls(column);
    boolean fits =
        column instanceof ObjectColumn objects
            ? narrowObjects(objects, scale, values)
            : narrowBytes(column, nulls, values);
    return fits ? new LongColumn(values, nulls, values.length) : column;
  }

  private static boolean narrowObjects(ObjectColumn column, int scale, long[] into) {
    for (int row = 0; row < into.length; row++) {
      if (column.values()[row] instanceof BigDecimal value) {
        if (value.precision() - value.scale() + scale > Type.MAX_LONG_DIGITS) {
          return false;
        }
        into[row] = value.scaleByPowerOfTen(scale).longValueExact();
      }
    }
    return true;
  }

  private static boolean narrowBytes(Column column, boolean @Nullable [] nulls, long[] into) {
    BytesColumn bytes = Vectors.bytes(column);
    int[] entries = Vectors.entries(column);
    for (int row = 0; row < into.length; row++) {
      if (nulls == null || !nulls[row]) {
        int at = bytes.offsets()[entries[row]];
        into[row] = Long.reverseBytes(LittleEndian.getLong(bytes.data(), at + Long.BYTES));
        if (LittleEndian.getLong(bytes.data(), at) != into[row] >> 63) {
          return false;
        }
      }
    }
    return true;
  }

  public static ObjectColumn widen(Column column, int scale) {
    if (column instanceof ObjectColumn objects) {
      return objects;
    }
    @Nullable Object[] values = new Object[column.size()];
    for (int row = 0; row < values.length; row++) {
      values[row] = column.isNull(row) ? null : get(column, row, scale);
    }
    return new ObjectColumn(values, values.length);
  }

  /** The column in the form that a table gives to its type, in which every value must fit. */
  public static Column stored(Column column, Type type) {
    if (type.form() != Type.Form.BYTES) {
      return type.form() == Type.Form.LONG
          ? narrow(column, type.scale())
          : widen(column, type.scale());
    }
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, column.size());
    for (int row = 0; row < column.size(); row++) {
      if (column.isNull(row)) {
        builder.addNull();
      } else {
        Numerics.add(type, Numerics.get(type, column, row), builder);
      }
    }
    return builder.build();
  }
}

package winnow.exec.vector;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.ColumnBuilder;
import winnow.row.DictColumn;
import winnow.row.Interval;
import winnow.row.Kind;
import winnow.row.LittleEndian;
import winnow.row.LongColumn;
import winnow.row.ObjectColumn;
import winnow.row.Type;

/** Puts a key column in a form in which equal values have equal bits. */
final class Canonical {
  private Canonical() {}

  /** Whether values of the type can be read back from their canonical form. */
  static boolean isLossless(Type type) {
    return switch (type.kind()) {
      case NUMERIC -> type.form() == Type.Form.LONG;
      case INTERVAL, FLOAT4, FLOAT8 -> false;
      case CHAR -> type.precision() != Type.ANY;
      default -> true;
    };
  }

  /** Longs for a type whose form is LONG, and otherwise bytes. */
  static Column of(Column column, Type type) {
    if (isLossless(type)) {
      return type.kind() == Kind.NUMERIC ? Decimals.narrow(column, type.scale()) : column;
    }
    if (type.kind().isFloat()) {
      long[] values = Arrays.copyOf(Vectors.longs(column), column.size());
      for (int row = 0; row < values.length; row++) {
        values[row] = Order.canonicalFloat(values[row]);
      }
      return new LongColumn(values, Vectors.nulls(column), values.length);
    }
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, column.size());
    Column values =
        type.kind() == Kind.CHAR ? DictColumn.plain(column) : Decimals.narrow(column, type.scale());
    for (int row = 0; row < values.size(); row++) {
      if (values.isNull(row)) {
        builder.addNull();
      } else if (type.kind() == Kind.CHAR) {
        BytesColumn text = (BytesColumn) values;
        builder.addBytes(
            text.data(), text.offsets()[row], Vectors.trimmedEnd(text, row) - text.offsets()[row]);
      } else {
        byte[] bytes =
            type.kind() == Kind.NUMERIC
                ? decimal(values, row, type.scale())
                : Order.length((Interval) requireNonNull(((ObjectColumn) values).values()[row]))
                    .toByteArray();
        builder.addBytes(bytes, 0, bytes.length);
      }
    }
    return builder.build();
  }

  private static byte[] decimal(Column column, int row, int scale) {
    if (column instanceof LongColumn longs) {
      return word(longs.values()[row]);
    }
    BigDecimal value = Decimals.get(column, row, scale);
    if (scale != Type.ANY && value.unscaledValue().bitLength() < Long.SIZE) {
      return word(value.unscaledValue().longValue());
    }
    BigDecimal stripped = value.stripTrailingZeros();
    byte[] digits = stripped.unscaledValue().toByteArray();
    return ByteBuffer.allocate(Long.BYTES + digits.length)
        .putLong(stripped.scale())
        .put(digits)
        .array();
  }

  private static byte[] word(long value) {
    byte[] bytes = new byte[Long.BYTES];
    LittleEndian.putLong(bytes, 0, value);
    return bytes;
  }
}

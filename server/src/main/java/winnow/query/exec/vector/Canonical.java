package winnow.query.exec.vector;

import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Type;

/** Puts a key column in a form in which equal values have equal bits. */
final class Canonical {
  private static final int SMALL_BITS = 62;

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

  /** Whether the type is a numeric whose values usually fit a long, but need not. */
  static boolean isMostlyLong(Type type) {
    return type.kind() == Kind.NUMERIC && type.scale() != Type.ANY && type.form() != Type.Form.LONG;
  }

  /** The long that a mostly long value's bytes hold, or a stand-in if it is too large for one. */
  static long wordOr(BytesColumn column, int row, long standIn) {
    return column.length(row) == Long.BYTES
        ? LittleEndian.getLong(column.data(), column.offsets()[row])
        : standIn;
  }

  /** The longs near the ends of the range are kept free for stand-ins. */
  private static boolean isSmall(long value) {
    return value >> SMALL_BITS == value >> 63;
  }

  /** Longs for a type whose form is LONG or a batch of small numerics, and otherwise bytes. */
  static Column of(Column column, Type type) {
    if (isLossless(type)) {
      return type.kind() == Kind.NUMERIC ? Decimals.narrow(column, type.scale()) : column;
    }
    if (type.kind().isFloat()) {
      long[] values = Arrays.copyOf(Vectors.longs(column), column.size());
      for (int row = 0; row < values.length; row++) {
        values[row] = RowOrder.canonicalFloat(values[row]);
      }
      return new LongColumn(values, Vectors.nulls(column), values.length);
    }
    Column values =
        type.kind() == Kind.CHAR ? DictColumn.plain(column) : Decimals.narrow(column, type.scale());
    if (values instanceof LongColumn longs
        && Arrays.stream(longs.values(), 0, longs.size()).allMatch(Canonical::isSmall)) {
      return longs;
    }
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, column.size());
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
                : RowOrder.length((Interval) requireNonNull(((ObjectColumn) values).values()[row]))
                    .toByteArray();
        builder.addBytes(bytes, 0, bytes.length);
      }
    }
    return builder.build();
  }

  private static byte[] decimal(Column column, int row, int scale) {

    BigDecimal value = Decimals.get(column, row, scale);
    if (scale != Type.ANY && value.unscaledValue().bitLength() <= SMALL_BITS) {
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

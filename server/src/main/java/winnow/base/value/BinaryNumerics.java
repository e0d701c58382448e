package winnow.base.value;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/**
 * PostgreSQL's binary numeric: 16-bit fields for the number of groups, the power of 10,000 of the
 * first group, the sign and the display scale, and then the groups of four decimal digits.
 */
final class BinaryNumerics {
  private static final int HEADER_BYTES = 8;
  private static final int BASE = 10_000;
  private static final int GROUP_DIGITS = 4;
  private static final int NEGATIVE = 0x4000;
  private static final int MAX_GROUPS = 5_000;
  private static final int MAX_LONG_GROUPS = 4;

  private BinaryNumerics() {}

  static ValueReader reader(Type type, boolean exact) {
    ValueReader general = (bytes, from, to, into) -> read(type, exact, bytes, from, to, into);
    return type.form() == Type.Form.LONG ? new Narrow(type, general) : general;
  }

  /** For a column of longs. A value that it holds without rounding never becomes an object. */
  private static final class Narrow extends LongReader {
    private final int precision;
    private final int columnScale;
    private final ValueReader general;

    Narrow(Type type, ValueReader general) {
      precision = type.precision();
      columnScale = type.scale();
      this.general = general;
    }

    @Override
    void usual(byte[] bytes, long[] spans, long[] values) {
      for (int row = 0; row < values.length; row++) {
        values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
      }
    }

    @Override
    long usual(byte[] bytes, int from, int to) {
      if (to - from < HEADER_BYTES) {
        return UNUSUAL;
      }
      long header = Bytes.getLong(bytes, from);
      int groups = (int) (header >>> 48);
      int scale = GROUP_DIGITS * (groups - 1 - (short) (header >>> 32));
      int displayScale = (int) header & ~(NEGATIVE << Short.SIZE);
      int hidden = Math.max(0, scale - displayScale);
      int missing = columnScale - (scale - hidden);
      if (to - from != HEADER_BYTES + 2 * groups
          || (displayScale | (columnScale - displayScale) | (MAX_LONG_GROUPS - groups)) < 0
          || hidden >= GROUP_DIGITS
          || missing > precision) {
        return UNUSUAL;
      }
      long digits = 0;
      int unfit = 0;
      for (int at = from + HEADER_BYTES; at < to; at += Short.BYTES) {
        int group = bytes[at] << Byte.SIZE | (bytes[at + 1] & 0xff);
        unfit |= group | (BASE - 1 - group);
        digits = digits * BASE + group;
      }
      long shown = hidden == 0 ? digits : digits / Numerics.powerOfTen(hidden);
      if (unfit < 0
          || shown * Numerics.powerOfTen(hidden) != digits
          || shown >= Numerics.powerOfTen(precision - missing)) {
        return UNUSUAL;
      }
      long value = shown * Numerics.powerOfTen(missing);
      return (int) header == displayScale ? value : -value;
    }

    @Override
    long anyForm(byte[] bytes, int from, int to) {
      return readBy(general, bytes, from, to);
    }
  }

  private static void read(
      Type type, boolean exact, byte[] bytes, int from, int to, ColumnBuilder into) {
    if (to - from < HEADER_BYTES) {
      throw ValueErrors.binary(Kind.NUMERIC);
    }
    int groups = Bytes.getShort(bytes, from);
    int scale = GROUP_DIGITS * (groups - 1 - Bytes.getShort(bytes, from + 2));
    int sign = Bytes.getShort(bytes, from + 4);
    int displayScale = Bytes.getShort(bytes, from + 6);
    if ((sign & 0xc000) == 0xc000) {
      throw ValueErrors.notFinite();
    }
    if (to - from != HEADER_BYTES + 2 * groups
        || groups > MAX_GROUPS
        || (sign != 0 && sign != NEGATIVE)
        || displayScale < 0
        || displayScale > Numerics.MAX_SCALE) {
      throw ValueErrors.binary(Kind.NUMERIC);
    }
    BigDecimal value;
    if (groups <= MAX_LONG_GROUPS) {
      long digits = 0;
      for (int i = 0; i < groups; i++) {
        digits = digits * BASE + group(bytes, from, i);
      }
      value = BigDecimal.valueOf(sign == 0 ? digits : -digits, scale);
    } else {
      BigInteger digits = BigInteger.ZERO;
      for (int i = 0; i < groups; i++) {
        digits =
            digits
                .multiply(BigInteger.valueOf(BASE))
                .add(BigInteger.valueOf(group(bytes, from, i)));
      }
      value = new BigDecimal(sign == 0 ? digits : digits.negate(), scale);
    }
    if (exact) {
      Numerics.requireDecimals(
          type,
          value,
          type.scale() == Type.ANY ? displayScale : Math.min(displayScale, type.scale()));
    }
    // Digits beyond the display scale are cut off.
    Numerics.add(type, value.setScale(displayScale, RoundingMode.DOWN), into);
  }

  private static int group(byte[] bytes, int from, int index) {
    int group = Bytes.getShort(bytes, from + HEADER_BYTES + 2 * index);
    if (group < 0 || group >= BASE) {
      throw ValueErrors.binary(Kind.NUMERIC);
    }
    return group;
  }

  static void write(Type type, Column column, int row, ByteSink out) {
    BigDecimal value = Numerics.get(type, column, row);
    int scale = Math.max(0, value.scale());
    int fractionGroups = Math.ceilDiv(scale, GROUP_DIGITS);
    String digits = value.abs().movePointRight(fractionGroups * GROUP_DIGITS).toPlainString();
    int[] groups = new int[value.signum() == 0 ? 0 : Math.ceilDiv(digits.length(), GROUP_DIGITS)];
    for (int i = groups.length - 1, end = digits.length(); i >= 0; i--, end -= GROUP_DIGITS) {
      groups[i] = Integer.parseInt(digits, Math.max(0, end - GROUP_DIGITS), end, 10);
    }
    int count = groups.length;
    while (count > 0 && groups[count - 1] == 0) {
      count--;
    }
    out.putShort(count);
    out.putShort(count == 0 ? 0 : groups.length - fractionGroups - 1);
    out.putShort(value.signum() < 0 ? NEGATIVE : 0);
    out.putShort(scale);
    for (int i = 0; i < count; i++) {
      out.putShort(groups[i]);
    }
  }
}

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

  static void read(Type type, boolean exact, byte[] bytes, int from, int to, ColumnBuilder into) {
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
      digits = sign == 0 ? digits : -digits;
      boolean whole = !exact || hidesNothing(digits, scale - displayScale);
      if (whole
          && displayScale <= type.scale()
          && addExactly(type, digits, scale, displayScale, into)) {
        return;
      }
      value = BigDecimal.valueOf(digits, scale);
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
    Numerics.add(type, value.setScale(displayScale, RoundingMode.DOWN), into);
  }

  /** Digits beyond the display scale are cut off. */
  private static boolean hidesNothing(long digits, int hidden) {
    return hidden <= 0 || (hidden < GROUP_DIGITS && digits % Numerics.powerOfTen(hidden) == 0);
  }

  /** The common case, without objects: a value that a column of longs holds without rounding. */
  private static boolean addExactly(
      Type type, long digits, int scale, int displayScale, ColumnBuilder into) {
    int hidden = Math.max(0, scale - displayScale);
    int missing = type.scale() - (scale - hidden);
    if (type.form() != Type.Form.LONG || hidden >= GROUP_DIGITS || missing > type.precision()) {
      return false;
    }
    long shown = digits / Numerics.powerOfTen(hidden);
    if (Math.abs(shown) >= Numerics.powerOfTen(type.precision() - missing)) {
      return false;
    }
    into.addLong(shown * Numerics.powerOfTen(missing));
    return true;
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

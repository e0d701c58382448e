package winnow.base.value;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Numerics from text. Plain values of up to 18 digits never become objects. */
final class NumericReader extends LongReader {
  static final Pattern DECIMAL =
      Pattern.compile("[+-]?+([0-9]++(\\.[0-9]*+)?+|\\.[0-9]++)([eE][+-]?+[0-9]++)?+");
  static final Pattern NOT_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

  /** Reading a BigDecimal takes time quadratic in its length. */
  private static final int MAX_CHARACTERS = 20_000;

  private final Type type;
  private final boolean exact;
  private final int scale;
  private final long bound;

  private NumericReader(Type type, boolean exact) {
    this.exact = exact && type.scale() != Type.ANY;
    this.type = type;
    this.scale = type.scale();
    this.bound =
        type.form() == Type.Form.LONG ? Numerics.powerOfTen(type.precision()) : Long.MAX_VALUE;
  }

  static ValueReader of(Type type, boolean exact) {
    NumericReader reader = new NumericReader(type, exact);
    return switch (type.form()) {
      case LONG -> reader;
      case BYTES -> reader.wide();
      case OBJECT -> reader::readAnyForm;
    };
  }

  private ValueReader wide() {
    byte[] wide = new byte[Numerics.WIDE_BYTES];
    return (bytes, from, to, into) -> {
      long unscaled = usual(bytes, from, to);
      if (unscaled == UNUSUAL) {
        readAnyForm(bytes, from, to, into);
      } else {
        Bytes.setLong(wide, 0, unscaled >> 63);
        Bytes.setLong(wide, Long.BYTES, unscaled);
        into.addBytes(wide, 0, wide.length);
      }
    };
  }

  @Override
  void usual(byte[] bytes, long[] spans, long[] values) {
    for (int row = 0; row < values.length; row++) {
      values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
    }
  }

  /** The unscaled value of digits that fit without rounding. */
  @Override
  long usual(byte[] bytes, int from, int to) {
    if (from >= to) {
      return UNUSUAL;
    }
    int minus = Digits.isMinus(bytes[from]);
    int first = from + minus;
    int point = to - scale - 1;
    if (point < first || bytes[point] != '.') {
      point = Bytes.indexOf(bytes, first, to, (byte) '.');
    }
    int decimals = Math.max(0, to - point - 1);
    if (decimals > scale || point - first + scale > Type.MAX_LONG_DIGITS) {
      return UNUSUAL;
    }
    long whole = Digits.parse(bytes, first, point);
    long fraction = decimals == 0 ? 0 : Digits.parse(bytes, point + 1, to);
    long value =
        whole * Numerics.powerOfTen(scale) + fraction * Numerics.powerOfTen(scale - decimals);
    return (whole | fraction) < 0 || value >= bound ? UNUSUAL : (value ^ -minus) + minus;
  }

  @Override
  long anyForm(byte[] bytes, int from, int to) {
    return readBy(this::readAnyForm, bytes, from, to);
  }

  private void readAnyForm(byte[] bytes, int from, int to, ColumnBuilder into) {
    BigDecimal value = parse(bytes, from, to);
    if (exact) {
      Numerics.requireDecimals(type, value, scale);
    }
    Numerics.add(type, value, into);
  }

  private static BigDecimal parse(byte[] bytes, int from, int to) {
    String text = Bytes.trimmed(bytes, from, to);
    if (!DECIMAL.matcher(text).matches()) {
      if (NOT_FINITE.matcher(text).matches()) {
        throw ValueErrors.notFinite();
      }
      String hint =
          text.endsWith("-")
              ? "Write the minus sign before the number."
              : text.contains(",")
                  ? "Write numbers with a point for decimals and without thousands separators."
                  : null;
      throw ValueErrors.syntax(Kind.NUMERIC, bytes, from, to, hint);
    }
    if (text.length() > MAX_CHARACTERS) {
      throw Numerics.formatOverflow();
    }
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException hugeExponent) {
      throw Numerics.formatOverflow();
    }
  }
}

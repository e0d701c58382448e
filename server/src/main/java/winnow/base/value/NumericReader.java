package winnow.base.value;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Numerics from text. Plain values of up to 18 digits never become objects. */
final class NumericReader implements ValueReader {
  static final Pattern DECIMAL =
      Pattern.compile("[+-]?+([0-9]++(\\.[0-9]*+)?+|\\.[0-9]++)([eE][+-]?+[0-9]++)?+");
  static final Pattern NOT_FINITE = Pattern.compile("(?i)[+-]?(nan|inf|infinity)");

  /** Reading a BigDecimal takes time quadratic in its length. */
  private static final int MAX_CHARACTERS = 20_000;

  private static final long UNUSUAL = Long.MIN_VALUE;

  private final Type type;
  private final boolean exact;
  private final Type.Form form;
  private final int scale;
  private final long bound;
  private final byte[] wide = new byte[Numerics.WIDE_BYTES];

  NumericReader(Type type, boolean exact) {
    this.exact = exact && type.scale() != Type.ANY;
    this.type = type;
    this.form = type.form();
    this.scale = type.scale();
    this.bound = form == Type.Form.LONG ? Numerics.powerOfTen(type.precision()) : Long.MAX_VALUE;
  }

  @Override
  public void read(byte[] bytes, int from, int to, ColumnBuilder into) {
    long unscaled = form == Type.Form.OBJECT ? UNUSUAL : plain(bytes, from, to);
    if (unscaled == UNUSUAL) {
      BigDecimal value = parse(bytes, from, to);
      if (exact) {
        Numerics.requireDecimals(type, value, scale);
      }
      Numerics.add(type, value, into);
    } else if (form == Type.Form.LONG) {
      into.addLong(unscaled);
    } else {
      Bytes.setLong(wide, 0, unscaled >> 63);
      Bytes.setLong(wide, Long.BYTES, unscaled);
      into.addBytes(wide, 0, wide.length);
    }
  }

  /** The unscaled value of digits that fit without rounding, else UNUSUAL. */
  private long plain(byte[] bytes, int from, int to) {
    int first = from < to && bytes[from] == '-' ? from + 1 : from;
    int point = to - scale - 1;
    if (point < first || bytes[point] != '.') {
      point = first;
      while (point < to && bytes[point] != '.') {
        point++;
      }
    }
    int decimals = Math.max(0, to - point - 1);
    if (decimals > scale || point - first + scale > Type.MAX_LONG_DIGITS) {
      return UNUSUAL;
    }
    long whole = Digits.parse(bytes, first, point);
    long fraction = decimals == 0 ? 0 : Digits.parse(bytes, point + 1, to);
    if ((whole | fraction) < 0) {
      return UNUSUAL;
    }
    long value =
        whole * Numerics.powerOfTen(scale) + fraction * Numerics.powerOfTen(scale - decimals);
    return value >= bound ? UNUSUAL : first == from ? value : -value;
  }

  private static BigDecimal parse(byte[] bytes, int from, int to) {
    String text = Bytes.trimmed(bytes, from, to);
    if (!DECIMAL.matcher(text).matches()) {
      if (NOT_FINITE.matcher(text).matches()) {
        throw ValueErrors.notFinite();
      }
      String hint =
          text.contains(",")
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

package winnow.base.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.io.NumberInput;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Locale;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Reals and doubles to and from text. */
final class Floats {
  /** Up to here a double holds every whole number, so one division rounds correctly. */
  private static final int EXACT_DIGITS = 15;

  private static final int EXACT_SINGLE_DIGITS = 7;

  /** So many digits neither overflow a real nor vanish in it. */
  private static final int IN_RANGE_DIGITS = 30;

  private Floats() {}

  static ValueReader reader(Type type) {
    Kind kind = type.kind();
    return (bytes, from, to, into) -> {
      double value = plain(kind == Kind.FLOAT4, bytes, from, to);
      into.addLong(
          Double.doubleToLongBits(Double.isNaN(value) ? parse(kind, bytes, from, to) : value));
    };
  }

  /** The value of digits with no exponent, else NaN. */
  private static double plain(boolean single, byte[] bytes, int from, int to) {
    int first = from < to && bytes[from] == '-' ? from + 1 : from;
    int point = -1;
    long digits = 0;
    for (int at = first; at < to; at++) {
      if (bytes[at] >= '0' && bytes[at] <= '9') {
        digits = digits * 10 + bytes[at] - '0';
      } else if (bytes[at] == '.' && point < 0) {
        point = at;
      } else {
        return Double.NaN;
      }
    }
    int count = point < 0 ? to - first : to - first - 1;
    if (count == 0 || count > IN_RANGE_DIGITS) {
      return Double.NaN;
    }
    if (count > (single ? EXACT_SINGLE_DIGITS : EXACT_DIGITS)) {
      String text = new String(bytes, from, to - from, ISO_8859_1);
      return single ? NumberInput.parseFloat(text, true) : NumberInput.parseDouble(text, true);
    }
    long divisor = Numerics.powerOfTen(point < 0 ? 0 : to - point - 1);
    double value = single ? (float) digits / (float) divisor : (double) digits / (double) divisor;
    return first == from ? value : -value;
  }

  private static double parse(Kind kind, byte[] bytes, int from, int to) {
    String text = Bytes.trimmed(bytes, from, to).toLowerCase(Locale.ROOT);
    if (NumericReader.NOT_FINITE.matcher(text).matches()) {
      if (text.endsWith("nan")) {
        return Double.NaN;
      }
      return text.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    if (!NumericReader.DECIMAL.matcher(text).matches()) {
      throw ValueErrors.syntax(kind, bytes, from, to);
    }
    double value = kind == Kind.FLOAT4 ? Float.parseFloat(text) : Double.parseDouble(text);
    boolean vanished =
        value == 0 && text.chars().takeWhile(c -> c != 'e').anyMatch(c -> c >= '1' && c <= '9');
    if (vanished || Double.isInfinite(value)) {
      throw ValueErrors.range(kind, bytes, from, to);
    }
    return value;
  }

  /** Writes the shortest digits that read back as the same value. */
  static void write(Type type, long bits, ByteSink out) {
    double value = Double.longBitsToDouble(bits);
    if (!Double.isFinite(value)) {
      out.putText(Double.toString(value));
      return;
    }
    if (bits < 0) {
      out.put('-');
    }
    boolean single = type.kind() == Kind.FLOAT4;
    double size = Math.abs(value);
    BigDecimal shortest = shortest(size, single);
    int exponent = shortest.precision() - shortest.scale() - 1;
    if (exponent >= -4 && exponent < (single ? 6 : EXACT_DIGITS)) {
      out.putText(shortest.toPlainString());
      return;
    }
    out.putText(shortest.scaleByPowerOfTen(-exponent).toPlainString());
    out.putText(exponent < 0 ? "e-" : "e+");
    out.putDecimal(Math.abs(exponent), 2);
  }

  /** Java may choose digits exactly halfway to a neighbouring value. PostgreSQL never does. */
  private static BigDecimal shortest(double size, boolean single) {
    BigDecimal shown =
        new BigDecimal(single ? Float.toString((float) size) : Double.toString(size));
    if (size >= (single ? 0x1p24 : 0x1p53)) {
      BigDecimal exact = new BigDecimal(size);
      double below = single ? Math.nextDown((float) size) : Math.nextDown(size);
      BigDecimal gapBelow = new BigDecimal(size - below);
      BigDecimal gapAbove = new BigDecimal(single ? Math.ulp((float) size) : Math.ulp(size));
      for (int digits = shown.stripTrailingZeros().precision(); ; ) {
        BigDecimal twiceOff = shown.subtract(exact).multiply(BigDecimal.TWO);
        if (twiceOff.compareTo(gapAbove) < 0 && twiceOff.negate().compareTo(gapBelow) < 0) {
          break;
        }
        shown = exact.round(new MathContext(++digits, RoundingMode.HALF_EVEN));
      }
    }
    return shown.stripTrailingZeros();
  }
}

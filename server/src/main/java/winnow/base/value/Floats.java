package winnow.base.value;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/** Reals and doubles as text. */
final class Floats {
  private Floats() {}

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
    if (size >= 1e-3 && size < 1e6) {
      // Here Java writes no exponent either, and differs only by the ".0" of a whole number.
      out.putText(single ? Float.toString((float) size) : Double.toString(size));
      out.truncate(out.size() - (size == Math.rint(size) ? 2 : 0));
      return;
    }
    BigDecimal shortest = shortest(size, single);
    int exponent = shortest.precision() - shortest.scale() - 1;
    if (exponent >= -4 && exponent < (single ? 6 : FloatReader.EXACT_DIGITS)) {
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
    if (size < (single ? Float.MIN_NORMAL : Double.MIN_NORMAL)) {
      // Java gives at least two digits, and here the second may be more than is needed.
      BigDecimal digit = new BigDecimal(size).round(new MathContext(1, RoundingMode.HALF_EVEN));
      shown = (single ? digit.floatValue() : digit.doubleValue()) == size ? digit : shown;
    }
    return shown.stripTrailingZeros();
  }
}

package winnow.query.exec.function;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import winnow.base.row.Effort;
import winnow.base.value.Numerics;

/**
 * Roots, logarithms and powers of numerics, rounded to the scales that PostgreSQL 15 gives them.
 */
public final class DecimalMath {
  private static final int GUARD_DIGITS = 20;
  private static final int MAX_EXPONENT = 6000;
  private static final double LOG10_E = Math.log10(Math.E);
  private static final BigDecimal TENTH = new BigDecimal("0.1");

  private DecimalMath() {}

  static void define(Library library) {
    library.strict(
        "sqrt(numeric) numeric",
        row ->
            sqrt(
                row.decimal(0),
                DecimalArithmetic.resultScale(
                    2 * DecimalArithmetic.weight(row.decimal(0)) + 1, row.decimal(0).scale())));
    library.strict("exp(numeric) numeric", row -> exp(row.decimal(0)));
    library.strict("ln(numeric) numeric", row -> ln(row.decimal(0)));
    library.strict("log / log10(numeric) numeric", row -> log(BigDecimal.TEN, row.decimal(0)));
    library.strict("log(numeric,numeric) numeric", row -> log(row.decimal(0), row.decimal(1)));
    library.strict(
        "power / pow / ^(numeric,numeric) numeric", row -> power(row.decimal(0), row.decimal(1)));
  }

  public static BigDecimal sqrt(BigDecimal value, int scale) {
    MathFunctions.checkRoot(value.signum());
    return round(value.sqrt(digits(scale, (value.precision() - value.scale()) / 2)), scale);
  }

  private static BigDecimal exp(BigDecimal value) {
    int magnitude = (int) Math.clamp(value.doubleValue() * LOG10_E, -2000, 2000);
    int scale = DecimalArithmetic.resultScale(magnitude, value.scale());
    return round(
        exp(value, digits(scale, (int) Math.min(MAX_EXPONENT, value.doubleValue() * LOG10_E))),
        scale);
  }

  private static BigDecimal ln(BigDecimal value) {
    MathFunctions.checkLogarithm(value.signum());
    int scale = DecimalArithmetic.resultScale(lnMagnitude(value), value.scale());
    return round(ln(value, digits(scale, 0)), scale);
  }

  private static BigDecimal log(BigDecimal base, BigDecimal value) {
    MathFunctions.checkLogarithm(base.signum());
    MathFunctions.checkLogarithm(value.signum());
    if (base.compareTo(BigDecimal.ONE) == 0) {
      throw FunctionErrors.divisionByZero();
    }
    int magnitude = lnMagnitude(value) - lnMagnitude(base);
    int scale = DecimalArithmetic.resultScale(magnitude, Math.max(base.scale(), value.scale()));
    MathContext digits = digits(scale, magnitude);
    return round(ln(value, digits).divide(ln(base, digits), digits), scale);
  }

  private static BigDecimal power(BigDecimal base, BigDecimal exponent) {
    boolean whole = exponent.stripTrailingZeros().scale() <= 0;
    MathFunctions.checkPower(base.signum(), exponent.signum(), whole);
    boolean small = whole && exponent.abs().compareTo(BigDecimal.valueOf(999_999_999)) <= 0;
    if (base.signum() == 0) {
      return round(
          exponent.signum() == 0 ? BigDecimal.ONE : BigDecimal.ZERO,
          DecimalArithmetic.resultScale(0, small ? base.scale() : 0));
    }
    double size =
        ln(base.abs(), MathContext.DECIMAL64).doubleValue() * exponent.doubleValue() * LOG10_E;
    if (size > MAX_EXPONENT) {
      throw Numerics.formatOverflow();
    }
    int scale =
        small
            ? DecimalArithmetic.resultScale(0, base.scale())
            : DecimalArithmetic.resultScale(
                (int) Math.max(size, -MAX_EXPONENT), Math.max(base.scale(), exponent.scale()));
    if (size < -scale - 2) {
      return round(BigDecimal.ZERO, scale);
    }
    MathContext digits = digits(scale, (int) size);
    if (small) {
      return round(base.pow(exponent.intValueExact(), digits), scale);
    }
    BigDecimal result = round(exp(ln(base.abs(), digits).multiply(exponent), digits), scale);
    return base.signum() < 0 && exponent.toBigInteger().testBit(0) ? result.negate() : result;
  }

  /** About the power of ten of a value's natural logarithm. */
  private static int lnMagnitude(BigDecimal value) {
    BigDecimal offset = value.subtract(BigDecimal.ONE);
    if (offset.abs().compareTo(TENTH) <= 0) {
      return offset.signum() == 0 ? 0 : offset.precision() - offset.scale() - 1;
    }
    return (int) Math.log10(Math.abs(roughLn(value)));
  }

  private static double roughLn(BigDecimal value) {
    int tens = value.precision() - value.scale();
    return Math.log(value.scaleByPowerOfTen(-tens).doubleValue()) + tens / LOG10_E;
  }

  /** Halley's iteration, which triples the correct digits each time. */
  private static BigDecimal ln(BigDecimal value, MathContext wanted) {
    MathContext digits = new MathContext(wanted.getPrecision() + Math.max(0, -lnMagnitude(value)));
    int tens = value.precision() - value.scale();
    if (Math.abs(tens) > 100) {
      return ln(value.scaleByPowerOfTen(-tens), digits)
          .add(ln(BigDecimal.TEN, digits).multiply(BigDecimal.valueOf(tens)));
    }
    BigDecimal guess =
        value.compareTo(BigDecimal.ONE) == 0 ? BigDecimal.ZERO : BigDecimal.valueOf(roughLn(value));
    for (int correct = 12; correct < digits.getPrecision(); correct *= 3) {
      BigDecimal power = exp(guess, digits);
      guess =
          guess.add(
              value.subtract(power).multiply(BigDecimal.TWO).divide(value.add(power), digits),
              digits);
    }
    return guess;
  }

  /** Taylor's series on the value halved until it is small, then squared back. */
  private static BigDecimal exp(BigDecimal value, MathContext wanted) {
    if (value.abs().compareTo(BigDecimal.valueOf(MAX_EXPONENT)) >= 0) {
      if (value.signum() > 0) {
        throw Numerics.formatOverflow();
      }
      return BigDecimal.ZERO;
    }
    int halvings = value.toBigInteger().abs().bitLength() + 8;
    MathContext digits = new MathContext(wanted.getPrecision() + halvings);
    BigDecimal small = value.divide(BigDecimal.valueOf(1L << halvings), digits);
    BigDecimal sum = BigDecimal.ONE;
    BigDecimal term = BigDecimal.ONE;
    for (int n = 1;
        term.signum() != 0 && term.scale() - term.precision() < digits.getPrecision();
        n++) {
      Effort.check();
      term = term.multiply(small).divide(BigDecimal.valueOf(n), digits);
      sum = sum.add(term, digits);
    }
    for (int i = 0; i < halvings; i++) {
      sum = sum.multiply(sum, digits);
    }
    return sum;
  }

  private static MathContext digits(int scale, int magnitude) {
    return new MathContext(scale + Math.max(0, magnitude) + GUARD_DIGITS);
  }

  private static BigDecimal round(BigDecimal value, int scale) {
    return value.setScale(scale, RoundingMode.HALF_UP);
  }
}

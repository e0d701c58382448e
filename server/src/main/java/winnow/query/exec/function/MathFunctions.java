package winnow.query.exec.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.BiConsumer;
import java.util.function.DoubleUnaryOperator;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Functions of double precision numbers. */
final class MathFunctions {
  private MathFunctions() {}

  static Kernel real(DoubleUnaryOperator function) {
    return Kernel.unary(
        bits -> Double.doubleToRawLongBits(function.applyAsDouble(Double.longBitsToDouble(bits))));
  }

  static void define(Library library) {
    BiConsumer<String, DoubleUnaryOperator> unary =
        (name, function) -> library.kernel(name + "(float8) float8", real(function));
    unary.accept("round", Math::rint);
    unary.accept("trunc", x -> x < 0 ? Math.ceil(x) : Math.floor(x));
    unary.accept("ceil / ceiling", Math::ceil);
    unary.accept("floor", Math::floor);
    unary.accept("sign", MathFunctions::sign);
    unary.accept("percentile fraction", MathFunctions::fraction);
    unary.accept(
        "sqrt / |/",
        x -> {
          checkRoot(sign(x));
          return Math.sqrt(x);
        });
    unary.accept("cbrt / ||/", Math::cbrt);
    unary.accept(
        "exp", x -> Arithmetic.checked(Math.exp(x), Double.isInfinite(x), Double.isInfinite(x)));
    unary.accept("ln", x -> Math.log(positive(x)));
    unary.accept("log / log10", x -> Math.log10(positive(x)));
    unary.accept("sin", x -> Math.sin(within(x, Double.MAX_VALUE)));
    unary.accept("cos", x -> Math.cos(within(x, Double.MAX_VALUE)));
    unary.accept("tan", x -> Math.tan(within(x, Double.MAX_VALUE)));
    unary.accept("asin", x -> Math.asin(within(x, 1)));
    unary.accept("acos", x -> Math.acos(within(x, 1)));
    unary.accept("atan", Math::atan);
    unary.accept("degrees", x -> Arithmetic.floats('/', x, Math.PI / 180, Kind.FLOAT8));
    unary.accept("radians", x -> Arithmetic.floats('*', x, Math.PI / 180, Kind.FLOAT8));
    library.strict("atan2(float8,float8) float8", row -> Math.atan2(row.real(0), row.real(1)));
    library.strict("pi() float8", row -> Math.PI);
    library.strict("power / pow / ^(float8,float8) float8", row -> power(row.real(0), row.real(1)));
    library.strict(
        "width_bucket(numeric,numeric,numeric,int4) int4",
        row -> bucket(row.decimal(0), row.decimal(1), row.decimal(2), row.word(3)));
    library.strict(
        "width_bucket(float8,float8,float8,int4) int4",
        row -> bucket(row.real(0), row.real(1), row.real(2), row.word(3)));
  }

  private static int sign(double x) {
    return x > 0 ? 1 : x < 0 ? -1 : 0;
  }

  private static double within(double x, double limit) {
    if (Math.abs(x) > limit) {
      throw new WinnowException(SqlState.OUT_OF_RANGE, "input is out of range");
    }
    return x;
  }

  private static double fraction(double x) {
    if (!(x >= 0 && x <= 1)) {
      throw new WinnowException(
          SqlState.OUT_OF_RANGE, "percentile value " + x + " is not between 0 and 1");
    }
    return x;
  }

  private static double positive(double x) {
    checkLogarithm(Double.isNaN(x) ? 1 : sign(x));
    return x;
  }

  private static double power(double base, double exponent) {
    if (base == 1 || (base == -1 && Double.isInfinite(exponent))) {
      return 1;
    }
    if (!Double.isNaN(base) && !Double.isNaN(exponent)) {
      checkPower(sign(base), sign(exponent), exponent == Math.rint(exponent));
    }
    boolean infinite = Double.isInfinite(base) || Double.isInfinite(exponent);
    return Arithmetic.checked(Math.pow(base, exponent), infinite, infinite || base == 0);
  }

  static void checkRoot(int sign) {
    if (sign < 0) {
      throw FunctionErrors.coded("2201F", "cannot take square root of a negative number");
    }
  }

  static void checkLogarithm(int sign) {
    if (sign <= 0) {
      throw FunctionErrors.coded(
          "2201E", "cannot take logarithm of " + (sign == 0 ? "zero" : "a negative number"));
    }
  }

  static void checkPower(int baseSign, int exponentSign, boolean whole) {
    if (baseSign == 0 && exponentSign < 0) {
      throw FunctionErrors.coded("2201F", "zero raised to a negative power is undefined");
    }
    if (baseSign < 0 && !whole) {
      throw FunctionErrors.coded(
          "2201F", "a negative number raised to a non-integer power yields a complex result");
    }
  }

  private static void checkBuckets(long count, boolean boundsAreGood) {
    if (count <= 0 || !boundsAreGood) {
      throw FunctionErrors.coded(
          "2201G",
          count <= 0
              ? "count must be greater than zero"
              : "the bounds must be finite and different, and the operand a number");
    }
  }

  private static long bucket(BigDecimal value, BigDecimal first, BigDecimal last, long count) {
    checkBuckets(count, first.compareTo(last) != 0);
    BigDecimal place =
        value
            .subtract(first)
            .multiply(BigDecimal.valueOf(count))
            .divide(last.subtract(first), 0, RoundingMode.FLOOR);
    return Arithmetic.inRange(
        place.max(BigDecimal.valueOf(-1)).min(BigDecimal.valueOf(count)).longValue() + 1,
        Kind.INT4);
  }

  private static long bucket(double value, double first, double last, long count) {
    checkBuckets(
        count,
        first != last && Double.isFinite(first) && Double.isFinite(last) && !Double.isNaN(value));
    double place = Math.floor((double) count * (value - first) / (last - first));
    return Arithmetic.inRange(Math.clamp((long) place, -1, count) + 1, Kind.INT4);
  }
}

package winnow.query.exec.function;

import java.math.BigDecimal;
import java.math.MathContext;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.ValueErrors;
import winnow.query.plan.Expr;

/** Refuses a number of seconds that would be rounded when it becomes the time of a key. */
public final class ExactSeconds {
  private static final String NAME = "exact seconds";
  private static final int DIGITS = 6;

  private ExactSeconds() {}

  static void define(Library library) {
    library.strict(
        NAME + "(float8) float8",
        row -> Double.isFinite(row.real(0)) ? whole(BigDecimal.valueOf(row.real(0))) : row.real(0));
    library.strict(NAME + "(numeric) float8", row -> whole(row.decimal(0)));
    library.strict(
        NAME + "(numeric,numeric) float8", row -> whole(quotient(row.decimal(0), row.decimal(1))));
  }

  /**
   * The same float. A numeric is checked before its cast, and before a division just under that,
   * either of which would drop the last digits.
   */
  public static Expr of(Expr seconds) {
    if (!(seconds instanceof Expr.Cast(Expr number, _)) || number.type().kind() != Kind.NUMERIC) {
      return Calls.of(NAME, seconds);
    }
    return number instanceof Expr.Call division && division.function().equals("/")
        ? Calls.of(NAME, division.arguments())
        : Calls.of(NAME, number);
  }

  private static BigDecimal quotient(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw FunctionErrors.divisionByZero();
    }
    return dividend.divide(divisor, MathContext.DECIMAL128);
  }

  private static double whole(BigDecimal seconds) {
    double real = seconds.doubleValue();
    if (seconds.stripTrailingZeros().scale() > DIGITS
        || (Double.isFinite(real) && BigDecimal.valueOf(real).compareTo(seconds) != 0)) {
      throw ValueErrors.keyLoss(Type.TIMESTAMPTZ, "the last digits of " + seconds + " seconds");
    }
    return real;
  }
}

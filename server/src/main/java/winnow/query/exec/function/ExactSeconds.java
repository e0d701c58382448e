package winnow.query.exec.function;

import java.math.BigDecimal;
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
  }

  /** The same float. A numeric is checked before its cast, which would drop the last digits. */
  public static Expr of(Expr seconds) {
    return Calls.of(
        NAME,
        seconds instanceof Expr.Cast(Expr number, _) && number.type().kind() == Kind.NUMERIC
            ? number
            : seconds);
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

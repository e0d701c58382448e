package winnow.query.exec.function;

import winnow.base.row.Kind;
import winnow.base.value.Times;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * A date may lie beyond all timestamps, and still be compared with one. All such dates then stand
 * for one time after the last, which must never be compared with another date's.
 */
public final class FarDates {
  /** The function that makes a date into its result's type, for a comparison with that type. */
  public static final String AS_TIME = "as time";

  /** Later than any timestamp, in any zone. */
  private static final long BEYOND_DAY = Times.MAX_MICROS / Times.MICROS_PER_DAY + 366;

  private FarDates() {}

  /** One side of a comparison, given as it was written and as the comparison has coerced it. */
  static Expr compared(Expr written, Expr coerced) {
    Kind kind = coerced.type().kind();
    return written.type().kind() == Kind.DATE && kind != Kind.DATE
        ? new Expr.Call(AS_TIME, coerced.operands(), coerced.type())
        : coerced;
  }

  /** The cast that agrees with an {@link #AS_TIME} on all other dates. Anything else stays. */
  static Expr asCast(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(AS_TIME)
        ? new Expr.Cast(call.arguments().getFirst(), call.type())
        : expr;
  }

  static boolean standsForOne(Expr.Literal literal) {
    return literal.type().kind().isTime()
        && literal.value() instanceof Datum.Word(long micros)
        && micros > Times.MAX_MICROS
        && !Times.isInfinite(micros);
  }

  static Kernel kernel(Kind to, CallContext context) {
    return Kernel.unary(
        day -> {
          long local =
              Times.isInfinite(day) ? day : Math.min(day, BEYOND_DAY) * Times.MICROS_PER_DAY;
          return to == Kind.TIMESTAMPTZ ? context.toUtc(local) : local;
        });
  }
}

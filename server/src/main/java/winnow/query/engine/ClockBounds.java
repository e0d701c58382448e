package winnow.query.engine;

import static winnow.query.engine.LowerBounds.call;

import java.util.Set;
import winnow.base.row.Kind;
import winnow.base.value.Identifiers;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * Keeps the clock from giving a position, since no row gave it its time. It counts as NULL: so
 * {@code now() - interval '1 hour'} is none, and {@code coalesce(seen, now())} is {@code seen}.
 */
final class ClockBounds {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=", "=");
  private static final Set<String> CHOICES = Set.of("coalesce", "greatest", "least");
  private static final Set<String> CLOCKS =
      Identifiers.words(
          "now current_timestamp transaction_timestamp statement_timestamp localtimestamp current_date");

  private ClockBounds() {}

  /** An expression of the same value, whose bounds take no value from the clock. */
  static Expr without(Expr expr) {
    if (!(expr instanceof Expr.Call call
        && COMPARISONS.contains(call.function())
        && Plans.calls(call, CLOCKS))) {
      return expr.mapOperands(ClockBounds::without);
    }
    Expr value = LowerBounds.without(expr, _ -> true);
    // "a OR (a AND b)" has the value of a, and has b checked as an alternative.
    return call("or", value, call("and", value, expr.mapOperands(ClockBounds::withClockAsNull)));
  }

  /** The conditions of a CASE keep their clock, since they only choose. */
  private static Expr withClockAsNull(Expr expr) {
    if (expr.type().kind() == Kind.BOOL || !Plans.calls(expr, CLOCKS)) {
      return expr;
    }
    Expr rest = expr.mapOperands(ClockBounds::withClockAsNull);
    boolean isNull =
        switch (rest) {
          case Expr.Case _ -> false;
          case Expr.Call call when CHOICES.contains(call.function()) -> false;
          case Expr.Call call when CLOCKS.contains(call.function()) -> true;
          default ->
              rest.operands().stream()
                  .anyMatch(one -> one instanceof Expr.Literal(Datum.Null _, _));
        };
    return isNull ? Expr.Literal.ofNull(expr.type()) : rest;
  }
}

package winnow.query.engine;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static winnow.query.engine.LowerBounds.call;

import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import winnow.base.row.Type;
import winnow.query.plan.Expr;

/**
 * A comparison of a position with a value that is computed from one column. It bounds {@code _seq}
 * if that is the column, and the value comes from its {@code arrival_time}. That has no inverse, so
 * the comparison is tried on both ends of the expired rows.
 *
 * @param value computes it from the column
 * @param valueIsLow whether the position is the greater side of the comparison
 */
record ArrivalBound(
    UnaryOperator<Expr> value, boolean valueIsLow, boolean strict, boolean readsArrival) {
  /** In the year 2255, and still exact in a double. */
  static final long LAST_MICROS = 1L << 53;

  private static final Set<String> MONOTONIC = Set.of("arrival_time", "+", "-", "date_trunc");

  /** For a value that is the column itself. */
  ArrivalBound(boolean valueIsLow, boolean strict) {
    this(UnaryOperator.identity(), valueIsLow, strict, false);
  }

  /** The same for the column from which this expression computes the present one. */
  ArrivalBound through(Expr step) {
    return new ArrivalBound(
        column -> value.apply(step.substitute(_ -> column)),
        valueIsLow,
        strict,
        readsArrival || Plans.calls(step, Set.of("arrival_time")));
  }

  /**
   * Whether it is known to keep the early rows rather than the late ones, whatever the position is.
   */
  Expr isUpper() {
    return isMonotonic(value.apply(new Expr.Ref(0, Type.INT8)))
        ? comparedAt(">", 0, valueAt(LAST_MICROS))
        : Expr.Literal.FALSE;
  }

  /** Only then do its values at two times tell its direction. A time of day comes round again. */
  private static boolean isMonotonic(Expr expr) {
    List<Expr> varying =
        expr.operands().stream().filter(part -> !part.columns().isEmpty()).toList();
    boolean keepsOrder =
        switch (expr) {
          case Expr.Call call -> MONOTONIC.contains(call.function());
          case Expr.Cast cast -> cast.type().kind().isTime();
          default -> false;
        };
    return expr instanceof Expr.Ref
        || (keepsOrder && varying.size() == 1 && isMonotonic(varying.getFirst()));
  }

  /**
   * Whether a time has reached the position: its millisecond has, or the next microsecond is past
   * it. So this begins to hold at a row's own time, whichever way the value rounds to milliseconds.
   */
  Expr at(long micros, Expr position) {
    long wholeMilli = MILLISECONDS.toMicros(MICROSECONDS.toMillis(micros));
    return call(
        "or", comparedAt(">=", wholeMilli, position), comparedAt(">", micros + 1, position));
  }

  private Expr comparedAt(String operator, long micros, Expr position) {
    return compared(operator, valueAt(micros), position);
  }

  private Expr valueAt(long micros) {
    Expr time = Expr.Literal.of(micros, Type.TIMESTAMPTZ);
    return withArrival(value.apply(new Expr.Ref(0, Type.INT8)), time);
  }

  private Expr compared(String operator, Expr ofRow, Expr position) {
    return valueIsLow ? call(operator, position, ofRow) : call(operator, ofRow, position);
  }

  private Expr passes(Expr column, Expr position) {
    return compared(strict ? ">" : ">=", value.apply(column), position);
  }

  private static Expr withArrival(Expr expr, Expr time) {
    return expr instanceof Expr.Call call && call.function().equals("arrival_time")
        ? time
        : expr.mapOperands(operand -> withArrival(operand, time));
  }

  /**
   * Below the floor if it lets the last expired row pass, but not the first row of all. Otherwise
   * 0: rows between those two may pass, so it excuses no other bound.
   */
  Expr start(Expr position, long floor) {
    Expr first = Expr.Literal.of(0, Type.INT8);
    Expr lastExpired = Expr.Literal.of(floor - 1, Type.INT8);
    Expr firstKept = Expr.Literal.of(floor, Type.INT8);
    // A number in a restore's gap has no time, and the next one's is no earlier.
    Expr missesRows = call("coalesce", passes(lastExpired, position), passes(firstKept, position));
    return new Expr.Case(
        List.of(passes(first, position), missesRows),
        List.of(first, lastExpired),
        first,
        Type.INT8);
  }
}

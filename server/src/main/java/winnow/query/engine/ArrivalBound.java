package winnow.query.engine;

import static winnow.query.engine.LowerBounds.call;

import java.util.List;
import java.util.Set;
import java.util.function.BinaryOperator;
import winnow.base.row.Type;
import winnow.query.plan.Expr;

/**
 * A comparison of a position with a value that is computed from one column. It bounds {@code _seq}
 * if that is the column, and the value comes from its {@code arrival_time}. That has no inverse, so
 * the comparison is tried on both ends of the expired rows.
 *
 * @param passes gives the comparison, for a value of the column and a position
 */
record ArrivalBound(BinaryOperator<Expr> passes, boolean readsArrival) {
  /** The same for the column from which this expression computes the present one. */
  ArrivalBound through(Expr value) {
    return new ArrivalBound(
        (column, position) -> passes.apply(value.substitute(_ -> column), position),
        readsArrival || Plans.calls(value, Set.of("arrival_time")));
  }

  /** The comparison, for a row that arrived at this time. */
  Expr at(long micros, Expr position) {
    Expr time = Expr.Literal.of(micros, Type.TIMESTAMPTZ);
    return withArrival(passes.apply(new Expr.Ref(0, Type.INT8), position), time);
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
    Expr missesRows =
        call("coalesce", passes.apply(lastExpired, position), passes.apply(firstKept, position));
    return new Expr.Case(
        List.of(passes.apply(first, position), missesRows),
        List.of(first, lastExpired),
        first,
        Type.INT8);
  }
}

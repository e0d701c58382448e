package winnow.query.engine;

import static winnow.query.engine.ColumnOrigins.readsRowNumber;
import static winnow.query.engine.LowerBounds.OPEN;
import static winnow.query.engine.LowerBounds.call;

import java.util.List;
import winnow.base.row.Kind;
import winnow.query.engine.LowerBounds.Bound;
import winnow.query.engine.LowerBounds.Start;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Finds where the rows of an anti join begin. {@code NOT EXISTS (SELECT FROM marks WHERE t._seq <
 * pos)} starts at the last of the marks.
 */
final class UnmatchedRows {
  private UnmatchedRows() {}

  /** Several terms cut holes, such as a report's that leaves some ranges out. */
  static Start start(Plan.Join join) {
    return join.residual().conjuncts().size() == 1 ? LowerBounds.of(join.residual(), false) : OPEN;
  }

  /**
   * One of its bounds, from the last position that each of the join's keys has. A time that a key
   * picks is taken for that of an event, such as a trade's confirmation.
   *
   * @param value reads the left side
   * @param position reads the right side
   */
  static Start afterLast(Plan.Join join, Bound bound, Expr value, Expr position) {
    ArrivalBound test = bound.byArrival();
    Kind kind = position.type().kind();
    if (!readsRowNumber(join.left(), value)
        || (test != null && !join.keys().isEmpty())
        || !(kind.isNumber() || kind.isTime() || kind == Kind.INTERVAL)) {
      return OPEN;
    }
    List<Expr> keys = join.keys().stream().map(Plan.JoinKey::right).toList();
    String pick = test != null && test.valueIsLow() ? "min" : "max";
    Plan groups =
        new Plan.Aggregate(
            join.right(), keys, List.of(Typing.aggregate(pick, position)), Plan.Phase.COMPLETE);
    Expr last = Expr.refs(groups.types()).getLast();
    // A bare total would pass for a scalar subquery, which a role's conditions cannot have entered.
    return bound.of(value, last, new Plan.Filter(groups, call("is not null", last)));
  }
}

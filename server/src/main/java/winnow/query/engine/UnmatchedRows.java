package winnow.query.engine;

import static winnow.query.engine.ColumnOrigins.readsRowNumber;
import static winnow.query.engine.LowerBounds.OPEN;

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

  /**
   * Several terms cut holes, such as a report's that leaves some ranges out. A mark that a key
   * picks may cover just one row, such as a trade's booking, so an old one shows no lag.
   */
  static Start start(Plan.Join join) {
    return join.keys().isEmpty() && join.residual().conjuncts().size() == 1
        ? LowerBounds.of(join.residual(), false)
        : OPEN;
  }

  /**
   * One of its bounds, from the last position. Without keys, no condition enters the right side
   * from outside, so its total tells a role no more than a scalar subquery would.
   *
   * @param value reads the left side
   * @param position reads the right side
   */
  static Start afterLast(Plan.Join join, Bound bound, Expr value, Expr position) {
    ArrivalBound test = bound.byArrival();
    Kind kind = position.type().kind();
    if (!readsRowNumber(join.left(), value)
        || !(kind.isNumber() || kind.isTime() || kind == Kind.INTERVAL)) {
      return OPEN;
    }
    String pick = test != null && test.valueIsLow() ? "min" : "max";
    Plan last =
        new Plan.Aggregate(
            join.right(),
            List.of(),
            List.of(Typing.aggregate(pick, position)),
            Plan.Phase.COMPLETE);
    return bound.of(value, Expr.refs(last.types()).getFirst(), last);
  }
}

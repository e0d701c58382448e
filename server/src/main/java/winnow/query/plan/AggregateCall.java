package winnow.query.plan;

import java.util.List;
import java.util.function.UnaryOperator;
import winnow.base.row.Type;

/**
 * One aggregate function's use, made by {@code exec.Typing}. Every one can be computed in parts.
 *
 * @param filter TRUE when there is no FILTER clause
 * @param order the ORDER BY inside the call, or WITHIN GROUP
 * @param state the columns of its partial state
 */
public record AggregateCall(
    String function,
    List<Expr> arguments,
    boolean distinct,
    Expr filter,
    List<SortKey> order,
    Type type,
    List<Type> state) {
  public AggregateCall mapExprs(UnaryOperator<Expr> change) {
    return new AggregateCall(
        function,
        Expr.map(arguments, change),
        distinct,
        change.apply(filter),
        SortKey.map(order, change),
        type,
        state);
  }

  public AggregateCall withoutFilter() {
    return new AggregateCall(function, arguments, distinct, Expr.Literal.TRUE, order, type, state);
  }

  /** The same, over only those of its rows that also pass this condition. */
  public AggregateCall onlyFor(Expr condition) {
    Expr both = filter.equals(Expr.Literal.TRUE) ? condition : Expr.onlyIf(condition, filter);
    return new AggregateCall(function, arguments, distinct, both, order, type, state);
  }

  /**
   * One of its expressions as NULL in the rows that its FILTER rejects, where it must raise no
   * error.
   */
  public Expr guarded(Expr expr) {
    return expr.equals(filter) ? expr : Expr.onlyIf(filter, expr);
  }
}

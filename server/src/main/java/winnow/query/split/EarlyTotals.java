package winnow.query.split;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.rewrite.Joins;

/**
 * Adds up the many rows of an outer join's far side before the join, as for each customer's orders.
 * The side that is kept cannot be broadcast, so every one of those rows would be moved otherwise.
 */
final class EarlyTotals {
  private static final int LEAST_ROWS_PER_KEY = 16;
  private static final Set<String> FUNCTIONS = Set.of("count", "sum", "min", "max");

  private EarlyTotals() {}

  /** The same rows as the aggregate's; null if it is no such report. */
  static @Nullable Plan of(QueryAttempt query, Plan.Aggregate aggregate) {
    if (aggregate.input() instanceof Plan.Project(Plan.Join below, List<Expr> outputs)
        && outputs.stream().allMatch(Expr.Ref.class::isInstance)) {
      return of(
          query, (Plan.Aggregate) aggregate.map(_ -> below, expr -> expr.substitute(outputs::get)));
    }
    if (!(aggregate.input() instanceof Plan.Join join)) {
      return null;
    }
    if (join.kind() == Plan.JoinKind.RIGHT) {
      return of(query, aggregate.as(aggregate.phase(), Joins.swapSides(join)));
    }
    return suits(aggregate, join) && repays(query, join) ? rewrite(aggregate, join) : null;
  }

  private static boolean suits(Plan.Aggregate aggregate, Plan.Join join) {
    int width = join.left().types().size();
    return aggregate.phase() == Plan.Phase.COMPLETE
        && join.kind() == Plan.JoinKind.LEFT
        && !join.keys().isEmpty()
        && join.residual().equals(Expr.Literal.TRUE)
        && join.exprs().stream().noneMatch(Typing::isVolatile)
        && aggregate.keys().stream().allMatch(key -> key.columns().length() <= width)
        && aggregate.calls().stream().allMatch(call -> takesRightColumn(call, width));
  }

  /** A bare column cannot fail for a row that matches nothing, and is NULL where there is none. */
  private static boolean takesRightColumn(AggregateCall call, int leftWidth) {
    Kind result = call.type().kind();
    return FUNCTIONS.contains(call.function())
        && (!call.function().equals("sum") || result.isInteger() || result == Kind.NUMERIC)
        && !call.distinct()
        && call.filter().equals(Expr.Literal.TRUE)
        && call.arguments().stream()
            .allMatch(value -> value instanceof Expr.Ref column && column.index() >= leftWidth);
  }

  private static boolean repays(QueryAttempt query, Plan.Join join) {
    SmallSideChoice choice = new SmallSideChoice(query);
    double rows = choice.guess(join.right()).rows();
    return rows > (double) query.shared().shuffling().minRows()
        && rows >= LEAST_ROWS_PER_KEY * choice.guess(join.left()).unfiltered()
        && SmallSide.isUnique(join.left(), join.keys().stream().map(Plan.JoinKey::left).toList())
        && !SmallSide.isUnique(
            join.right(), join.keys().stream().map(Plan.JoinKey::right).toList());
  }

  private static Plan rewrite(Plan.Aggregate aggregate, Plan.Join join) {
    int width = join.left().types().size();
    List<Expr> right = Expr.refs(join.right().types());
    List<AggregateCall> parts =
        aggregate.calls().stream()
            .map(
                call -> call.mapExprs(expr -> expr.substitute(column -> right.get(column - width))))
            .toList();
    // The right side runs first to show its size, which for the groups might be a shuffle in vain.
    Plan joined = Joins.swapSides(Joins.withGroupedRight(join, join.right(), parts));
    List<Expr> columns = Expr.refs(joined.types());
    List<AggregateCall> totals = new ArrayList<>();
    List<Expr> outputs = new ArrayList<>(Expr.refs(Expr.types(aggregate.keys())));
    for (AggregateCall call : parts) {
      Expr part = columns.get(width + join.keys().size() + totals.size());
      boolean counts = call.function().equals("count");
      AggregateCall total =
          Typing.aggregate(
              counts ? "sum" : call.function(),
              call.arguments().isEmpty() ? orElse(part, 1) : part);
      totals.add(total);
      Expr result = new Expr.Ref(outputs.size(), total.type());
      result = total.type().equals(call.type()) ? result : Typing.cast(result, call.type());
      outputs.add(counts ? orElse(result, 0) : result);
    }
    return new Plan.Project(
        new Plan.Aggregate(joined, aggregate.keys(), List.copyOf(totals), Plan.Phase.COMPLETE),
        List.copyOf(outputs));
  }

  private static Expr orElse(Expr count, long ifNull) {
    return Typing.call("coalesce", List.of(count, Expr.Literal.of(ifNull, Type.INT8)));
  }
}

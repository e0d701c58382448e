package winnow.query.rewrite;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.WindowCall;

/**
 * Window aggregates over whole partitions, such as {@code sum(x) OVER (PARTITION BY k)}, as a join
 * of the rows with their groups. If the groups are few, no row has to be moved or sorted.
 */
public final class WindowTotals {
  private WindowTotals() {}

  /**
   * The partial states of a window's groups, over these rows; null if it needs more than groups.
   */
  public static Plan.@Nullable Aggregate groups(Plan.Window window, Plan rows) {
    if (!window.order().isEmpty() || !window.calls().stream().allMatch(WindowTotals::isTotal)) {
      return null;
    }
    List<AggregateCall> calls = window.calls().stream().map(Typing::aggregateOf).toList();
    return new Plan.Aggregate(rows, window.partition(), calls, Plan.Phase.PARTIAL);
  }

  private static boolean isTotal(WindowCall call) {
    return Typing.isAggregate(call.function()) && call.frame().equals(WindowCall.Frame.DEFAULT);
  }

  /** The window's rows, given the states of its groups. */
  public static Plan joined(Plan rows, Plan.Aggregate partial, Plan states) {
    Plan totals = partial.as(Plan.Phase.FINAL, states);
    List<Expr> own = Expr.refs(totals.types());
    List<Plan.JoinKey> keys =
        IntStream.range(0, partial.keys().size())
            .mapToObj(i -> Typing.joinKey(partial.keys().get(i), own.get(i), true))
            .toList();
    Plan join = new Plan.Join(Plan.JoinKind.INNER, rows, totals, keys, Expr.Literal.TRUE);
    List<Expr> outputs = new ArrayList<>(Expr.refs(join.types()));
    outputs.subList(rows.types().size(), rows.types().size() + keys.size()).clear();
    return new Plan.Project(join, List.copyOf(outputs));
  }
}

package winnow.query.position;

import static winnow.query.rewrite.ColumnOrigins.beneath;
import static winnow.query.rewrite.ColumnOrigins.isColumn;

import java.util.List;
import java.util.Set;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Recognizes a position that a statement computes from the numbers of all of a table's rows, such
 * as {@code max(_seq) - 10}. It cannot be from before a replacement or a restore. A filter, or a
 * choice such as {@code least}, could bring in what a job has kept.
 */
record PresentPositions(long table) {
  private static final Set<String> SHIFTS = Set.of("+", "-", "arrival_time", "date_trunc");
  private static final Set<String> PICKS = Set.of("min", "max", Aggregates.ONLY_VALUE);

  /** Takes an expression over a plan's columns. */
  boolean include(Plan plan, Expr position) {
    return switch (position) {
      case Expr.Ref column -> includeColumn(plan, column);
      case Expr.Cast cast -> include(plan, cast.operand());
      case Expr.Call call when call.function().equals("single_row") ->
          include(plan, call.arguments().getLast());
      case Expr.Call call when SHIFTS.contains(call.function()) -> {
        List<Expr> varying =
            call.arguments().stream().filter(each -> !each.columns().isEmpty()).toList();
        yield varying.size() == 1 && include(plan, varying.getFirst());
      }
      default -> false;
    };
  }

  private boolean includeColumn(Plan plan, Expr.Ref column) {
    return switch (plan) {
      case Plan.Scan scan ->
          scan.table().id() == table
              && scan.filter().equals(Expr.Literal.TRUE)
              && isColumn(column, scan, Plan.Scan.SEQ);
      case Plan.Aggregate total when total.keys().isEmpty() -> {
        AggregateCall call = total.calls().get(column.index());
        yield PICKS.contains(call.function())
            && call.filter().equals(Expr.Literal.TRUE)
            && include(total.input(), call.arguments().getFirst());
      }
      case Plan.Project _, Plan.Sort _, Plan.Limit _, Plan.Shared _ -> {
        Expr below = beneath(plan, 0, column);
        yield below != null && include(plan.children().getFirst(), below);
      }
      default -> false;
    };
  }
}

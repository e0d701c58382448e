package winnow.query.position;

import static winnow.query.rewrite.ColumnOrigins.beneath;
import static winnow.query.rewrite.ColumnOrigins.isColumn;

import java.util.List;
import java.util.Set;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Recognizes a position that a statement counts from the end of a whole table, such as {@code
 * max(_seq) - 10}, or that is just the table's start. It cannot be from before a replacement or a
 * restore. A filter, a choice such as {@code least}, or a distance from the start could bring in
 * what a job has kept.
 */
record PresentPositions(long table) {
  private static final Set<String> KEEPING = Set.of("single_row", "arrival_time");
  private static final Set<String> SHIFTS = Set.of("+", "-", "date_trunc");

  /** Which of the table's numbers, or their times, a column has. */
  private enum Part {
    ALL,
    ALL_SHIFTED,
    FIRST,
    FROM_THE_END,
    OTHER
  }

  /** Takes an expression over a plan's columns. */
  boolean include(Plan plan, Expr position) {
    Part part = partOf(plan, position);
    return part == Part.FIRST || part == Part.FROM_THE_END;
  }

  private Part partOf(Plan plan, Expr position) {
    return switch (position) {
      case Expr.Ref column -> partOfColumn(plan, column);
      case Expr.Cast cast -> partOf(plan, cast.operand());
      case Expr.Call call when KEEPING.contains(call.function()) ->
          partOf(plan, call.arguments().getLast());
      case Expr.Call call when SHIFTS.contains(call.function()) -> {
        List<Expr> varying =
            call.arguments().stream().filter(each -> !each.columns().isEmpty()).toList();
        // Subtracting the numbers would turn the table's start into its end.
        boolean turns =
            call.function().equals("-") && !call.arguments().getLast().columns().isEmpty();
        yield switch (varying.size() == 1 && !turns
            ? partOf(plan, varying.getFirst())
            : Part.OTHER) {
          case ALL, ALL_SHIFTED -> Part.ALL_SHIFTED;
          case FROM_THE_END -> Part.FROM_THE_END;
          case FIRST, OTHER -> Part.OTHER;
        };
      }
      default -> Part.OTHER;
    };
  }

  private Part partOfColumn(Plan plan, Expr.Ref column) {
    return switch (plan) {
      case Plan.Scan scan
          when scan.table().id() == table
              && scan.filter().equals(Expr.Literal.TRUE)
              && isColumn(column, scan, Plan.Scan.SEQ) ->
          Part.ALL;
      case Plan.Aggregate total when total.keys().isEmpty() ->
          picked(total.input(), total.calls().get(column.index()));
      case Plan.Limit limit -> {
        Part part = partOf(limit.input(), column);
        yield switch (part) {
          case ALL -> kept(limit, limit.input());
          case ALL_SHIFTED -> Part.OTHER;
          default -> part;
        };
      }
      case Plan.Project _, Plan.Sort _, Plan.Shared _ -> {
        Expr below = beneath(plan, 0, column);
        yield below == null ? Part.OTHER : partOf(plan.children().getFirst(), below);
      }
      default -> Part.OTHER;
    };
  }

  private Part picked(Plan rows, AggregateCall call) {
    if (call.arguments().isEmpty() || !call.filter().equals(Expr.Literal.TRUE)) {
      return Part.OTHER;
    }
    Part part = partOf(rows, call.arguments().getFirst());
    return switch (call.function()) {
      case "min" ->
          switch (part) {
            case ALL -> Part.FIRST;
            case ALL_SHIFTED -> Part.OTHER;
            default -> part;
          };
      case "max" -> part == Part.ALL || part == Part.ALL_SHIFTED ? Part.FROM_THE_END : part;
      case Aggregates.ONLY_VALUE -> part;
      default -> Part.OTHER;
    };
  }

  /** What a limit keeps of all rows, which depends on their order. */
  private Part kept(Plan.Limit limit, Plan rows) {
    if (rows instanceof Plan.Project project) {
      return kept(limit, project.input());
    }
    if (!(rows instanceof Plan.Sort(Plan input, List<SortKey> keys))
        || partOf(input, keys.getFirst().value()) != Part.ALL) {
      return Part.OTHER;
    } else if (keys.getFirst().descending()) {
      return Part.FROM_THE_END;
    }
    return limit.offset() == null && Position.number(1).equals(limit.count())
        ? Part.FIRST
        : Part.OTHER;
  }
}

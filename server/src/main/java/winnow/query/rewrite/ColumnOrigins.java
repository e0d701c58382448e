package winnow.query.rewrite;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Traces an operator's columns to those of its inputs. */
public final class ColumnOrigins {
  private ColumnOrigins() {}

  /** An expression over an operator's columns as one over an input's, or null if it is none. */
  public static @Nullable Expr beneath(Plan plan, int side, Expr expr) {
    int end = expr.columns().length();
    if (end == 0) {
      return expr;
    }
    List<Type> input = plan.children().get(side).types();
    return switch (plan) {
      case Plan.Project project -> project.beneath(expr);
      case Plan.Aggregate groups ->
          end <= groups.keys().size()
              ? new Plan.Project(groups.input(), groups.keys()).beneath(expr)
              : null;
      case Plan.Join join when side == 1 -> {
        int first = join.left().types().size();
        yield expr.columns().nextSetBit(0) >= first
            ? expr.substitute(at -> new Expr.Ref(at - first, input.get(at - first)))
            : null;
      }
      default -> end <= input.size() ? expr : null;
    };
  }

  /** Without the casts to numbers around it. */
  public static Expr uncast(Expr expr) {
    return expr instanceof Expr.Cast cast && cast.type().kind().isNumber()
        ? uncast(cast.operand())
        : expr;
  }

  /** Whether a plan reads one table, all of whose key columns are among some of its expressions. */
  public static boolean holdWholeKey(Plan plan, List<Expr> exprs) {
    return plan instanceof Plan.Project project
        ? holdWholeKey(project.input(), project.beneath(exprs))
        : plan instanceof Plan.Scan scan
            && scan.key().stream()
                .allMatch(column -> exprs.stream().anyMatch(expr -> isColumn(expr, scan, column)));
  }

  public static boolean isColumn(Expr expr, Plan.Scan scan, int column) {
    return uncast(expr) instanceof Expr.Ref ref && scan.columns().get(ref.index()) == column;
  }
}

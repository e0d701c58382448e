package winnow.query.sql.rel;

import java.util.List;
import winnow.query.exec.Typing;
import winnow.query.exec.aggregate.AnyOrder;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.plan.SortKey;

/** What is certain about a tree's rows. When in doubt, each answer is the cautious one. */
public final class Facts {
  private Facts() {}

  /** Whether computing it twice gives the same rows, whatever order its inputs arrive in. */
  public static boolean isRepeatable(Rel rel) {
    return switch (rel) {
      case Rel.Shared _ -> true;
      case Rel.Limit _, Rel.Window _, Rel.Recursion _ -> false;
      case Rel.Aggregate aggregate
          when !AnyOrder.givesSameRows(
              aggregate.keys().stream().map(Rel.Def::value).toList(),
              aggregate.calls().stream().map(Rel.Def::value).toList()) ->
          false;
      default ->
          rel.exprs().stream().noneMatch(Typing::isVolatile)
              && rel.inputs().stream().allMatch(Facts::isRepeatable);
    };
  }

  /** Whether it draws random values. */
  public static boolean isVolatile(Rel rel) {
    return rel.exprs().stream().anyMatch(Typing::isVolatile)
        || rel.inputs().stream().anyMatch(Facts::isVolatile);
  }

  public static boolean isNeverNull(Expr expr, Rel rel) {
    return switch (expr) {
      case Expr.Literal literal -> !literal.isNull();
      case Expr.Cast cast -> isNeverNull(cast.operand(), rel);
      case Expr.Ref ref -> isNeverNull(ref, rel);
      default -> false;
    };
  }

  private static boolean isNeverNull(Expr.Ref variable, Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> {
        int at = scan.variables().indexOf(variable);
        int column = at < 0 ? 0 : scan.columns().get(at);
        yield at >= 0
            && ((column < 0 && column != Plan.Scan.REPLACED_VERSION)
                || scan.table().key().contains(column)
                || scan.table().fields().get(column).notNull());
      }
      case Rel.Extend extend ->
          isNeverNull(Exprs.replace(variable, Exprs.values(extend.defs())), extend.input());
      case Rel.Aggregate aggregate ->
          aggregate.keys().stream()
              .anyMatch(
                  key ->
                      key.variable().equals(variable)
                          && isNeverNull(key.value(), aggregate.input()));
      case Rel.Join join ->
          (join.kind() != JoinKind.FULL && isNeverNull(variable, join.left()))
              || (join.kind() == JoinKind.INNER && isNeverNull(variable, join.right()));
      case Rel.Filter _, Rel.Sort _, Rel.Limit _, Rel.Window _, Rel.Fence _ ->
          isNeverNull(variable, rel.inputs().getFirst());
      case Rel.Expand expand ->
          variable.equals(expand.value())
              ? !expand.function().equals("unnest")
              : isNeverNull(variable, expand.input());
      case Rel.Source _, Rel.Union _, Rel.Shared _, Rel.Recursion _ -> false;
    };
  }

  /** Whether it joins a table that never has rows, as some of pg_catalog's. */
  public static boolean isEmpty(Rel rel) {
    return switch (rel) {
      case Rel.Source source ->
          source.plan() instanceof Plan.Values values && values.rows().isEmpty();
      case Rel.Filter filter -> isEmpty(filter.input());
      case Rel.Join join ->
          (join.kind() != JoinKind.FULL && isEmpty(join.left()))
              || (join.kind() == JoinKind.INNER && isEmpty(join.right()));
      default -> false;
    };
  }

  /** The order that its rows come in; empty if none. */
  public static List<SortKey> order(Rel rel) {
    return switch (rel) {
      case Rel.Sort sort -> sort.keys();
      case Rel.Filter _, Rel.Extend _, Rel.Limit _, Rel.Fence _ -> order(rel.inputs().getFirst());
      // What is computed for each outer row is sorted or regrouped, which keeps no order of ties.
      case Rel.Expand expand when expand.input().equals(Rel.unit()) && !expand.free().isEmpty() ->
          List.of(new SortKey(expand.number(), false, false));
      case Rel.Join join when join.kind() == JoinKind.INNER && hasAtMostOneRow(join.left()) ->
          order(join.right());
      default -> List.of();
    };
  }

  private static boolean hasAtMostOneRow(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate aggregate -> aggregate.keys().isEmpty();
      case Rel.Filter _, Rel.Extend _ -> hasAtMostOneRow(rel.inputs().getFirst());
      case Rel.Join join ->
          join.kind() == JoinKind.INNER
              && hasAtMostOneRow(join.left())
              && hasAtMostOneRow(join.right());
      default -> rel.equals(Rel.unit());
    };
  }

  /** The tables whose variables it still yields. */
  public static List<Rel.Scan> scans(Rel rel) {
    return switch (rel) {
      case Rel.Scan scan -> List.of(scan);
      case Rel.Filter filter -> scans(filter.input());
      case Rel.Join join ->
          join.kind().yieldsRight()
              ? Rel.concat(scans(join.left()), scans(join.right()))
              : scans(join.left());
      default -> List.of();
    };
  }
}

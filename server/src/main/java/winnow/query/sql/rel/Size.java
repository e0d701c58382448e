package winnow.query.sql.rel;

import java.util.List;
import java.util.function.ToLongFunction;
import winnow.base.row.Table;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan;
import winnow.query.plan.Selectivity;
import winnow.query.sql.rel.Rel.Def;

/**
 * A guess at a tree's rows, from the tables' sizes and the shape of the conditions.
 *
 * @param unfiltered how many it would have without its filters
 * @param key variables that tell its rows apart; empty if none are known
 */
record Size(double rows, double unfiltered, List<Ref> key) {
  private static final double COMPUTED_ROWS = 500;
  private static final double SUBQUERY_PASSES = 0.3;

  Size {
    rows = Math.clamp(rows, 1, Float.MAX_VALUE);
    unfiltered = Math.clamp(unfiltered, rows, Float.MAX_VALUE);
  }

  static Size of(Rel rel, ToLongFunction<Table> tableRows) {
    List<Size> inputs = rel.inputs().stream().map(input -> of(input, tableRows)).toList();
    return switch (rel) {
      case Rel.Scan scan -> whole((double) tableRows.applyAsLong(scan.table()), scan.key());
      case Rel.Source source ->
          whole(
              source.plan() instanceof Plan.Values values ? values.rows().size() : COMPUTED_ROWS,
              List.of());
      case Rel.Expand _ -> whole(Math.max(COMPUTED_ROWS, inputs.getFirst().rows), List.of());
      case Rel.Filter filter -> inputs.getFirst().filtered(filter);
      case Rel.Aggregate aggregate -> inputs.getFirst().grouped(Def.variables(aggregate.keys()));
      case Rel.Limit limit when Exprs.count(limit.count()) >= 0 ->
          inputs.getFirst().atMost((double) Exprs.count(limit.count()));
      case Rel.Extend _, Rel.Window _, Rel.Sort _, Rel.Fence _ -> inputs.getFirst();
      case Rel.Join join -> inputs.getFirst().joined(join.kind(), inputs.getLast());
      default ->
          new Size(
              inputs.stream().mapToDouble(Size::rows).sum(),
              inputs.stream().mapToDouble(Size::unfiltered).sum(),
              List.of());
    };
  }

  private static Size whole(double rows, List<Ref> key) {
    return new Size(rows, rows, key);
  }

  private Size atMost(double most) {
    return new Size(Math.min(rows, most), unfiltered, key);
  }

  private Size filtered(Rel.Filter filter) {
    boolean pinned =
        !key.isEmpty()
            && key.stream()
                .allMatch(
                    column ->
                        filter.condition().conjuncts().stream()
                            .anyMatch(term -> Conditions.pins(term, column)));
    return atMost(pinned ? 1 : rows * Selectivity.of(filter.condition()));
  }

  private Size grouped(List<Ref> keys) {
    return whole(keys.isEmpty() ? 1 : unfiltered * Selectivity.GROUPS_PER_ROW, keys).atMost(rows);
  }

  /** Most joins find at most one partner in the smaller table for each row of the larger. */
  private Size joined(Plan.JoinKind kind, Size right) {
    double most = Math.max(unfiltered, right.unfiltered);
    double pairs = most * (rows / unfiltered) * (right.rows / right.unfiltered);
    return switch (kind) {
      case SEMI, ANTI -> atMost(rows * SUBQUERY_PASSES);
      case INNER -> new Size(pairs, most, List.of());
      case LEFT -> new Size(Math.max(pairs, rows), most, List.of());
      case RIGHT, FULL -> new Size(Math.max(rows, right.rows), most, List.of());
    };
  }
}

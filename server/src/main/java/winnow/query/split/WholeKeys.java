package winnow.query.split;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RemoteRows;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;
import winnow.query.rewrite.KeySearch;
import winnow.query.rewrite.Plans;
import winnow.rows.segment.Condition;

/**
 * Finds the partners of a join's small side through the key index, where the join is on several
 * columns of a table's key. A list of values for each column would ask for all their combinations.
 *
 * @param known the small side's values, one for each of the join's keys
 */
record WholeKeys(QueryAttempt query, Plan side, List<Batch> rows, List<Expr> known) {
  /** So few look-ups are cheap beside a scan of any table. */
  private static final int FEW = 1024;

  /**
   * The other side with only those rows of its table, or null if it has to be scanned.
   *
   * @param tested what each known value must equal
   */
  @Nullable Plan lookUp(Plan plan, List<Expr> tested) {
    if (plan instanceof Plan.Scan scan) {
      return lookUp(scan, tested);
    }
    List<Expr> below =
        plan instanceof Plan.Project project
            ? project.beneath(tested)
            : plan instanceof Plan.Filter ? tested : List.of();
    Plan found = below.size() == tested.size() ? lookUp(plan.children().getFirst(), below) : null;
    return found == null ? null : plan.mapChildren(_ -> found);
  }

  private @Nullable Plan lookUp(Plan.Scan scan, List<Expr> tested) {
    Map<Integer, Expr> byColumn = new LinkedHashMap<>();
    for (int i = 0; i < tested.size(); i++) {
      Plan.Scan probe =
          new Plan.Scan(
              scan.table(), scan.mode(), scan.columns(), new Expr.In(tested.get(i), List.of()));
      for (Condition condition : Pushdown.of(probe).conditions()) {
        byColumn.put(condition.column(), known.get(i));
      }
    }
    byColumn.keySet().retainAll(scan.key());
    double most =
        Math.max(
            FEW, Plans.tableRows(scan.table().id(), query.state()) / SmallSide.ROWS_PER_LOOKUP);
    if (byColumn.size() < 2
        || KeySearch.keysOf(scan) != null
        || (double) rows.stream().mapToLong(Batch::rows).sum() > most) {
      return null;
    }
    Batch tuples = distinct(List.copyOf(byColumn.values()));
    Map<Integer, Column> together = new HashMap<>();
    for (int column : byColumn.keySet()) {
      Type type = scan.table().fields().get(column).type();
      Column values = tuples.column(together.size());
      together.put(column, type.kind() == Kind.NUMERIC ? Decimals.stored(values, type) : values);
    }
    BytesColumn keys = KeySearch.keysOf(scan, Pushdown.of(scan), together);
    if (keys == null || keys.size() == 0 || keys.size() > most) {
      return null;
    }
    long table = scan.table().id();
    ReadPlan plan = query.plan(table, query.winners(scan, keys));
    return query.input(
        scan.types(), new RemoteRows(query, query.fragment(scan.afterLookUp(), List.of()), plan));
  }

  private Batch distinct(List<Expr> values) {
    Expr whole = Expr.and(Expr.map(values, value -> Typing.call("is not null", List.of(value))));
    Plan plan =
        new Plan.Aggregate(
            new Plan.Filter(new Plan.Input(0, side.types()), whole),
            values,
            List.of(),
            Plan.Phase.COMPLETE);
    return VectorAppender.concat(
        Streams.all(query.execution().run(plan, _ -> Batches.of(rows))), plan.types());
  }
}

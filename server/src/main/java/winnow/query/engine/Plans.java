package winnow.query.engine;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Questions about whole plans. */
final class Plans {
  private static final double SELECTIVITY = 0.1;
  private static final double SMALL_ROWS = 100;

  private Plans() {}

  /** Whether it only filters and computes from the stored columns of one table. */
  static boolean isPlainScan(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? !ExcludedRows.isNeededFor(scan)
        : (plan instanceof Plan.Project || plan instanceof Plan.Filter)
            && isPlainScan(plan.children().getFirst());
  }

  static boolean hasScan(Plan plan) {
    return has(plan, Plan.Scan.class::isInstance);
  }

  static boolean has(Plan plan, Predicate<Plan> operator) {
    return operator.test(plan) || plan.children().stream().anyMatch(child -> has(child, operator));
  }

  static Set<Long> tables(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? Set.of(scan.table().id())
        : plan.children().stream()
            .flatMap(child -> tables(child).stream())
            .collect(Collectors.toUnmodifiableSet());
  }

  static boolean calls(Plan plan, String function) {
    return anyExpr(plan, expr -> calls(expr, function));
  }

  /** Tests the whole expressions of all operators. */
  static boolean anyExpr(Plan plan, Predicate<Expr> test) {
    return has(plan, operator -> operator.exprs().stream().anyMatch(test));
  }

  /** The rows that pass a condition, which goes into the scan if there is one right below. */
  static Plan filtered(Plan plan, Expr condition, Execution execution) {
    return switch (plan) {
      case Plan.Project project
          when project.outputs().stream().allMatch(Expr.Ref.class::isInstance) ->
          project.mapChildren(
              input -> filtered(input, condition.substitute(project.outputs()::get), execution));
      case Plan.Scan scan ->
          new Plan.Scan(
              scan.table(),
              scan.mode(),
              scan.columns(),
              Expr.and(List.of(scan.filter(), execution.foldIfSafe(condition))));
      default -> new Plan.Filter(plan, condition);
    };
  }

  /** Whether it is sure that no two rows have the same values of these expressions. */
  static boolean isUnique(Plan plan, List<Expr> values) {
    List<Expr> columns = Expr.refs(plan.types());
    return switch (plan) {
      case Plan.Scan scan ->
          scan.mode() == Plan.Mode.WINNERS
              && scan.table().key().stream()
                  .map(scan.columns()::indexOf)
                  .allMatch(at -> at >= 0 && values.contains(columns.get(at)));
      case Plan.Aggregate aggregate ->
          values.containsAll(columns.subList(0, aggregate.keys().size()));
      case Plan.Project project -> isUnique(project.input(), project.beneath(values));
      case Plan.Filter filter -> isUnique(filter.input(), values);
      default -> false;
    };
  }

  /** A guess, good enough to tell a large side of a join from a small one. */
  static double estimateRows(Plan plan, LedgerState state) {
    double[] inputs =
        plan.children().stream().mapToDouble(child -> estimateRows(child, state)).toArray();
    return switch (plan) {
      case Plan.Scan scan -> {
        if (KeySearch.keysOf(scan) != null) {
          yield 1;
        }
        double share = scan.mode() == Plan.Mode.EXCLUDED ? SELECTIVITY * SELECTIVITY : 1;
        yield tableRows(scan.table().id(), state) * share * selectivity(scan.filter());
      }
      case Plan.Filter filter -> inputs[0] * selectivity(filter.condition());
      case Plan.Aggregate aggregate -> aggregate.keys().isEmpty() ? 1 : inputs[0] * SELECTIVITY;
      case Plan.Limit(_, Expr.Literal(Datum.Word(long count), _), _) ->
          Math.min(inputs[0], (double) count);
      case Plan.Join join -> join.kind().yieldsRight() ? Math.max(inputs[0], inputs[1]) : inputs[0];
      default -> inputs.length == 0 ? SMALL_ROWS : Arrays.stream(inputs).sum();
    };
  }

  private static double selectivity(Expr condition) {
    return Math.pow(SELECTIVITY, condition.columns().cardinality());
  }

  static double tableRows(long table, LedgerState state) {
    return state.extents().sumsOf(table).rows()
        + state.extents().unfrozen().values().stream()
            .filter(extent -> extent.table() == table)
            .mapToDouble(Extent::rows)
            .sum();
  }

  private static boolean calls(Expr expr, String function) {
    return (expr instanceof Expr.Call call && call.function().equals(function))
        || expr.operands().stream().anyMatch(operand -> calls(operand, function));
  }
}

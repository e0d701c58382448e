package winnow.query.engine;

import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Questions about whole plans. */
final class Plans {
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

  static Stream<Plan.Scan> scans(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? Stream.of(scan)
        : plan.children().stream().flatMap(Plans::scans);
  }

  static Set<Long> tables(Plan plan) {
    return scans(plan).map(scan -> scan.table().id()).collect(Collectors.toUnmodifiableSet());
  }

  static boolean calls(Plan plan, String function) {
    return calls(plan, Set.of(function));
  }

  static boolean calls(Plan plan, Set<String> functions) {
    return anyExpr(plan, expr -> calls(expr, functions));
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

  static double tableRows(Plan.Scan scan, LedgerState state) {
    long table = scan.table().id();
    long expired = state.catalog().floorOf(table).expired().rows();
    return tableRows(table, state) + (double) (scan.mode() == Plan.Mode.KEYS ? expired : 0);
  }

  static double tableRows(long table, LedgerState state) {
    return (double)
            (state.extents().everOf(table).rows() - state.catalog().floorOf(table).expired().rows())
        + state.extents().unfrozen().values().stream()
            .filter(extent -> extent.table() == table)
            .mapToDouble(Extent::rows)
            .sum();
  }

  static boolean calls(Expr expr, Set<String> functions) {
    return (expr instanceof Expr.Call call && functions.contains(call.function()))
        || expr.operands().stream().anyMatch(operand -> calls(operand, functions));
  }
}

package winnow.query.rewrite;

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
public final class Plans {
  private Plans() {}

  /** Whether it only filters and computes from the stored columns of one table. */
  public static boolean isPlainScan(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? !needsWinners(scan)
        : (plan instanceof Plan.Project || plan instanceof Plan.Filter)
            && isPlainScan(plan.children().getFirst());
  }

  public static boolean hasScan(Plan plan) {
    return has(plan, Plan.Scan.class::isInstance);
  }

  public static boolean has(Plan plan, Predicate<Plan> operator) {
    return operator.test(plan) || plan.children().stream().anyMatch(child -> has(child, operator));
  }

  public static Stream<Plan.Scan> scans(Plan plan) {
    return plan instanceof Plan.Scan scan
        ? Stream.of(scan)
        : plan.children().stream().flatMap(Plans::scans);
  }

  public static Set<Long> tables(Plan plan) {
    return scans(plan).map(scan -> scan.table().id()).collect(Collectors.toUnmodifiableSet());
  }

  public static boolean calls(Plan plan, String function) {
    return calls(plan, Set.of(function));
  }

  public static boolean calls(Plan plan, Set<String> functions) {
    return anyExpr(plan, expr -> calls(expr, functions));
  }

  /** Tests the whole expressions of all operators. */
  public static boolean anyExpr(Plan plan, Predicate<Expr> test) {
    return has(plan, operator -> operator.exprs().stream().anyMatch(test));
  }

  /** The rows that pass a condition, which goes into the scan if there is one right below. */
  public static Plan filtered(Plan plan, Expr condition, Execution execution) {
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

  public static double tableRows(Plan.Scan scan, LedgerState state) {
    long table = scan.table().id();
    long expired = state.catalog().floorOf(table).expired().rows();
    return tableRows(table, state) + (double) (scan.mode() == Plan.Mode.KEYS ? expired : 0);
  }

  public static double tableRows(long table, LedgerState state) {
    return (double)
            (state.extents().everOf(table).rows() - state.catalog().floorOf(table).expired().rows())
        + state.extents().unfrozen().values().stream()
            .filter(extent -> extent.table() == table)
            .mapToDouble(Extent::rows)
            .sum();
  }

  public static boolean calls(Expr expr, Set<String> functions) {
    return (expr instanceof Expr.Call call && functions.contains(call.function()))
        || expr.operands().stream().anyMatch(operand -> calls(operand, functions));
  }

  /** Whether a scan reads a column that is found through each row's winner. */
  public static boolean needsWinners(Plan.Scan scan) {
    return scan.columns().stream().anyMatch(Plans::needsWinner);
  }

  public static boolean needsWinner(int column) {
    return column == Plan.Scan.WINNER_SEQ
        || column == Plan.Scan.DIFFERS
        || column == Plan.Scan.REPLACED_VERSION;
  }
}

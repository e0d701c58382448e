package winnow.query.split;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import winnow.query.coordination.QueryAttempt;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Cutoff;
import winnow.query.rewrite.Plans;

/**
 * Finds several minimums and maximums of a large table one by one, since each alone skips nearly
 * all rows.
 */
final class Extremes {
  private static final int MAX_CALLS = 2;
  private static final int LEAST_TIMES_FEW_ROWS = 16;

  private Extremes() {}

  /** A filter might cost more than the values, and would be tested for each. */
  static boolean areSoughtApart(QueryAttempt query, Plan.Aggregate aggregate) {
    return aggregate.keys().isEmpty()
        && aggregate.calls().size() == MAX_CALLS
        && aggregate.input() instanceof Plan.Scan scan
        && Plans.isPlainScan(scan)
        && scan.filter().equals(Expr.Literal.TRUE)
        && oneByOne(aggregate).allMatch(Cutoff::serves)
        && Plans.tableRows(scan.table().id(), query.state())
            >= (double) (LEAST_TIMES_FEW_ROWS * query.shared().shuffling().minRows());
  }

  private static Stream<Plan> oneByOne(Plan.Aggregate aggregate) {
    return aggregate.calls().stream()
        .map(
            call ->
                new Plan.Aggregate(aggregate.input(), List.of(), List.of(call), aggregate.phase()));
  }

  static Plan apart(Plan.Aggregate aggregate, UnaryOperator<Plan> place) {
    List<Plan> each = oneByOne(aggregate).map(place).toList();
    return new Plan.Join(
        Plan.JoinKind.INNER, each.getFirst(), each.getLast(), List.of(), Expr.Literal.TRUE);
  }
}

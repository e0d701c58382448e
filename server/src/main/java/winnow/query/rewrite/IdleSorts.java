package winnow.query.rewrite;

import winnow.query.exec.Typing;
import winnow.query.exec.aggregate.AnyOrder;
import winnow.query.plan.Plan;

/**
 * Drops the sorts whose order an aggregate cannot show. DISTINCT ON always comes with one, which
 * would bring all of its rows to the coordinator.
 */
public final class IdleSorts {
  private IdleSorts() {}

  public static Plan.Aggregate dropBelow(Plan.Aggregate aggregate) {
    return AnyOrder.givesSameRows(aggregate.keys(), aggregate.calls())
        ? aggregate.as(aggregate.phase(), unsorted(aggregate.input()))
        : aggregate;
  }

  private static Plan unsorted(Plan plan) {
    if (plan.exprs().stream().anyMatch(Typing::isVolatile)) {
      return plan;
    }
    return switch (plan) {
      case Plan.Sort sort -> unsorted(sort.input());
      case Plan.Filter _, Plan.Project _, Plan.Join _, Plan.Union _ ->
          plan.mapChildren(IdleSorts::unsorted);
      default -> plan;
    };
  }
}

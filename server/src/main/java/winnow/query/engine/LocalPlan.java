package winnow.query.engine;

import winnow.query.coordination.QueryAttempt;
import winnow.query.plan.Plan;
import winnow.query.position.PositionCheck;
import winnow.query.projected.KeptPlans;
import winnow.query.read.ExpiredRows;
import winnow.query.rewrite.Plans;
import winnow.query.split.PlanSplitter;

/** The steps from a planner's plan to what its coordinator runs. */
final class LocalPlan {
  private LocalPlan() {}

  /** Finding it may run parts of the plan. */
  static Plan of(QueryAttempt query, Plan plan) {
    Plan bound = KeptPlans.bind(query, plan, true);
    if (query.context().checksPositions()) {
      PositionCheck.requireStartsKept(query, plan);
      Plans.scans(bound)
          .forEach(scan -> ExpiredRows.requireKeysKept(query.state(), query.watermark(), scan));
    }
    return new PlanSplitter(query, true).split(bound);
  }

  /** The same for EXPLAIN, which runs nothing. */
  static Plan foreseen(QueryAttempt query, Plan plan) {
    return new PlanSplitter(query, false).split(KeptPlans.bind(query, plan, false));
  }
}

package winnow.query.exec.function;

import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * What a function's value may depend on, from least to most. Results are kept or shared only as far
 * as all their functions declare.
 */
public enum Stability {
  /** Its arguments and the time zone. */
  IMMUTABLE,
  /** Also the watermark and today's date. */
  SNAPSHOT,
  /** Anything, such as the session or chance. So may a function that declares nothing. */
  UNSTABLE;

  public static Stability of(String function) {
    return Generics.NAMES.contains(function) ? IMMUTABLE : Library.stabilityOf(function);
  }

  /** Whether no function in the plan depends on more than this allows. */
  public boolean covers(Plan plan) {
    return plan.exprs().stream().allMatch(this::covers)
        && plan.children().stream().allMatch(this::covers);
  }

  private boolean covers(Expr expr) {
    return !(expr instanceof Expr.Call call && of(call.function()).compareTo(this) > 0)
        && expr.operands().stream().allMatch(this::covers);
  }
}

package winnow.query.exec.aggregate;

import java.util.List;
import java.util.Set;
import winnow.query.exec.function.Calls;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;

/** Which groupings give the very same rows, in whatever order their input arrives. */
public final class AnyOrder {
  private static final Set<String> EXACT =
      Set.of(
          "count",
          "sum",
          Aggregates.MIXED_SUM,
          "avg",
          "min",
          "max",
          "bool_and",
          "bool_or",
          "every",
          Aggregates.ONLY_VALUE);

  private AnyOrder() {}

  /** A group shows the first of its equal keys, which may be 1.0 or 1.00. */
  public static boolean givesSameRows(List<Expr> keys, List<AggregateCall> calls) {
    return keys.stream()
            .allMatch(key -> !key.type().equalsMayDiffer() || keys.contains(spelling(key)))
        && calls.stream().allMatch(AnyOrder::givesSameValue);
  }

  /** What tells equal values apart, such as 1 month and 30 days. */
  public static Expr spelling(Expr value) {
    return Calls.of("concat", value);
  }

  private static boolean givesSameValue(AggregateCall call) {
    String function = call.function();
    boolean choosesAmongEquals =
        call.distinct() || function.equals("min") || function.equals("max");
    // Floats round at each step.
    return EXACT.contains(function)
        && !call.type().kind().isFloat()
        && !(choosesAmongEquals && call.type().equalsMayDiffer());
  }
}

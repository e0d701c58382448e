package winnow.query.exec.aggregate;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;

/** Takes a call apart into counts, sums and extremes, each of which has its result as its state. */
public final class CallParts {
  private static final Set<String> FUNCTIONS =
      Set.of("count", "sum", "avg", "min", "max", Aggregates.MIXED_SUM);

  private CallParts() {}

  public static boolean exist(AggregateCall call) {
    return FUNCTIONS.contains(call.function());
  }

  /** One for each column of the call's state. */
  public static List<AggregateCall> of(AggregateCall call) {
    return recipe(call).parts().stream()
        .map(
            part ->
                new AggregateCall(
                    part.kind(),
                    part.inputs(),
                    false,
                    part.filter(),
                    List.of(),
                    part.result(),
                    List.of(part.state())))
        .toList();
  }

  /** The call's result, from those of its parts. */
  public static Expr result(AggregateCall call, List<Expr> parts) {
    return Objects.requireNonNull(recipe(call).formula()).apply(parts);
  }

  private static Recipe recipe(AggregateCall call) {
    return Recipe.of(call.function(), call.arguments(), call.filter(), call.type());
  }
}

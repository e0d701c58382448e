package winnow.query.sql;

import java.util.Map;
import java.util.Set;
import winnow.query.plan.Plan;

/**
 * The views through which a statement may follow {@code _seq}. A constant bound in a view came with
 * its query, so it is no position from before that query.
 *
 * @param unbounded the views without such bounds
 * @param bounded the others, each with the plan that the statement would have without them
 */
public record NumberedViews(Set<String> unbounded, Map<String, Plan> bounded) {
  public static final NumberedViews NONE = new NumberedViews(Set.of(), Map.of());
}

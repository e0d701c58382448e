package winnow.read;

import java.util.List;
import winnow.plan.Bindings;
import winnow.plan.Plan;
import winnow.row.Batch;

/**
 * The part of a query that runs on holders, separately over any subsets of a table's rows.
 *
 * @param plan bound, with one {@link Plan.Scan} that reads neither {@code _winner_seq} nor {@code
 *     _differs}. An aggregate may stand only at its top, and yields states.
 * @param inputs the rows of each {@link Plan.Input} of the plan, by its id
 */
public record Fragment(Plan plan, Bindings bindings, List<List<Batch>> inputs) {
  public static Fragment of(Plan plan, Bindings bindings) {
    return new Fragment(plan, bindings, List.of());
  }

  public Plan.Scan scan() {
    return scansOf(plan).getFirst();
  }

  boolean aggregates() {
    return plan instanceof Plan.Aggregate;
  }

  private static List<Plan.Scan> scansOf(Plan plan) {
    if (plan instanceof Plan.Scan scan) {
      return List.of(scan);
    }
    return plan.children().stream().flatMap(child -> scansOf(child).stream()).toList();
  }
}

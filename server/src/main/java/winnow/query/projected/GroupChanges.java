package winnow.query.projected;

import java.util.Objects;
import winnow.base.row.Batches;
import winnow.base.row.Table;
import winnow.query.coordination.QueryAttempt;
import winnow.query.projection.KeptAggregate;
import winnow.query.read.ReadPlan;
import winnow.query.split.PlanSplitter;

/** Computes an aggregate's stored groups from its table, on a coordinator. */
final class GroupChanges {
  private GroupChanges() {}

  /** The keys and states, a row for each group, as any query would compute them. */
  static Batches computed(QueryAttempt query, KeptAggregate stored) {
    ReadPlan.requireReadable(query.state(), query.watermark(), stored.table());
    Table table = Objects.requireNonNull(query.state().catalog().table(stored.table()));
    return query.run(new PlanSplitter(query, true).split(query.bound(stored.over(table))));
  }
}

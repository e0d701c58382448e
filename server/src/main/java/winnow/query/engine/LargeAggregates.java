package winnow.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.query.engine.kept.GroupKeepers;
import winnow.query.engine.kept.KeptAggregate;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.KeptShapes;
import winnow.query.engine.kept.ViewLayouts;
import winnow.query.exec.PlanCaches;
import winnow.query.exec.PlanWeight;
import winnow.query.plan.Plan;
import winnow.query.read.Pushdown;

/**
 * The aggregates that have lately been too large for this coordinator's cache. If one comes again,
 * a keeper is asked for it as for a materialized view, and keeps it if that happens often.
 */
final class LargeAggregates {
  /** Fewer rows are grouped again in about the time that reading their groups takes. */
  private static final double LEAST_TABLE_ROWS = 1e6;

  /** By the bound aggregate. */
  private final Cache<Plan, ViewLayouts.Entry> seen;

  LargeAggregates(Host host) {
    seen =
        PlanCaches.<Plan>ofHints(host, plan -> 3 * PlanWeight.of(plan))
            .expireAfterWrite(Duration.ofMinutes(10))
            .build();
  }

  /** The aggregate takes rows, and may yield their states. */
  void note(Query query, Plan.Aggregate large) {
    Plan.Aggregate whole = large.as(Plan.Phase.COMPLETE, large.input());
    KeptAggregate kept =
        query.usesCache() && KeptShapes.unkeptPart(whole) == null ? KeptAggregate.of(whole) : null;
    if (kept == null
        || Plans.tableRows(kept.table(), query.state()) < LEAST_TABLE_ROWS
        || Plans.scans(whole).anyMatch(scan -> Pushdown.of(scan).follows())) {
      return;
    }
    KeptLayout layout = new KeptLayout(ViewLayouts.NO_VIEW, kept, query.zone());
    List<Integer> keeper =
        GroupKeepers.of(query.state().cluster(), layout.name().hashCode(), 0).stream()
            .limit(1)
            .toList();
    seen.put(whole, new ViewLayouts.Entry(ViewLayouts.NO_VIEW, layout, 1, keeper));
  }

  boolean isEmpty() {
    return seen.estimatedSize() == 0;
  }

  ViewLayouts.@Nullable Entry find(Plan.Aggregate bound) {
    return seen.getIfPresent(bound);
  }
}

package winnow.query.engine.kept;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import winnow.base.value.Identifiers;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.View;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.query.plan.Plan;
import winnow.query.sql.Planner;
import winnow.query.sql.Schemas;

/** The materialized views of a node's newest catalog, each planned once. Safe from any thread. */
public final class ViewLayouts {
  /** The id of an aggregate that is kept only as part of the cache. */
  public static final long NO_VIEW = 0;

  /** A view, and the nodes to ask for it, in order. */
  public record Entry(long id, KeptLayout layout, List<Integer> keepers) {}

  private record Known(ObjectSet<View> views, Cluster cluster, Map<Long, List<Entry>> byTable) {}

  private final Ledger ledger;
  private volatile Known known = new Known(ObjectSet.of(List.of()), Cluster.UNFOUNDED, Map.of());

  public ViewLayouts(Ledger ledger) {
    this.ledger = ledger;
  }

  /** By the ids of the tables that they read. */
  public Map<Long, List<Entry>> byTable() {
    return isCurrent(ledger.state()) ? known.byTable : renewed();
  }

  private boolean isCurrent(LedgerState state) {
    return known.views == state.catalog().views() && known.cluster == state.cluster();
  }

  private synchronized Map<Long, List<Entry>> renewed() {
    LedgerState state = ledger.state();
    if (!isCurrent(state)) {
      Map<Long, KeptLayout> layouts = new HashMap<>();
      known
          .byTable
          .values()
          .forEach(entries -> entries.forEach(entry -> layouts.put(entry.id, entry.layout)));
      known =
          new Known(
              state.catalog().views(),
              state.cluster(),
              state.catalog().views().all().stream()
                  .filter(View::materialized)
                  .map(
                      view ->
                          new Entry(
                              view.id(),
                              layouts.computeIfAbsent(view.id(), _ -> plan(state.catalog(), view)),
                              GroupKeepers.of(state.cluster(), view.id())))
                  .collect(Collectors.groupingBy(entry -> entry.layout.shown().table())));
    }
    return known.byTable;
  }

  /**
   * What is stored of a view, which the catalog need not have yet. It refuses one that cannot be
   * kept.
   */
  public static KeptLayout plan(Catalog catalog, View view) {
    if (view.sources().stream().anyMatch(source -> catalog.table(source) == null)) {
      throw KeptShapes.refusal("another view as its source");
    }
    Schemas schemas =
        new Schemas(
            catalog.with(view),
            (schema, _) -> {
              throw KeptShapes.refusal("a table of " + schema);
            },
            _ -> 1);
    Plan plan =
        Planner.plan(schemas, "TABLE public." + Identifiers.quote(view.name()), List.of()).plan();
    return new KeptLayout(view.id(), KeptShapes.require(plan), Objects.requireNonNull(view.zone()));
  }
}

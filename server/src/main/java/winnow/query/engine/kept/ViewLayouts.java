package winnow.query.engine.kept;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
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
  private static final Logger LOG = LoggerFactory.getLogger(ViewLayouts.class);

  /** The id of an aggregate that is kept only as part of the cache. */
  public static final long NO_VIEW = 0;

  /** A view, and the nodes to ask for it, in order. */
  public record Entry(long id, KeptLayout layout, List<Integer> keepers) {}

  private record Known(
      ObjectSet<View> views,
      Cluster cluster,
      Map<Long, List<Entry>> byTable,
      Map<Long, SqlState> failures) {}

  private final Ledger ledger;
  private volatile Known known =
      new Known(ObjectSet.of(List.of()), Cluster.UNFOUNDED, Map.of(), Map.of());

  public ViewLayouts(Ledger ledger) {
    this.ledger = ledger;
  }

  /** By the ids of the tables that they read. */
  public Map<Long, List<Entry>> byTable() {
    return current().byTable;
  }

  /** Why views cannot be planned, by their ids. Another release may have stored them. */
  public Map<Long, SqlState> failures() {
    return current().failures;
  }

  private Known current() {
    return isCurrent(ledger.state()) ? known : renewed();
  }

  private boolean isCurrent(LedgerState state) {
    return known.views == state.catalog().views() && known.cluster == state.cluster();
  }

  private synchronized Known renewed() {
    LedgerState state = ledger.state();
    if (!isCurrent(state)) {
      Map<Long, KeptLayout> layouts = new HashMap<>();
      known
          .byTable
          .values()
          .forEach(entries -> entries.forEach(entry -> layouts.put(entry.id, entry.layout)));
      Map<Long, List<Entry>> byTable = new HashMap<>();
      Map<Long, SqlState> failures = new HashMap<>();
      for (View view : state.catalog().views().all().stream().filter(View::materialized).toList()) {
        try {
          KeptLayout layout = layouts.computeIfAbsent(view.id(), _ -> plan(state.catalog(), view));
          byTable
              .computeIfAbsent(layout.shown().table(), _ -> new ArrayList<>())
              .add(new Entry(view.id(), layout, GroupKeepers.of(state.cluster(), view.id())));
        } catch (RuntimeException failure) {
          failures.put(view.id(), faultOf(view, WinnowException.of(failure)));
        }
      }
      known = new Known(state.catalog().views(), state.cluster(), byTable, failures);
    }
    return known;
  }

  /** Throws what is not the view's fault, but that of the query which happened to plan it. */
  private SqlState faultOf(View view, WinnowException failure) {
    if (Set.of(SqlState.CANCELED, SqlState.OUT_OF_MEMORY).contains(failure.state())) {
      throw failure;
    } else if (!known.failures.containsKey(view.id())) {
      LOG.warn("The materialized view {} cannot be kept: {}", view.name(), failure.getMessage());
    }
    return failure.state();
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

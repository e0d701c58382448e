package winnow.query.projection;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.TableIndex;
import winnow.base.row.WinnowException;
import winnow.base.value.Identifiers;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Codec;
import winnow.cluster.ledger.LearntProjection;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.ledger.catalog.View;
import winnow.query.plan.Plan;
import winnow.query.sql.Planner;
import winnow.query.sql.Schemas;

/**
 * The projections of a node's newest state, declared and learnt, each planned once. Safe from any
 * thread.
 */
public final class Projections {
  private static final Logger LOG = LoggerFactory.getLogger(Projections.class);

  /** The failure of a learnt one whose column has been widened or dropped. */
  public static final SqlState OUTDATED = SqlState.UNDEFINED_COLUMN;

  /**
   * A projection. Its layout is fixed for its id, until a column of its table changes.
   *
   * @param id that of its view or its index, or the negative of a {@link LearntProjection}'s. A
   *     restored view's is negative too.
   * @param slices a power of two
   * @param turn how many of its table's projections before it have as many, and so its keepers
   */
  public record Entry(long id, KeptLayout layout, int slices, boolean isLearnt, int turn) {
    /** A declared one. */
    public Entry(long id, KeptLayout layout, int slices) {
      this(id, layout, slices, false, 0);
    }
  }

  /**
   * @param level the cluster's, on which it depends what can be planned
   */
  private record Known(
      int level,
      ObjectSet<View> views,
      Map<String, Table> tables,
      Map<Long, LearntProjection> learnt,
      Map<Long, Integer> viewSlices,
      Map<Long, List<Entry>> byTable,
      Map<Long, SqlState> failures) {}

  private final Ledger ledger;
  private volatile Known known =
      new Known(0, ObjectSet.of(List.of()), Map.of(), Map.of(), Map.of(), Map.of(), Map.of());

  public Projections(Ledger ledger) {
    this.ledger = ledger;
  }

  /** By the ids of the tables that they read. The map is the same object until one changes. */
  public Map<Long, List<Entry>> byTable() {
    return current().byTable;
  }

  public List<Entry> all() {
    return byTable().values().stream().flatMap(List::stream).toList();
  }

  /** A table's projections: first the declared ones, and then the learnt ones from the oldest. */
  public List<Entry> of(long table) {
    return byTable().getOrDefault(table, List.of());
  }

  /** Why projections cannot be planned, by their ids. Another release may have stored them. */
  public Map<Long, SqlState> failures() {
    return current().failures;
  }

  private Known current() {
    return isCurrent(ledger.state()) ? known : renewed();
  }

  private boolean isCurrent(LedgerState state) {
    Known last = known;
    return last.level == ClusterLevel.current()
        && last.views == state.catalog().views()
        && last.tables == state.catalog().tables()
        && last.learnt == state.learnt()
        && last.viewSlices == state.viewSlices();
  }

  private synchronized Known renewed() {
    LedgerState state = ledger.state();
    if (!isCurrent(state)) {
      Known next =
          new Known(
              ClusterLevel.current(),
              state.catalog().views(),
              state.catalog().tables(),
              state.learnt(),
              state.viewSlices(),
              new HashMap<>(),
              new HashMap<>());
      Map<Long, KeptLayout> planned = new HashMap<>();
      Map<Long, List<Field>> columns = new HashMap<>();
      known.tables.values().forEach(table -> columns.put(table.id(), table.fields()));
      known.byTable.forEach(
          (id, entries) -> {
            Table table = state.catalog().table(id);
            if (table == null || table.fields().equals(columns.get(id))) {
              entries.forEach(entry -> planned.put(entry.id, entry.layout));
            }
          });
      for (View view : state.catalog().views().all().stream().filter(View::materialized).toList()) {
        add(
            next,
            view.id(),
            state.viewSlices().getOrDefault(view.id(), 1),
            planned,
            () -> plan(state.catalog(), view));
      }
      for (Table table : state.catalog().tables().values()) {
        Set<Long> ids = new HashSet<>();
        for (TableIndex index : table.indexes()) {
          long id = Indexes.idOf(table, index);
          if (ids.add(id)) {
            add(
                next,
                id,
                state.viewSlices().getOrDefault(id, 1),
                planned,
                () -> IndexLayout.of(table, index));
          }
        }
      }
      for (LearntProjection learnt : state.learnt().values()) {
        add(next, -learnt.id(), learnt.slices(), planned, () -> plan(state.catalog(), learnt));
      }
      Known last = known;
      known =
          new Known(
              next.level,
              next.views,
              next.tables,
              next.learnt,
              next.viewSlices,
              next.byTable.equals(last.byTable) ? last.byTable : next.byTable,
              next.failures);
    }
    return known;
  }

  private void add(
      Known next, long id, int slices, Map<Long, KeptLayout> planned, Supplier<KeptLayout> plan) {
    try {
      KeptLayout layout = planned.computeIfAbsent(id, _ -> plan.get());
      List<Entry> all =
          next.byTable.computeIfAbsent(layout.shown().table(), _ -> new ArrayList<>());
      int turn = (int) all.stream().filter(other -> other.slices == slices).count();
      all.add(new Entry(id, layout, slices, next.learnt.containsKey(-id), turn));
    } catch (RuntimeException failure) {
      next.failures.put(id, faultOf(id, WinnowException.of(failure)));
    }
  }

  private static KeptLayout plan(Catalog catalog, LearntProjection learnt) {
    KeptAggregate aggregate = Codec.decode(KeptAggregate.class, learnt.definition().aggregate());
    Table table = catalog.table(aggregate.table());
    if (table != null && !aggregate.fits(table)) {
      throw new WinnowException(OUTDATED, "a column that it reads has changed");
    }
    return new KeptLayout(-learnt.id(), aggregate, learnt.definition().zone());
  }

  /** Throws what is not the projection's fault, but that of the query which happened to plan it. */
  private SqlState faultOf(long id, WinnowException failure) {
    if (Set.of(SqlState.CANCELED, SqlState.OUT_OF_MEMORY).contains(failure.state())) {
      throw failure;
    } else if (!known.failures.containsKey(id)) {
      LOG.warn("Projection {} cannot be kept: {}", id, failure.getMessage());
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

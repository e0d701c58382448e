package winnow.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exchange.Exchanges;
import winnow.query.exec.Workspace;
import winnow.query.plan.Plan;
import winnow.query.read.Reads;
import winnow.query.sql.Planned;
import winnow.query.sql.Planner;
import winnow.query.sql.Schemas;
import winnow.rows.store.Store;
import winnow.verdict.shard.KeyLookup;

/** The query engine of one node. */
public final class Queries implements QueryEngine {
  private static final int PLAN_BYTES = 2048;
  private static final int PLAN_BYTES_PER_CHARACTER = 32;

  /** A plan outlives the sizes that it was made for, and a small table may soon be large. */
  private static final long LEAST_PLANNED_ROWS = 10_000;

  /** What all of a node's queries use. System tables are named {@code schema.name}. */
  record Shared(
      Workspace workspace,
      Reads reads,
      KeyLookup keys,
      Shuffling shuffling,
      AggregateCache aggregates,
      TopGroups.Hints hints,
      Map<String, SystemTable> systemTables) {}

  private record Text(long catalogVersion, String sql, List<@Nullable Type> parameters) {}

  private record Statement(
      Planned planned, long catalogVersion, boolean needsWatermark, Set<Long> tables)
      implements Prepared {
    @Override
    public List<Type> parameters() {
      return planned.parameters();
    }

    @Override
    public List<Field> fields() {
      return planned.fields();
    }
  }

  private final Shared shared;
  private final Ledger ledger;
  private final Cache<Text, Statement> plans;

  private Queries(Shared shared, Ledger ledger, long planCacheBytes) {
    this.ledger = ledger;
    this.shared = shared;
    this.plans =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(planCacheBytes)
            .<Text, Statement>weigher(
                (text, _) ->
                    PLAN_BYTES + PLAN_BYTES_PER_CHARACTER * Math.min(text.sql.length(), 1 << 24))
            .build();
  }

  /** Also starts serving this node's copies to the queries of other nodes. */
  public static QueryEngine start(
      Host host, Ledger ledger, Store store, KeyLookup keys, List<SystemTable> systemTables) {
    Workspace workspace = new Workspace(host);
    long cacheBytes =
        host.settings().getLong("query.cacheBytes", HeapShare.AGGREGATE_CACHE.of(host));
    Reads reads = Reads.start(host, ledger, store, workspace);
    Shared shared =
        new Shared(
            workspace,
            reads,
            keys,
            new Shuffling(host, Exchanges.start(host, ledger, reads, workspace)),
            new AggregateCache(host, ledger.self(), cacheBytes),
            new TopGroups.Hints(host.settings()),
            systemTables.stream()
                .collect(
                    Collectors.toMap(
                        table -> table.schema() + "." + table.name(), table -> table)));
    return new Queries(shared, ledger, HeapShare.PLAN_CACHE.of(host));
  }

  @Override
  public Prepared prepare(Catalog catalog, String sql, List<@Nullable Type> parameters) {
    Text text = new Text(catalog.version(), sql, new ArrayList<>(parameters));
    Statement statement = plans.getIfPresent(text);
    if (statement == null) {
      LedgerState state = ledger.state();
      Schemas schemas =
          new Schemas(
              catalog,
              this::systemFields,
              table -> Math.max(LEAST_PLANNED_ROWS, (long) Plans.tableRows(table.id(), state)));
      Planned planned = Planner.plan(schemas, sql, parameters);
      Plan plan = planned.plan();
      boolean covered = Plans.has(plan, Queries::readsLedger) || Plans.calls(plan, "watermark");
      statement = new Statement(planned, catalog.version(), covered, Plans.tables(plan));
      plans.put(text, statement);
    }
    return statement;
  }

  @Override
  public Batches execute(Prepared query, Batch arguments, Context context) {
    Planned planned = ((Statement) query).planned();
    Query run = new Query(shared, context, arguments);
    return run.yielding(
        () ->
            switch (planned.explain()) {
              case NONE -> run.rows(planned.plan());
              case PLAN -> Explanation.ofPlan(run, planned.plan());
              case ANALYZE -> Explanation.ofRun(run, planned.plan());
            });
  }

  /** Definitions are read as of the statement's arrival. Status is shown also with no majority. */
  private static boolean readsLedger(Plan operator) {
    return operator instanceof Plan.Scan
        || (operator instanceof Plan.SystemScan(String schema, String name, _)
            && schema.equals("sys")
            && (name.equals("columns") || name.equals("roles")));
  }

  private @Nullable List<Field> systemFields(String schema, String name) {
    SystemTable table = shared.systemTables().get(schema + "." + name);
    return table == null ? null : table.fields();
  }
}

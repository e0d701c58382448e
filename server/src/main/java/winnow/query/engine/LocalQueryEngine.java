package winnow.query.engine;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.MemoryPool;
import winnow.base.host.Setting;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.RunningReads;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.time.Stamps;
import winnow.query.coordination.AggregateCache;
import winnow.query.coordination.EqualQueries;
import winnow.query.coordination.PlanningTurns;
import winnow.query.coordination.QueryContext;
import winnow.query.coordination.QueryMeters;
import winnow.query.coordination.QueryServices;
import winnow.query.coordination.ReadCosts;
import winnow.query.coordination.Shuffling;
import winnow.query.coordination.TopGroups;
import winnow.query.exchange.Exchanges;
import winnow.query.exec.PlanCaches;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.plan.Plan;
import winnow.query.projected.IndexRead;
import winnow.query.projected.TableSampler;
import winnow.query.projection.GroupKeepers;
import winnow.query.projection.GroupServer;
import winnow.query.projection.KeeperCalls;
import winnow.query.projection.Projections;
import winnow.query.projection.learn.Learning;
import winnow.query.read.ReadService;
import winnow.query.rewrite.KeptWinners;
import winnow.query.rewrite.Plans;
import winnow.query.rewrite.RowSources;
import winnow.query.rewrite.TableTail;
import winnow.query.rewrite.TypedCalls;
import winnow.query.schedule.Priority;
import winnow.query.schedule.QueryTimes;
import winnow.query.schedule.ReaderCores;
import winnow.query.schedule.WorkKind;
import winnow.query.split.Winners;
import winnow.query.sql.Explain;
import winnow.query.sql.Planned;
import winnow.query.sql.Planner;
import winnow.query.sql.Schemas;
import winnow.query.sql.catalog.SystemRows;
import winnow.query.sql.catalog.SystemTable;
import winnow.rows.store.Store;
import winnow.verdict.shard.KeyLookup;

/** The query engine of one node. */
public final class LocalQueryEngine implements QueryEngine {
  private static final int PLAN_BYTES = 2048;
  private static final int SMALL_PLAN_BYTES = 8 << 10;
  private static final int PLANNING_BYTES_PER_CHARACTER = 32;

  /** A plan outlives the sizes that it was made for, and a small table may soon be large. */
  private static final long LEAST_PLANNED_ROWS = 10_000;

  private record Text(
      long catalogVersion,
      String sql,
      List<@Nullable Type> parameters,
      Set<Integer> keys,
      boolean forOutsider) {}

  /**
   * What a client may keep for as long as it likes. Its plan lives only while it is in the cache or
   * in use, and is made again from the text.
   */
  private record Statement(
      Text text,
      List<Type> parameters,
      Map<Integer, Type> arrayParameters,
      Set<Integer> exactParameters,
      Map<Integer, Integer> bareParameters,
      List<Field> fields,
      boolean needsWatermark,
      boolean showsWatermark,
      boolean listsTables,
      boolean listsNames,
      Set<Long> tables,
      Set<Long> rowSources,
      @Nullable TableTail tail,
      KeptWinners keptWinners,
      Set<String> relations,
      Set<String> reached,
      boolean viewsMayFail,
      WeakReference<Compiled> plan)
      implements Prepared {
    @Override
    public long catalogVersion() {
      return text.catalogVersion;
    }
  }

  private record Entry(Statement statement, Compiled plan) {}

  /** Many statements over one wide table then take a reference for each column, and no more. */
  private final Interner<Field> fields = Interners.newWeakInterner();

  private final QueryServices shared;
  private final Exchanges exchanges;
  private final Ledger ledger;
  private final Cache<Text, Entry> plans;

  private LocalQueryEngine(
      QueryServices shared, Exchanges exchanges, Ledger ledger, long planCacheBytes) {
    this.exchanges = exchanges;
    this.ledger = ledger;
    this.shared = shared;
    this.plans =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(planCacheBytes)
            .<Text, Entry>weigher((_, entry) -> Ints.saturatedCast(entry.plan.bytes()))
            .build();
  }

  /** Also starts serving this node's copies to the queries of other nodes. */
  public static LocalQueryEngine start(
      Host host, Ledger ledger, Store store, KeyLookup keys, List<SystemTable> systemTables) {
    ReaderCores cores = new ReaderCores(host, ledger);
    Workspace workspace = new Workspace(host, cores::ownCores, new Stamps(host, ledger));
    long cacheBytes =
        host.settings().getLong(Setting.QUERY_CACHE_BYTES, HeapShare.AGGREGATE_CACHE.of(host));
    ReadService reads = ReadService.start(host, ledger, store, keys, workspace, cores);
    workspace.findWinnersWith(new Winners(ledger, keys, reads));
    Exchanges exchanges = Exchanges.start(host, ledger, reads, workspace, cores);
    Projections views = new Projections(ledger);
    QueryServices shared =
        new QueryServices(
            host.network(),
            ledger,
            workspace,
            reads,
            new RunningReads(),
            keys,
            new Shuffling(host, exchanges),
            new AggregateCache(host, ledger.self(), cacheBytes),
            views,
            new Learning(host, ledger, views),
            new KeeperCalls(host, ledger),
            IndexRead::find,
            new TopGroups.Hints(host),
            new ReadCosts(),
            new EqualQueries(workspace),
            new QueryMeters(host.meters()),
            new PlanningTurns(host.cores()),
            new MemoryPool(QueryEngine.unreadBytes(host)),
            systemTables.stream()
                .collect(
                    Collectors.toMap(
                        table -> table.schema() + "." + table.name(), table -> table)));
    shared.running().serve(host.network());
    GroupServer.start(
        host,
        ledger,
        reads,
        workspace,
        shared.learning()::keptHere,
        () -> GroupKeepers.unplanned(ledger, shared.views().failures()));
    shared.learning().start(new TableSampler(host, shared));
    return new LocalQueryEngine(shared, exchanges, ledger, PlanCaches.bytesForPlans(host));
  }

  @Override
  public Prepared prepare(
      Catalog catalog, String sql, List<@Nullable Type> parameters, Set<Integer> keys) {
    return entry(
            catalog, new Text(catalog.version(), sql, new ArrayList<>(parameters), keys, false))
        .statement;
  }

  @Override
  public boolean readsColumn(Catalog catalog, String sql, long table, int column) {
    return Plans.scans(planOnce(catalog, sql))
        .anyMatch(scan -> scan.table().id() == table && scan.columns().contains(column));
  }

  @Override
  public Multiset<TypedCalls.Call> typedCalls(Catalog catalog, String sql) {
    return TypedCalls.of(planOnce(catalog, sql));
  }

  private Plan planOnce(Catalog catalog, String sql) {
    Schemas schemas = new Schemas(catalog, shared::systemFields, _ -> LEAST_PLANNED_ROWS);
    return Planner.plan(schemas, sql, List.of()).plan();
  }

  @Override
  public Prepared forOutsider(Catalog catalog, Prepared query) {
    Text text = ((Statement) query).text;
    return entry(catalog, new Text(catalog.version(), text.sql, text.parameters, text.keys, true))
        .statement;
  }

  /** Whether this node is scanning or shuffling rows for a query of any node. */
  public boolean isWorking() {
    return shared.reads().isScanning() || exchanges.hasJobs();
  }

  @Override
  public RunningReads runningReads() {
    return shared.running();
  }

  @Override
  public Reservation reserve() {
    return shared.workspace().scratch().reserve();
  }

  private Entry entry(Catalog catalog, Text text) {
    Entry entry = plans.getIfPresent(text);
    if (entry == null) {
      QueryTimes times = new QueryTimes();
      entry = shared.planning().plan(text.sql, times, () -> planAsTask(catalog, text));
      shared.meters().add(times);
    }
    return entry;
  }

  private Entry planAsTask(Catalog catalog, Text text) {
    try (Scratch scratch = shared.workspace().scratch();
        QueryTask task = new QueryTask(scratch)) {
      return task.get(() -> planUnlessKept(catalog, text));
    }
  }

  private Entry planUnlessKept(Catalog catalog, Text text) {
    Entry entry = plans.getIfPresent(text);
    if (entry == null) {
      entry = plan(catalog, text);
      plans.put(text, entry);
    }
    return entry;
  }

  private Entry plan(Catalog catalog, Text text) {
    Effort.allocating((long) PLANNING_BYTES_PER_CHARACTER * text.sql.length());
    LedgerState state = ledger.state();
    Schemas schemas =
        new Schemas(
            catalog,
            shared::systemFields,
            table -> Math.max(LEAST_PLANNED_ROWS, (long) Plans.tableRows(table.id(), state)));
    Planned planned = Planner.plan(schemas, text.sql, text.parameters, text.keys, text.forOutsider);
    Plan plan = planned.plan();
    Compiled compiled =
        Compiled.of(text, planned, PLAN_BYTES + text.sql.length() + PlanWeight.of(plan));
    boolean runs = planned.explain() != Explain.PLAN;
    boolean showsWatermark = Plans.calls(plan, "watermark") || Plans.calls(plan, "arrival_time");
    return new Entry(
        new Statement(
            text,
            planned.parameters(),
            planned.arrayParameters(),
            planned.exactParameters(),
            planned.bareParameters(),
            planned.fields().stream().map(fields::intern).toList(),
            !planned.relations().isEmpty()
                || Plans.has(plan, LocalQueryEngine::readsLedger)
                || showsWatermark,
            runs && showsWatermark,
            Plans.has(plan, SystemRows::listsTables),
            Plans.has(plan, SystemRows::listsNames),
            runs ? Plans.tables(plan) : Set.of(),
            runs ? RowSources.of(plan) : Set.of(),
            TableTail.of(plan),
            KeptWinners.of(plan, text.keys),
            planned.relations(),
            planned.reached(),
            planned.viewsMayFail(),
            new WeakReference<>(compiled)),
        compiled);
  }

  @Override
  public Batches execute(Prepared query, Batch arguments, QueryContext context) {
    Statement statement = (Statement) query;
    Compiled known = statement.plan.get();
    Compiled compiled =
        known != null ? known : entry(context.state().catalog(), statement.text).plan;
    return new StatementRun(
        shared,
        compiled.keptBy(keeper(compiled, context.state().catalog(), statement.text)),
        arguments,
        context);
  }

  /**
   * While a statement waits for its turn, a large plan may be collected. Its run plans it again.
   */
  private Supplier<Planned> keeper(Compiled compiled, Catalog catalog, Text text) {
    if (compiled.bytes() <= SMALL_PLAN_BYTES) {
      return compiled.planned();
    }
    WeakReference<Compiled> known = new WeakReference<>(compiled);
    return () ->
        Objects.requireNonNullElseGet(known.get(), () -> planUnlessKept(catalog, text).plan)
            .planned()
            .get();
  }

  private static boolean readsLedger(Plan operator) {
    return operator instanceof Plan.Scan
        || (operator instanceof Plan.SystemScan scan && SystemRows.needsWatermark(scan));
  }

  @Override
  public void runAsReader(Priority priority, Runnable step) {
    shared.reads().run(new WorkKind(priority, WorkKind.OTHER.shape()), step);
  }
}

package winnow.query.coordination;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.ledger.catalog.Indexes;
import winnow.query.exec.Execution;
import winnow.query.exec.PlanWeight;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Ticket;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.ExpiredRows;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.rewrite.Plans;
import winnow.query.sql.Schemas;
import winnow.query.sql.ViewBounds;
import winnow.query.sql.catalog.SystemRows;
import winnow.verdict.index.Sought;
import winnow.verdict.shard.KeyLookup;

/** One attempt at a statement on its coordinator, with all that it has open. For one thread. */
public final class QueryAttempt {
  private static final long SMALL_BATCH_BYTES = 1 << 20;

  private final QueryServices shared;
  private final QueryContext context;
  private final Bindings bindings;
  private final Schemas schemas;
  private final Execution execution;
  private final Ticket ticket;
  private final QueryTask task;
  private final Map<Plan.Scan, RowEstimate> estimates = new HashMap<>();

  /** By the id of their {@link Plan.Input}. */
  private final List<Batches> inputs = new ArrayList<>();

  private final UnreadRows unread;
  private ViewBounds viewBounds = ViewBounds.NONE;
  private boolean analyzed;
  private boolean regroupsMany;

  /** The read whose batches are the result, if no operator holds or multiplies them on the way. */
  private @Nullable RemoteRows resultScan;

  public QueryAttempt(QueryServices shared, QueryContext context, Batch arguments, Ticket ticket) {
    this.shared = shared;
    this.ticket = ticket;
    this.context = context;
    this.bindings =
        new Bindings(
            arguments,
            context.watermark(),
            context.zone().getId(),
            context.nowMicros(),
            context.statementMicros(),
            context.settings());
    this.schemas = new Schemas(context.state().catalog(), shared::systemFields, _ -> 1);
    this.execution = shared.workspace().open(bindings, schemas);
    this.task = new QueryTask(execution.scratch(), ticket);
    this.unread = new UnreadRows(shared.unreadRoom(), execution.scratch());
  }

  public QueryServices shared() {
    return shared;
  }

  public Ticket ticket() {
    return ticket;
  }

  public LedgerState state() {
    return context.state();
  }

  public long watermark() {
    return context.watermark();
  }

  public QueryContext context() {
    return context;
  }

  public String zone() {
    return bindings.zone();
  }

  public Execution execution() {
    return execution;
  }

  /** Has the holders count all that EXPLAIN ANALYZE shows. */
  public void analyze() {
    analyzed = true;
  }

  /** Says through which views the statement may follow {@code _seq}. */
  public void setViewBounds(ViewBounds views) {
    viewBounds = views;
  }

  public ViewBounds viewBounds() {
    return viewBounds;
  }

  public void noteRegrouping() {
    regroupsMany = true;
  }

  /** Whether the coordinator adds up many kept groups, which a scan would share among nodes. */
  public boolean regroupsMany() {
    return regroupsMany;
  }

  public boolean usesCache() {
    return context.usesCache();
  }

  public List<Batches> inputs() {
    return inputs;
  }

  /** Runs the plan whose rows are the statement's result. It has no scan left. */
  public Batches result(Plan local) {
    resultScan = scanBehind(local);
    return run(local);
  }

  private @Nullable RemoteRows scanBehind(Plan local) {
    return switch (local) {
      case Plan.Limit limit -> scanBehind(limit.input());
      case Plan.Project project
          when project.outputs().stream().allMatch(Expr.Ref.class::isInstance) ->
          scanBehind(project.input());
      case Plan.Input input when inputs.get(input.id()) instanceof RemoteRows scan -> scan;
      default -> null;
    };
  }

  /** A planner's plan with its arguments, and with only the catalog's rows that it asks for. */
  public Plan bound(Plan plan) {
    Plan bound = execution.bind(plan);
    return Plans.has(bound, Plan.SystemScan.class::isInstance)
        ? systemRows().narrowed(bound, execution)
        : bound;
  }

  private SystemRows systemRows() {
    return new SystemRows(
        shared.systemTables(),
        state().withLearntOf(context.mayRead()),
        catalog -> Indexes.onlyOf(context.shown().apply(catalog), context.mayRead()),
        context.mayRead(),
        schemas);
  }

  /** The rows of a plan that has no scan left. */
  public Batches run(Plan local) {
    return local instanceof Plan.Leaf leaf ? open(leaf) : execution.run(local, this::open);
  }

  /** Names some rows for a plan. They are closed with the query, if not before. */
  public Plan.Input input(List<Type> types, Batches rows) {
    inputs.add(rows);
    return new Plan.Input(inputs.size() - 1, types);
  }

  /** A scan's rows from {@code fromSeq} up to the query's watermark. */
  public ReadPlan plan(long fromSeq, Plan.Scan scan) {
    return WinnowException.await(
        ReadPlan.of(shared.reads().volumes(), state(), fromSeq, watermark(), scan));
  }

  public ExpiryBound floorOf(Plan.Scan scan) {
    return state().catalog().floorOf(scan.table().id());
  }

  public RowEstimate estimate(Plan.Scan scan) {
    return estimates.computeIfAbsent(scan, _ -> RowEstimate.of(this, scan));
  }

  /** The rows that the key shards named. */
  public ReadPlan plan(long table, KeyLookup.Winners winners) {
    return WinnowException.await(
        ReadPlan.of(shared.reads().volumes(), state(), watermark(), table, winners));
  }

  /** Where a scan's rows of some keys are, at the query's watermark. */
  public KeyLookup.Winners winners(Plan.Scan scan, BytesColumn keys) {
    return ExpiredRows.hide(state(), watermark(), scan.table().id(), winnersEver(scan, keys));
  }

  /** The same with those that have expired. */
  KeyLookup.Winners winnersEver(Plan.Scan scan, BytesColumn keys) {
    long table = scan.table().id();
    Sought sought = scan.mode() == Plan.Mode.LATEST ? Sought.LATEST : Sought.WINNER;
    ReadPlan.requireReadable(state(), watermark(), table);
    return WinnowException.await(shared.keys().find(state(), watermark(), table, keys, sought));
  }

  /** What a fragment makes on the holders. It is closed with the query, if not before. */
  public RemoteRows remote(Fragment fragment) {
    RemoteRows rows = new RemoteRows(this, fragment);
    inputs.add(rows);
    return rows;
  }

  /** The same, of just the planned rows. */
  public RemoteRows remote(Fragment fragment, ReadPlan plan) {
    RemoteRows rows = new RemoteRows(this, fragment, plan);
    inputs.add(rows);
    return rows;
  }

  /** What so much of this node's memory comes to on the smallest, since any may be a holder. */
  public long onSmallestNode(long ownBytes) {
    return (long)
        ((double) smallestHeapBytes()
            / (double) shared.workspace().heapBytes()
            * (double) ownBytes);
  }

  private long smallestHeapBytes() {
    return Math.min(shared.workspace().heapBytes(), state().cluster().smallestHeapBytes());
  }

  /** A bound plan needs no arguments. */
  public Fragment fragment(Plan plan, List<List<Batch>> broadcast) {
    long weight = PlanWeight.of(plan);
    // Nearly every plan fits any heap, and is spared the walk through the members.

    if (weight > Vectors.maxColumnBytes(0)
        && weight > Vectors.maxColumnBytes(smallestHeapBytes())) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "the constants of a scan take more than %d MB"
              .formatted(Vectors.maxColumnBytes(smallestHeapBytes()) >> 20));
    }
    Batch none = Bindings.NONE.arguments();
    Map<String, String> settings =
        Plans.calls(plan, "current_setting")
            ? bindings.settings()
            : execution.priority().asSettings();
    if (analyzed) {
      settings = new HashMap<>(settings);
      settings.put(Fragment.ANALYZE, "on");
    }
    return new Fragment(
        plan,
        new Bindings(
            none,
            watermark(),
            bindings.zone(),
            bindings.nowMicros(),
            bindings.statementMicros(),
            settings),
        broadcast);
  }

  /** The statement's result. Its first pull starts the work, and its end frees everything. */
  public Batches yielding(Supplier<Batches> start) {
    return new Batches() {
      private @Nullable Batches rows;
      private boolean closed;

      @Override
      public @Nullable Batch next() {
        Batch batch = null;
        try {
          if (!closed) {
            batch = task.get(this::pull);
          }
          return batch;
        } finally {
          if (batch == null) {
            close();
          }
        }
      }

      private @Nullable Batch pull() {
        task.rest(0);
        rows = rows == null ? start.get() : rows;
        Batch batch = unread.next(rows, resultScan);
        task.rest(batch == null ? 0 : outputBytes(batch));
        return batch;
      }

      @Override
      public long heldBytes() {
        return Math.max(0, execution.scratch().heldBytes() - unread.bytesInRoom());
      }

      @Override
      public void close() {
        if (!closed) {
          closed = true;
          try (execution;
              task;
              unread;
              Batches _ = rows) {
            inputs.forEach(Batches::close);
          }
        }
      }
    };
  }

  /** Does all of its work at once, and frees everything. */
  public <T> T once(Supplier<T> work) {
    try (Batches _ = yielding(() -> Batches.of(List.of()))) {
      return task.get(work);
    }
  }

  /** A batch, and the room that its widest row needs while it is written for the client. */
  private static long outputBytes(Batch batch) {
    long bytes = Vectors.heapBytes(batch);
    return bytes < SMALL_BATCH_BYTES
        ? bytes
        : bytes + Math.max(Vectors.widestRow(batch), Vectors.rowBytes(batch));
  }

  private Batches open(Plan.Leaf leaf) {
    return switch (leaf) {
      case Plan.Input input when inputs.get(input.id()) instanceof Rereadable rows ->
          rows.fromStart();
      case Plan.Input input -> inputs.get(input.id());
      case Plan.SystemScan scan -> systemRows().open(scan);
      case Plan.Scan _ -> throw new IllegalStateException("a scan was left on the coordinator");
    };
  }
}

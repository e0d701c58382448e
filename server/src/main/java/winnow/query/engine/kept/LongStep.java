package winnow.query.engine.kept;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.RowFloor;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;
import winnow.query.sql.rel.Rel;

/**
 * Computes runs of one slice over any number of rows. The holders aggregate, as for a query, and so
 * use their segments' totals. It makes a projection, catches up, and fills the gaps of readers.
 */
final class LongStep implements RunSorter.Threads {
  private static final long MOST_ROWS = 1 << 30;

  /** Runs that readers wait for are smaller, so that several threads share the work. */
  private static final int AWAITED_RUNS_PER_RUN = 8;

  /** A group costs its keeper about as much as so many rows do. */
  private static final int ROWS_PER_FEW_GROUPS = 4;

  private static final int TELLING_SAMPLES_PER_RUN = 128;
  private static final int RUN_ROWS_PER_NUMBER_HELD = 8;
  private static final int POOL_BYTES_PER_NUMBER = 512;

  private final Keeper keeper;
  private final KeptSlice slice;
  private final LedgerState state;
  private final KeeperWork.Sort sort;
  private final Bindings bindings;

  /** A reader's condition on the keys needs that reader's bindings, and so its zone. */
  LongStep(
      Keeper keeper, KeptSlice slice, LedgerState state, KeeperWork.Sort sort, Bindings bindings) {
    this.keeper = keeper;
    this.slice = slice;
    this.state = state;
    this.sort = sort;
    this.bindings = bindings;
  }

  /** For how many sequence numbers the rows, or their places, can be held at once. */
  static long numbersHeld(Keeper keeper) {
    return Math.min(
            keeper.workspace().memoryBytes() / POOL_BYTES_PER_NUMBER,
            keeper.runRows() / RUN_ROWS_PER_NUMBER_HELD)
        + 1;
  }

  @Override
  public <T> CompletableFuture<T> submit(Function<Execution, T> work) {
    return keeper.work().submit(sort, bindings, slice, work);
  }

  /** The one run between two watermarks. */
  CompletableFuture<GroupRun> run(long from, long to) {
    return run(slice.layout.stored(), slice.name, from, to);
  }

  /** The same for one reader, of the groups that pass a condition. */
  CompletableFuture<GroupRun> gap(long from, long to, Expr onKeys) {
    return run(slice.layout.stored().narrowed(onKeys), null, from, to);
  }

  /**
   * Starts a few runs that follow each other, and are made side by side. Each ends at the next cut,
   * or before it if it would have too many winners. They may not reach the last cut.
   */
  CompletableFuture<List<CompletableFuture<GroupRun>>> runs(long from, long[] cuts) {
    if (!slice.layout.subtracts() && cuts[0] - from > mostRows()) {
      return submit(execution -> slice.bind(slice.layout.stored(), state, execution))
          .thenCompose(
              plan -> start((Plan.Scan) plan.input(), from, cuts[0], cuts[0], new ArrayList<>()));
    }
    // The short ones after a long one are left to a shared step.
    List<CompletableFuture<GroupRun>> started = new ArrayList<>(List.of(run(from, cuts[0])));
    for (int at = 1;
        at < Math.min(cuts.length, keeper.work().threadsFor(sort))
            && 2 * (cuts[at] - cuts[at - 1]) >= cuts[0] - from
            && cuts[at] - cuts[at - 1] <= mostRows();
        at++) {
      started.add(run(cuts[at - 1], cuts[at]));
    }
    return CompletableFuture.completedFuture(started);
  }

  private long mostRows() {
    return Math.max(keeper.runRows(), slice.rowsPerRun)
        / (sort == KeeperWork.Sort.STEP ? AWAITED_RUNS_PER_RUN : 1);
  }

  /** Numbers say little of a table's rows, so an interval is halved until it has few enough. */
  private CompletableFuture<List<CompletableFuture<GroupRun>>> start(
      Plan.Scan scan, long from, long to, long most, List<CompletableFuture<GroupRun>> started) {
    long mostRows = mostRows();
    if (from == most || started.size() == keeper.work().threadsFor(sort)) {
      return CompletableFuture.completedFuture(started);
    }
    CompletableFuture<Long> rows =
        to - from <= mostRows
            ? CompletableFuture.completedFuture(to - from)
            : plan(from, to, scan).thenApply(ReadPlan::rows);
    return rows.handle((count, failure) -> failure == null ? count : 0)
        .thenCompose(
            count -> {
              if (count > mostRows) {
                return start(scan, from, from + Math.max(mostRows, (to - from) / 2), most, started);
              }
              started.add(run(from, to));
              return start(scan, to, most, most, started);
            });
  }

  private CompletableFuture<GroupRun> run(
      KeptAggregate aggregate, @Nullable String name, long from, long to) {
    RunSorter sorter = new RunSorter(keeper, slice, this);
    GroupRun.Span span = new GroupRun.Span(from, to, keeper.ledger().bookmark(state.index()));
    return fragment(aggregate)
        .thenCompose(
            states ->
                plan(from, to, states.scan())
                    .thenCompose(rows -> add(rows, states, sorter, name != null))
                    .thenCompose(_ -> subtractSuperseded(from, from, to, states, sorter)))
        .thenCompose(_ -> subtractExpired(aggregate, from, to, sorter))
        .thenCompose(_ -> sorter.finish(name, span))
        .whenComplete((_, _) -> sorter.close());
  }

  private CompletableFuture<Fragment> fragment(KeptAggregate aggregate) {
    return submit(execution -> Fragment.of(slice.bind(aggregate, state, execution), bindings));
  }

  /** Long work must not take the room that short reads of the newest rows have to themselves. */
  private CompletableFuture<ReadPlan> plan(long from, long to, Plan.Scan scan) {
    return submit(_ -> ReadPlan.of(keeper.reads().volumes(), state, from, to, scan))
        .thenCompose(planning -> planning)
        .thenApply(
            rows ->
                sort != KeeperWork.Sort.BUILD
                    ? rows
                    : new ReadPlan(
                        rows.ledgerIndex(),
                        Pushdown.UNBOUNDED,
                        Math.max(rows.floor(), rows.firstSeq()),
                        rows.watermark(),
                        rows.table(),
                        rows.parts()));
  }

  private CompletableFuture<?> add(
      ReadPlan rows, Fragment states, RunSorter sorter, boolean isOfAllGroups) {
    long numbers = rows.watermark() - Math.max(rows.floor(), rows.firstSeq());
    return sorter
        .take(keeper.reads().open(rows, states), false)
        .thenRun(
            () -> {
              if (isOfAllGroups) {
                learn(Math.min(rows.rows(), numbers), sorter.received());
              }
            });
  }

  /** Later runs take more rows if those of this one made few groups. */
  private void learn(long rows, long groups) {
    if (rows >= keeper.runRows() / 2) {
      slice.rowsPerRun = Math.min(MOST_ROWS, rows * (keeper.runRows() / 2) / Math.max(1, groups));
    }
    if (rows >= keeper.runRows() / TELLING_SAMPLES_PER_RUN) {
      slice.hasFewGroups = ROWS_PER_FEW_GROUPS * groups * slice.slices <= rows;
    }
  }

  /** The rows from before the run that left {@code latest} from {@code start} on. */
  private CompletableFuture<?> subtractSuperseded(
      long from, long start, long to, Fragment states, RunSorter sorter) {
    if (!slice.layout.subtracts() || from == 0 || start == to) {
      return CompletableFuture.completedFuture(true);
    }
    long floor = floor().at(to);
    long end = Math.min(to, start + numbersHeld(keeper));
    Fragment former = states.inMode(Plan.Mode.UNCANCELLED);
    return keeper
        .reads()
        .superseded(state, slice.table(), start, end, (seq, _) -> seq >= floor && seq < from)
        .thenCompose(rows -> sorter.take(keeper.reads().open(rows, former), true))
        .thenCompose(_ -> subtractSuperseded(from, end, to, states, sorter));
  }

  /** The rows that {@code latest} showed at the run's start, and that expired within it. */
  private CompletableFuture<?> subtractExpired(
      KeptAggregate all, long from, long to, RunSorter sorter) {
    if (!slice.layout.subtracts() || from == 0 || floor().at(from) == floor().at(to)) {
      return CompletableFuture.completedFuture(true);
    }
    Expr below =
        Typing.call(
            "<", List.of(new Expr.Ref(0, Type.INT8), Expr.Literal.of(floor().at(to), Type.INT8)));
    KeptAggregate expired =
        new KeptAggregate(
            all.table(),
            all.mode(),
            Rel.concat(List.of(below), all.terms()),
            all.keys(),
            all.calls());
    return fragment(expired)
        .thenCompose(
            states ->
                plan(0, from, states.scan())
                    .thenCompose(rows -> sorter.take(keeper.reads().open(rows, states), true)));
  }

  private RowFloor floor() {
    return state.catalog().floorOf(slice.table());
  }
}

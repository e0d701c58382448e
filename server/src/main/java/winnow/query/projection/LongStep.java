package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.cluster.ledger.LearntProjection;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.catalog.ExpiryBound;
import winnow.cluster.overlay.Routes;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.plan.Bindings;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.Pushdown;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;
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

  /** With fewer rows to a group, merging the holders' pages on their way saves little. */
  private static final int ROWS_PER_MANY_GROUPS = 8;

  private static final int LARGE_CLUSTER_RUNS_AT_ONCE = 12;

  /** One read makes so many runs at most. */
  private static final int MOST_CUTS = 64;

  private static final int SMALL_BYTES_PER_RUN_ROW = 4;
  private static final int RUNS_PER_LONG_PIECE = 32;
  private static final int TELLING_SAMPLES_PER_RUN = 128;
  private static final int RUN_ROWS_PER_NUMBER_HELD = 8;
  private static final int POOL_BYTES_PER_NUMBER = 512;

  /** Opens its reads. */
  interface Reads {
    ScanCoordinator open(ReadPlan rows, Fragment fragment);
  }

  /** Starts the work on the rows between two watermarks. */
  interface Piece<T> {
    T start(long from, long to);
  }

  private final Keeper keeper;
  private final KeptSlice slice;
  private final LedgerState state;
  private final KeeperWork.Job job;
  private final KeeperWork.Sort sort;
  private final Bindings bindings;
  private final Reads reads;

  /** One for the slice's upkeep, which ends if this node gives the slice up. */
  LongStep(
      Keeper keeper,
      KeptSlice slice,
      LedgerState state,
      KeeperWork.Sort sort,
      Bindings bindings,
      Reads reads) {
    this(
        keeper,
        slice,
        state,
        new KeeperWork.Job(sort, bindings, slice.layout, slice.dropped),
        reads);
  }

  /** A reader's condition on the keys needs that reader's bindings, and so its zone. */
  LongStep(Keeper keeper, KeptSlice slice, LedgerState state, KeeperWork.Job job, Reads reads) {
    this.keeper = keeper;
    this.slice = slice;
    this.state = state;
    this.job = job;
    this.reads = reads;
    sort = job.sort();
    bindings = job.bindings();
  }

  /** For how many sequence numbers the rows, or their places, can be held at once. */
  static long numbersHeld(Keeper keeper) {
    return Math.min(
            keeper.workspace().memoryBytes() / POOL_BYTES_PER_NUMBER,
            keeper.runRows() / RUN_ROWS_PER_NUMBER_HELD)
        + 1;
  }

  /**
   * One that is expected to be small is made of long pieces from the start. Segments are written
   * side by side, so a short piece holds hardly any of them whole, and can use no totals.
   */
  static long firstRowsPerRun(Keeper keeper, Projections.Entry projection) {
    LearntProjection learnt = keeper.ledger().state().learnt().get(-projection.id());
    return learnt != null && learnt.bytes() <= SMALL_BYTES_PER_RUN_ROW * keeper.runRows()
        ? RUNS_PER_LONG_PIECE * keeper.runRows()
        : 0;
  }

  @Override
  public <T> CompletableFuture<T> submit(Function<Execution, T> work) {
    return keeper.work().submit(job, slice, work);
  }

  @Override
  public StopSignal stop() {
    return job.stop();
  }

  /** The one run between two watermarks. */
  CompletableFuture<GroupRun> run(long from, long to) {
    return run(slice.layout.stored(), slice.name, from, to);
  }

  /** The same for another node. It does not outlive its users. */
  CompletableFuture<GroupRun> unnamedRun(long from, long to) {
    return run(slice.layout.stored(), null, from, to);
  }

  /**
   * The same for one reader, of the groups that pass a condition. Gaps have places of their own.
   */
  CompletableFuture<GroupRun> gap(long from, long to, Expr onKeys) {
    return make(slice.layout.stored().narrowed(onKeys), null, from, to);
  }

  /**
   * Starts a few runs that follow each other, and are made side by side. Each ends at the next cut,
   * or before it if it would have too many winners. They may not reach the last cut.
   */
  CompletableFuture<List<CompletableFuture<GroupRun>>> runs(long from, long[] cuts) {
    if (!slice.layout.subtracts() && cuts[0] - from > mostRows()) {
      return bind()
          .thenCompose(
              plan -> startPieces((Plan.Scan) plan.input(), from, cuts[0], mostRows(), this::run));
    }
    long[] ends = endsOfOneRead(from, cuts);
    if (ends.length > 2) {
      return CompletableFuture.completedFuture(
          new CutRead(this, slice.layout.stored(), ends).start());
    }
    List<CompletableFuture<GroupRun>> started = new ArrayList<>(List.of(run(from, cuts[0])));
    for (int at = 1; at < cuts.length && goesBeside(from, cuts, at); at++) {
      started.add(run(cuts[at - 1], cuts[at]));
    }
    return CompletableFuture.completedFuture(started);
  }

  /**
   * Where holders are many, asking them costs more than the rows of a cut do. What {@code latest}
   * shows differs from cut to cut, so each has a read of its own.
   */
  private long[] endsOfOneRead(long from, long[] cuts) {
    if (slice.layout.subtracts() || new Routes(keeper.host(), keeper.ledger()).isDirect()) {
      return new long[] {from};
    }
    long most = from + AWAITED_RUNS_PER_RUN * mostRows();
    return LongStream.concat(
            LongStream.of(from), LongStream.of(cuts).takeWhile(cut -> cut <= most).limit(MOST_CUTS))
        .toArray();
  }

  /**
   * Whether the run that ends at this cut starts with the first. A large cluster's runs mostly wait
   * for holders, for longer than it takes the next cut to come, so few at a time would never catch
   * up. Elsewhere the short ones after a long one are left to a shared step.
   */
  private boolean goesBeside(long from, long[] cuts, int at) {
    long numbers = cuts[at] - cuts[at - 1];
    if (numbers > mostRows()) {
      return false;
    } else if (sort == KeeperWork.Sort.STEP && keeper.host().patience().isLargeCluster()) {
      return at < LARGE_CLUSTER_RUNS_AT_ONCE;
    }
    return at < keeper.work().threadsFor(sort) && 2 * numbers >= cuts[0] - from;
  }

  Bindings bindings() {
    return bindings;
  }

  /** What makes the slice's keys and states of a scan. */
  CompletableFuture<Plan.Aggregate> bind() {
    return submit(execution -> slice.bind(slice.layout.stored(), state, execution));
  }

  /** About how many rows one run should be made of. */
  long mostRows() {
    return Math.max(keeper.runRows(), slice.rowsPerRun)
        / (sort == KeeperWork.Sort.STEP ? AWAITED_RUNS_PER_RUN : 1);
  }

  /**
   * Starts one round of pieces that follow each other, and may not reach the end. If they would
   * leave only a little, they take all in even parts. Another round would have most threads idle,
   * and take as long as a full one.
   */
  <T> CompletableFuture<List<T>> startPieces(
      Plan.Scan scan, long from, long to, long mostRows, Piece<T> piece) {
    int threads = keeper.work().threadsFor(sort);
    return rowsOf(scan, from, to)
        .thenCompose(
            rows -> {
              if (rows <= mostRows) {
                return CompletableFuture.completedFuture(List.of(from, to));
              } else if (2 * rows > 3L * threads * mostRows || to - from > 2 * rows) {
                return halve(scan, new ArrayList<>(List.of(from)), to, to, mostRows);
              }
              return CompletableFuture.completedFuture(
                  IntStream.rangeClosed(0, threads)
                      .mapToObj(at -> from + (to - from) * at / threads)
                      .distinct()
                      .toList());
            })
        .thenApply(
            ends ->
                IntStream.range(1, ends.size())
                    .mapToObj(at -> piece.start(ends.get(at - 1), ends.get(at)))
                    .toList());
  }

  /** At most how many rows a run between two watermarks is made of. */
  CompletableFuture<Long> rowsOf(long from, long to) {
    return bind().thenCompose(plan -> rowsOf((Plan.Scan) plan.input(), from, to));
  }

  /**
   * Whether a {@link #gap} has few rows, or under one in so many of all that pass the condition.
   */
  CompletableFuture<Boolean> isShortGap(long from, long to, Expr onKeys, long fewRows, int part) {
    return fragment(slice.layout.stored().narrowed(onKeys))
        .thenCompose(
            states ->
                rowsOf(states.scan(), from, to)
                    .thenApply(rows -> Math.min(rows, to - from))
                    .thenCompose(
                        rows ->
                            rows <= fewRows || rows > to / part
                                ? CompletableFuture.completedFuture(rows <= fewRows)
                                : rowsOf(states.scan(), 0, to)
                                    .thenApply(all -> rows <= all / part)));
  }

  /** 0 if they cannot be counted, which leaves the error to the run. */
  private CompletableFuture<Long> rowsOf(Plan.Scan scan, long from, long to) {
    return plan(from, to, scan).thenApply(ReadPlan::rows).exceptionally(_ -> 0L);
  }

  /** Numbers say little of a table's rows, so an interval is halved until it has few enough. */
  private CompletableFuture<List<Long>> halve(
      Plan.Scan scan, List<Long> ends, long to, long most, long mostRows) {
    long from = ends.getLast();
    if (from == most || ends.size() > keeper.work().threadsFor(sort)) {
      return CompletableFuture.completedFuture(ends);
    }
    CompletableFuture<Long> rows =
        to - from <= mostRows
            ? CompletableFuture.completedFuture(to - from)
            : rowsOf(scan, from, to);
    return rows.thenCompose(
        count -> {
          if (count > mostRows) {
            return halve(scan, ends, from + Math.max(mostRows, (to - from) / 2), most, mostRows);
          }
          ends.add(to);
          return halve(scan, ends, most, most, mostRows);
        });
  }

  private CompletableFuture<GroupRun> run(
      KeptAggregate aggregate, @Nullable String name, long from, long to) {
    return keeper.work().runs.run(sort, stop(), () -> make(aggregate, name, from, to));
  }

  private CompletableFuture<GroupRun> make(
      KeptAggregate aggregate, @Nullable String name, long from, long to) {
    GroupRun.Span span = span(from, to);
    RunSorter sorter = newSorter();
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

  RunSorter newSorter() {
    return newSorterOf(1);
  }

  /** One of so many that are filled side by side. A few take all the memory that they may. */
  RunSorter newSorterOf(int count) {
    return new RunSorter(keeper, slice, this, Math.ceilDiv(count, AWAITED_RUNS_PER_RUN));
  }

  GroupRun.Span span(long from, long to) {
    return new GroupRun.Span(from, to, keeper.ledger().bookmark(state.index()));
  }

  /** Hands over the rows between two watermarks page by page, and says about how many they were. */
  CompletableFuture<Long> readRows(
      long from, long to, Plan.Scan scan, Function<List<Batch>, CompletableFuture<?>> take) {
    return plan(from, to, scan)
        .thenCompose(
            rows ->
                KeeperWork.drain(reads.open(rows, Fragment.of(scan, bindings)), stop(), take)
                    .thenApply(_ -> countOf(rows)));
  }

  /** Likewise the keys and states of an aggregate that has the slice's keys first. */
  CompletableFuture<?> readGroups(
      KeptAggregate aggregate,
      long from,
      long to,
      Function<List<Batch>, CompletableFuture<?>> take) {
    LongAdder groups = new LongAdder();
    Function<List<Batch>, CompletableFuture<?>> counted =
        page -> {
          page.forEach(states -> groups.add(states.rows()));
          return take.apply(page);
        };
    return fragment(aggregate)
        .thenCompose(
            states ->
                plan(from, to, states.scan())
                    .thenCompose(
                        rows ->
                            KeeperWork.drain(reads.open(rows, states), stop(), counted)
                                .thenRun(() -> learn(countOf(rows), groups.sum()))));
  }

  /** The run of a sorter that was given all groups between two watermarks. */
  CompletableFuture<GroupRun> finish(RunSorter sorter, long from, long to) {
    return sorter.finish(slice.name, span(from, to));
  }

  /** The run of a sorter that was given the groups of so many rows. */
  CompletableFuture<GroupRun> finish(RunSorter sorter, long rows, GroupRun.Span span) {
    learn(rows, sorter.received());
    return sorter.finish(slice.name, span);
  }

  private static long countOf(ReadPlan rows) {
    return Math.min(rows.rows(), rows.watermark() - Math.max(rows.floor(), rows.firstSeq()));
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
    return sorter
        .take(reads.open(rows, states), false)
        .thenRun(
            () -> {
              if (isOfAllGroups) {
                learn(countOf(rows), sorter.received());
              }
            });
  }

  /** Later runs take more rows if those of this one made few groups. */
  private void learn(long rows, long groups) {
    if (rows >= keeper.runRows() / 2) {
      slice.rowsPerRun = Math.min(MOST_ROWS, rows * (keeper.runRows() / 2) / Math.max(1, groups));
      slice.fillsPieces = groups >= keeper.runRows() / 4;
      slice.hasManyGroups = ROWS_PER_MANY_GROUPS * groups * slice.slices >= rows;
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
    LongAdder amendments = new LongAdder();
    return keeper
        .reads()
        .superseded(
            state,
            slice.table(),
            start,
            end,
            (seq, _) -> {
              boolean wasShown = seq >= floor && seq < from;
              amendments.add(wasShown ? 1 : 0);
              return wasShown;
            })
        .thenCompose(
            rows -> {
              slice.noteAmendments(end - start, amendments.sum());
              return sorter.take(reads.open(rows, former), true);
            })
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
                    .thenCompose(rows -> sorter.take(reads.open(rows, states), true)));
  }

  private ExpiryBound floor() {
    return state.catalog().floorOf(slice.table());
  }
}

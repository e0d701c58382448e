package winnow.query.read;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.RowFilter;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.schedule.WorkKind;
import winnow.rows.segment.Segment;
import winnow.rows.segment.Supply;

/**
 * A holder's work on one request. Workers take morsels of its pieces until none is left, the page
 * is full or the time is up. Each morsel is one step of the scheduler.
 */
final class Turn {
  /** A turn ends after this much work for each thread, so an abandoned read soon stops. */
  private static final long TURN_MILLIS = 250;

  /**
   * Each page repeats the common groups or a whole sketch. A relay waits a little longer than this.
   */
  private static final long GROUPS_TURN_MILLIS = 500;

  /** It also ends so long after its first step, or its coordinator would turn to another holder. */
  private static final long MAX_AGE_MILLIS = 1500;

  /** A morsel is interrupted after this, so that costly expressions hold no thread for long. */
  private static final long STEP_MILLIS = 100;

  /** Extents that are pruned or totaled are taken one after another for this long. */
  private static final long SLICE_MILLIS = 2;

  /** More workers join only while what each is sure to hold stays within this part of the pool. */
  private static final int POOL_PER_TURN = 4;

  /** A request up to this size is not counted, so that it is never refused. */
  private static final long SMALL_REQUEST_BYTES = 64 << 10;

  /** A turn ends when so many extents await their cold bytes. */
  private static final int MOST_COLD_EXTENTS = 32;

  /** One thread's share. What it made counts only together with the rows it covered. */
  private final class Worker {
    final StepWatch watch =
        new StepWatch(scheduler, arrivalMillis + ScanCoordinator.CALL_TIMEOUT_MILLIS, hasSlowPlace);
    final QueryTask task = new QueryTask(execution.scratch(), kind, watch);
    final Sink sink = pipeline.sink(request.pageBytes());
    final BatchPace pace =
        new BatchPace(
            shared.host()::nowMillis,
            sink,
            hopesForShortRows ? Segment.WINDOW_ROWS : pipeline.batchRows());
    final Supply supply = pipeline.supply();
    final Supplier<RowFilter> residual = pipeline.residualFilter();
    final Cutoff.@Nullable Best best =
        pipeline.cutoff() == null ? null : pipeline.cutoff().forWorker();
    final List<ReadPiece> covered = new ArrayList<>();
    final Set<Long> fruitful = new HashSet<>();
    ScanStats stats = ScanStats.ZERO;
    @Nullable ExtentScan current;

    /** A morsel that a step has begun and the next goes on with. */
    @Nullable Morsel interrupted;

    Totaling.@Nullable Feeder feeder;
    long reportedBytes;
    long heldBackBytes;
    long stepMillis;
    int scans;

    void account(ReadPiece piece, ScanStats cost) {
      covered.add(piece);
      if (cost.rowsPassed() > 0) {
        fruitful.add(piece.extent());
      }
      stats = stats.plus(cost);
    }

    /** Adds its growth to the page's, and says whether that is full. */
    boolean fillsPage() {
      long size = sink.sizeBytes();
      long total = pageBytes.addAndGet(size - reportedBytes);
      reportedBytes = size;
      return total >= request.pageBytes() || sink.hasEnough();
    }

    /** A page can end only between scanned batches, so one that outgrows it spoils the turn. */
    void checkOverrun() {
      if (hopesForShortRows
          && (fillsPage() || pipeline.isFull())
          && Math.max(pageBytes.get() - request.pageBytes(), pipeline.excessBytes())
              > Vectors.BATCH_BYTES / 2) {
        requireNonNull(joins).noteWideRows();
        throw new WinnowException(SqlState.UNAVAILABLE, "a join's rows outgrew their page");
      }
    }

    Batch countHeldBack(Batch scanned) {
      heldBackBytes += hopesForShortRows ? 0 : pipeline.heldBackBytes(scanned);
      return scanned;
    }

    boolean mustStop() {
      long now = shared.host().nowMillis();
      watch.noteProgress(now);
      return cancelled
          || fillsPage()
          || pipeline.isFull()
          || heldBackBytes >= request.pageBytes()
          || watch.isAside()
          || now - stepMillis
              >= (scheduler.isInTheWay(kind.priority()) ? SLICE_MILLIS : STEP_MILLIS);
    }
  }

  private final Holder.Shared shared;
  private final Scheduler scheduler;

  private final ScanRequest request;
  private final Execution execution;
  private final Pipeline pipeline;
  private final KeptJoins.@Nullable OfRead joins;

  /** Whether it scans whole batches, although a small side has long values. */
  private final boolean hopesForShortRows;

  private final WorkKind kind;
  private final long place;

  private final CompletableFuture<Page> result = new CompletableFuture<>();
  private final AtomicLong pageBytes = new AtomicLong();
  private final long arrivalMillis;
  private volatile boolean cancelled;
  private volatile boolean hasSlowPlace;

  // Guarded by this.
  private final ExtentQueue extents;
  private final TreeMap<Long, ReadPiece> covered = new TreeMap<>();
  private final Set<Long> fruitful = new TreeSet<>();
  private final List<Batch> batches = new ArrayList<>();
  private final List<Page.Lack> lacking = new ArrayList<>();
  private ScanStats stats = ScanStats.ZERO;
  private @Nullable WinnowException failure;
  private boolean stopping;
  private int workers = 1;
  private int enlisted = 1;
  private int contributors;
  private int coldExtents;
  private long busyMillis;
  private long firstStepMillis = Long.MAX_VALUE;

  Turn(
      Holder.Shared shared,
      Scheduler scheduler,
      LedgerState state,
      ScanRequest request,
      KeptJoins.@Nullable OfRead joins) {
    this.joins = joins;
    this.shared = shared;
    this.scheduler = scheduler;

    this.request = request;
    ReadPlan.requireReadable(state, request.watermark(), request.fragment().scan().table().id());
    Fragment fragment = joins == null ? request.fragment() : joins.fragment();
    execution =
        joins == null ? open(shared.workspace(), fragment) : joins.openTurn(shared.workspace());
    try {
      reserve(execution, shared.latest().heapBytes());
      pipeline = new Pipeline(fragment, execution, shared.workspace().memoryBytes());
    } catch (RuntimeException | StackOverflowError failure) {
      execution.close();
      throw failure;
    }
    hopesForShortRows = joins != null && !joins.yieldsWideRows() && pipeline.joinsWideRows();
    List<ReadPiece> pieces =
        pipeline.cutoff() == null ? request.pieces() : pipeline.cutoff().arrange(request.pieces());
    extents = new ExtentQueue(shared, state, request, pipeline, pieces);
    arrivalMillis = shared.host().nowMillis();
    kind = request.kind();
    place = scheduler.nextPlace();
  }

  /** An execution that has reserved the fragment's own memory. */
  static Execution open(Workspace workspace, Fragment fragment) {
    Execution execution = workspace.open(fragment.bindings());
    reserve(execution, fragment.sizeBytes());
    return execution;
  }

  private static void reserve(Execution execution, long bytes) {
    if (bytes > SMALL_REQUEST_BYTES && !execution.scratch().reserve().tryRequire(bytes)) {
      throw new WinnowException(SqlState.UNAVAILABLE, "its queries have no memory left");
    }
  }

  /**
   * Whether it may have failed only for scanning too many rows at once, which the next will not.
   */
  boolean overran() {
    return hopesForShortRows && requireNonNull(joins).yieldsWideRows() && !cancelled;
  }

  long read() {
    return request.read();
  }

  /** With a place among the {@link SlowReads}, it has one worker, which can always stand aside. */
  CompletableFuture<Page> start(boolean withSlowPlace) {
    hasSlowPlace = withSlowPlace;
    scheduler.submit(kind, place, () -> step(new Worker()));
    return result;
  }

  /** Whoever still waits for the page, as an earlier run of its coordinator may, asks again. */
  void cancelIfOf(long read) {
    if (read == request.read()) {
      cancelled = true;
      stop(null, new WinnowException(SqlState.UNAVAILABLE, "the read was cancelled"));
      execution.scratch().stop();
    }
  }

  private void step(Worker worker) {
    try {
      if (workOn(worker)) {
        scheduler.add(kind, place, () -> step(worker));
        return;
      }
    } catch (ExtentScan.Unreadable unreadable) {
      // Its sink may hold part of a morsel, so all that it covered is asked for again.
      WinnowException refusal = worker.task.refusal();
      stop(refusal == null && !unreadable.awaitsBytes() ? unreadable.lack() : null, refusal);
    } catch (RuntimeException | StackOverflowError error) {
      stop(null, WinnowException.of(error));
    } catch (OutOfMemoryError error) {
      stop(
          null,
          new WinnowException(SqlState.OUT_OF_MEMORY, "out of memory in a scan", null, error));
    }
    worker.sink.close();
    worker.task.close();
    if (leave()) {
      finish();
    }
  }

  /** False when the worker is done, and has handed in what it made. */
  private boolean workOn(Worker worker) {
    worker.watch.noteProgress(shared.host().nowMillis());
    long startMicros = shared.host().cpuMicros();
    try {
      return worker.task.step(
          () -> {
            boolean more = scanOne(worker);
            if (more) {
              worker.task.rest(0);
            } else if (!cancelled) {
              contribute(worker, worker.sink.finish());
            }
            return more;
          });
    } finally {
      worker.watch.endStep();
      noteTime(shared.host().cpuMicros() - startMicros);
    }
  }

  /** Works for one slice, or one morsel if that is longer. False when the worker is done. */
  private boolean scanOne(Worker worker) {
    worker.stepMillis = shared.host().nowMillis();
    if (worker.interrupted != null && !isStopping()) {
      scan(worker, worker.interrupted);
      return endStep(worker);
    }
    for (ExtentScan extent = choose(worker); extent != null; extent = choose(worker)) {
      boolean scanned = take(worker, extent);
      if (scanned || shared.host().nowMillis() - worker.stepMillis >= SLICE_MILLIS) {
        return endStep(worker);
      }
    }
    return false;
  }

  private boolean endStep(Worker worker) {
    // A turn that ended for the time that its join's table took would cover hardly any rows.
    boolean setsUp = pipeline.hasSetUp() && worker.scans == 1;
    boolean more =
        proceed(worker.fillsPage(), setsUp ? shared.host().nowMillis() : worker.stepMillis);
    enlist();
    return more;
  }

  /** Takes an extent's totals or its next morsel, and says whether that was much work. */
  private boolean take(Worker worker, ExtentScan extent) {
    Totaling totaling = pipeline.totaling();
    Totaling.Found totals;
    Morsel morsel;
    try {
      totals = totaling == null ? null : extent.takeTotals(totaling);
      morsel = extent.nextMorsel();
    } catch (ExtentScan.Unreadable unreadable) {
      note(unreadable);
      return false;
    }
    if (totaling != null && totals != null) {
      worker.feeder = worker.feeder == null ? totaling.new Feeder() : worker.feeder;
      ReadPiece all = extent.piece();
      worker.account(all, worker.feeder.feed(totals, all.rows(), worker.sink::addStates));
      return totals.size() > Segment.WINDOW_ROWS;
    }
    if (morsel == null) {
      return false;
    }
    if (!morsel.mayYield()) {
      worker.account(morsel.covered(), morsel.stats());
      return false;
    }
    enlist();
    scan(worker, morsel);
    return true;
  }

  private void scan(Worker worker, Morsel morsel) {
    worker.scans++;
    worker.heldBackBytes = 0;
    pipeline.feed(
        Streams.map(
            morsel.until(
                worker::mustStop, worker.best, worker.supply, worker.pace, worker.residual),
            worker::countHeldBack),
        worker.sink,
        worker::checkOverrun);
    worker.interrupted = morsel.wasCutShort() ? morsel : null;
    if (worker.interrupted == null) {
      worker.account(morsel.covered(), morsel.stats());
    }
  }

  private synchronized @Nullable ExtentScan choose(Worker worker) {
    if (stopping) {
      return null;
    }
    worker.current = extents.after(worker.current);
    return worker.current;
  }

  /**
   * Adds a worker while threads are idle or work at a lower priority, if the rows found or the time
   * spent would repay it. On a busy node, more would only add work.
   */
  private synchronized void enlist() {
    if (hasSlowPlace || !scheduler.hasThreadFor(kind.priority())) {
      return;
    }
    if (extents.hasWork()
        && (extents.likelyRows() / pipeline.rowsPerWorker() > enlisted
            || busyMillis / pipeline.millisPerWorker() >= enlisted)
        && !stopping
        && !request.isLookup()
        && (enlisted + 1) * pipeline.bytesPerWorker()
            <= shared.workspace().memoryBytes() / POOL_PER_TURN
        && (!pipeline.collectsText() || enlisted < shared.workspace().roomForScans())
        && pageBytes.get() < request.pageBytes() / 2) {
      workers++;
      enlisted++;
      scheduler.submit(kind, place, () -> step(new Worker()));
    }
  }

  private synchronized boolean proceed(boolean full, long stepMillis) {
    long now = shared.host().nowMillis();
    busyMillis += now - stepMillis;
    firstStepMillis = Math.min(firstStepMillis, stepMillis);
    // Threads beyond the cores are there for other requests, and give this one no more time.
    int threads = Math.min(scheduler.threads(), Math.max(enlisted, shared.host().cores()));
    // Starved threads would repeat the common groups more often. But relays wait by the clock.
    long workedMillis =
        pipeline.aggregates() && !shared.host().patience().isLargeCluster()
            ? stats.cpuMicros() / 1000
            : busyMillis;
    stopping |=
        full
            || workedMillis >= (pipeline.aggregates() ? GROUPS_TURN_MILLIS : TURN_MILLIS) * threads
            || now - firstStepMillis >= MAX_AGE_MILLIS;
    return !stopping;
  }

  private synchronized boolean isStopping() {
    return stopping;
  }

  private synchronized void noteTime(long cpuMicros) {
    stats = stats.plus(ScanStats.ofTime(cpuMicros));
  }

  private synchronized void contribute(Worker worker, List<Batch> made) {
    if (worker.interrupted != null) {
      worker.account(worker.interrupted.covered(), worker.interrupted.stats());
    }
    worker.covered.forEach(piece -> covered.merge(piece.extent(), piece, ReadPiece::plus));
    fruitful.addAll(worker.fruitful);
    stats = stats.plus(worker.stats);
    batches.addAll(made);
    contributors += made.isEmpty() ? 0 : 1;
  }

  private synchronized void note(ExtentScan.Unreadable unreadable) {
    if (unreadable.awaitsBytes()) {
      stopping |= ++coldExtents >= MOST_COLD_EXTENTS;
    } else {
      lacking.add(unreadable.lack());
    }
  }

  private synchronized void stop(Page.@Nullable Lack lack, @Nullable WinnowException error) {
    stopping = true;
    failure = failure == null ? error : failure;
    if (lack != null) {
      lacking.add(lack);
    }
  }

  private synchronized boolean leave() {
    return --workers == 0;
  }

  /** Runs on the last worker to leave. */
  private void finish() {
    try (execution) {
      extents.close();
      if (failure != null) {
        throw failure;
      }
      List<Batch> rows = contributors > 1 ? pipeline.combine(batches, stats.rowsPassed()) : batches;
      long[] yielding = fruitful.stream().mapToLong(Long::longValue).toArray();
      Page page = new Page(List.copyOf(covered.values()), yielding, rows, lacking, stats, false);
      result.complete(page.isWiderThan(request.wideBytes()) ? Page.WITHHELD : page);
    } catch (RuntimeException error) {
      result.completeExceptionally(WinnowException.of(error));
    }
  }
}

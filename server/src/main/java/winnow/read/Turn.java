package winnow.read;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.exec.Execution;
import winnow.ledger.LedgerState;
import winnow.row.Batch;
import winnow.row.SqlState;
import winnow.row.WinnowException;
import winnow.segment.Supply;

/**
 * A holder's work on one request. Workers take morsels of its pieces until none is left, the page
 * is full or the time is up. Each morsel is one step of the scheduler.
 */
final class Turn {
  /** A turn ends after this much work for each thread, so an abandoned read soon stops. */
  private static final long TURN_MILLIS = 250;

  /** It also ends at this age, before its coordinator would turn to another holder. */
  private static final long MAX_AGE_MILLIS = 1500;

  /** A morsel is cut short after this, so that costly expressions hold no thread for long. */
  private static final long STEP_MILLIS = 200;

  private static final long MAX_PENALTY_MILLIS = 200;

  /** One thread's share. What it made counts only together with the rows it covered. */
  private final class Worker {
    final Sink sink = pipeline.sink();
    final Supply supply = pipeline.supply();
    final @Nullable Cutoff cutoff = Cutoff.of(request.fragment().plan());
    final List<Piece> covered = new ArrayList<>();
    ScanStats stats = ScanStats.ZERO;
    @Nullable ExtentScan current;
    long reportedBytes;
    long stepMillis;

    /** Adds its growth to the page's, and says whether that is full. */
    boolean fillsPage() {
      long size = sink.sizeBytes();
      long total = pageBytes.addAndGet(size - reportedBytes);
      reportedBytes = size;
      return total >= request.pageBytes() || sink.hasEnough();
    }

    boolean mustStop() {
      return fillsPage() || shared.host().nowMillis() - stepMillis >= STEP_MILLIS;
    }
  }

  private final Holder.Shared shared;
  private final Scheduler scheduler;
  private final LedgerState state;
  private final ScanRequest request;
  private final Execution execution;
  private final Pipeline pipeline;
  private final CompletableFuture<Page> result = new CompletableFuture<>();
  private final AtomicLong pageBytes = new AtomicLong();
  private final long arrivalMillis;

  // Guarded by this.
  private final List<ExtentScan> started = new ArrayList<>();
  private final TreeMap<Long, Piece> covered = new TreeMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private final List<Page.Lack> lacking = new ArrayList<>();
  private ScanStats stats = ScanStats.ZERO;
  private @Nullable WinnowException failure;
  private boolean stopping;
  private int workers = 1;
  private int contributors;
  private long busyMillis;

  Turn(Holder.Shared shared, Scheduler scheduler, LedgerState state, ScanRequest request) {
    this.shared = shared;
    this.scheduler = scheduler;
    this.state = state;
    this.request = request;
    ReadPlan.requireReadable(state, request.watermark(), request.fragment().scan().table().id());
    execution = shared.workspace().open(request.fragment().bindings());
    pipeline = new Pipeline(request.fragment(), execution);
    arrivalMillis = shared.host().nowMillis();
  }

  CompletableFuture<Page> start() {
    scheduler.submit(penaltyMillis(), () -> step(new Worker()));
    return result;
  }

  private void step(Worker worker) {
    try {
      if (scanOne(worker)) {
        scheduler.add(penaltyMillis(), () -> step(worker));
        return;
      }
      contribute(worker, worker.sink.finish());
    } catch (ExtentScan.Unreadable unreadable) {
      // Its sink may hold part of a morsel, so all that it covered is asked for again.
      stop(unreadable.lack(), null);
    } catch (RuntimeException | StackOverflowError error) {
      stop(null, WinnowException.of(error));
    } catch (OutOfMemoryError error) {
      stop(
          null,
          new WinnowException(SqlState.OUT_OF_MEMORY, "out of memory in a scan", null, error));
    }
    worker.sink.close();
    if (leave()) {
      finish();
    }
  }

  /** Scans up to one morsel, after any number that the summaries rule out. */
  private boolean scanOne(Worker worker) {
    for (ExtentScan extent = choose(worker); extent != null; extent = choose(worker)) {
      worker.current = extent;
      Morsel morsel;
      try {
        morsel = extent.nextMorsel();
      } catch (ExtentScan.Unreadable unreadable) {
        noteLack(unreadable.lack());
        continue;
      }
      if (morsel != null) {
        boolean real = morsel.mayYield();
        if (real) {
          enlist();
          worker.stepMillis = shared.host().nowMillis();
          pipeline.feed(morsel.until(worker::mustStop, worker.cutoff, worker.supply), worker.sink);
        }
        worker.covered.add(morsel.covered());
        worker.stats = worker.stats.plus(morsel.stats());
        if (real) {
          return proceed(worker.fillsPage(), worker.stepMillis);
        }
      }
    }
    return false;
  }

  /**
   * A worker keeps to one extent while others are left, since each dictionary costs it some work.
   * At the end all help with whichever has the most to do.
   */
  private synchronized @Nullable ExtentScan choose(Worker worker) {
    if (stopping) {
      return null;
    }
    if (worker.current != null && worker.current.rowsLeft() > 0) {
      return worker.current;
    }
    if (started.size() < request.pieces().size()) {
      Piece piece = request.pieces().get(started.size());
      started.add(new ExtentScan(shared.store(), state, request, pipeline, piece));
      return started.getLast();
    }
    ExtentScan longest = null;
    for (ExtentScan extent : started) {
      if (extent.rowsLeft() > (longest == null ? 0 : longest.rowsLeft())) {
        longest = extent;
      }
    }
    return longest;
  }

  /** Adds a worker while threads are idle. On a busy node, more would only add work. */
  private synchronized void enlist() {
    boolean hasWork =
        started.size() < request.pieces().size()
            || started.stream().anyMatch(extent -> extent.rowsLeft() > 0);
    if (hasWork
        && !stopping
        && !request.isLookup()
        && pageBytes.get() < request.pageBytes() / 2
        && scheduler.hasIdleThread()) {
      workers++;
      scheduler.submit(penaltyMillis(), () -> step(new Worker()));
    }
  }

  private synchronized boolean proceed(boolean full, long stepMillis) {
    long now = shared.host().nowMillis();
    busyMillis += now - stepMillis;

    stopping |=
        full
            || busyMillis >= TURN_MILLIS * scheduler.threads()
            || now - arrivalMillis >= MAX_AGE_MILLIS;
    return !stopping;
  }

  private synchronized long penaltyMillis() {
    return Math.min(MAX_PENALTY_MILLIS, 10L * request.turn() + busyMillis / 4);
  }

  private synchronized void contribute(Worker worker, List<Batch> made) {
    worker.covered.forEach(piece -> covered.merge(piece.extent(), piece, Piece::plus));
    stats = stats.plus(worker.stats);
    batches.addAll(made);
    contributors += made.isEmpty() ? 0 : 1;
  }

  private synchronized void noteLack(Page.Lack lack) {
    lacking.add(lack);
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
      started.forEach(ExtentScan::close);
      if (failure != null) {
        throw failure;
      }
      List<Batch> rows = contributors > 1 ? pipeline.combine(batches) : batches;
      result.complete(new Page(List.copyOf(covered.values()), rows, lacking, stats));
    } catch (RuntimeException error) {
      result.completeExceptionally(WinnowException.of(error));
    }
  }
}

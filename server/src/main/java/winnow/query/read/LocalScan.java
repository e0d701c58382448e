package winnow.query.read;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Effort;
import winnow.cluster.ledger.LedgerState;
import winnow.query.exec.Execution;
import winnow.query.exec.RowFilter;
import winnow.rows.segment.Supply;

/**
 * Runs a fragment over this node's own copies, on the threads that use its rows. Unlike a {@link
 * ScanCoordinator} it makes no pages, so the rows stay in the processor's cache, and each thread
 * sets its operators up once. Safe from any thread.
 */
public final class LocalScan {
  /** A thread passes its groups on when they take this much, or this part of the pool. */
  private static final long MAX_GROUP_BYTES = 8 << 20;

  private static final int POOL_PER_GROUPS = 48;

  private final Holder.Shared shared;
  private final ReadPlan plan;
  private final Execution execution;
  private final Pipeline pipeline;
  private volatile boolean stopped;

  // Guarded by this.
  private final ExtentQueue extents;
  private final Map<Long, ReadPiece> covered = new HashMap<>();
  private final Set<Long> unreadable = new HashSet<>();
  private int threads;
  private boolean ended;

  LocalScan(Holder.Shared shared, LedgerState state, ReadPlan plan, Fragment fragment) {
    ReadPlan.requireReadable(state, plan.watermark(), plan.table());
    List<ReadPiece> pieces = plan.parts().stream().map(ReadPlan.Part::piece).toList();
    this.shared = shared;
    this.plan = plan;
    ScanRequest request =
        new ScanRequest(
            0,
            plan.ledgerIndex(),
            plan.firstSeq(),
            plan.floor(),
            plan.watermark(),
            fragment,
            pieces,
            0,
            0,
            0);
    this.execution = shared.workspace().open(fragment.bindings());
    this.pipeline = new Pipeline(fragment, execution, shared.workspace().memoryBytes());
    this.extents = new ExtentQueue(shared, state, request, pipeline, pieces);
  }

  /**
   * Scans beside any other threads until no rows are left. The consumer may keep no array of longs
   * or of codes.
   *
   * @return for the last thread to end, the rows that have to be read from other copies
   */
  public ReadPlan run(Consumer<Batch> consumer) {
    if (!enter()) {
      return plan.with(List.of());
    }
    List<ReadPlan.Part> unread;
    long groupBytes = Math.min(MAX_GROUP_BYTES, shared.workspace().memoryBytes() / POOL_PER_GROUPS);
    try (Sink sink = pipeline.sinkInto(consumer, groupBytes)) {
      pipeline.feed(new Scanned(sink), sink);
      sink.finish();
    } finally {
      unread = leave();
    }
    return plan.with(unread);
  }

  /** Makes its threads fail soon. */
  public void stop() {
    stopped = true;
    execution.scratch().stop();
  }

  private synchronized boolean enter() {
    threads += ended ? 0 : 1;
    return !ended;
  }

  private synchronized List<ReadPlan.Part> leave() {
    if (--threads > 0) {
      return List.of();
    }
    ended = true;
    try (execution) {
      extents.close();
    }
    return plan.only(unreadable).parts().stream()
        .map(part -> new ReadPlan.Part(notCovered(part.piece()), part.holders()))
        .filter(part -> !part.piece().isEmpty())
        .toList();
  }

  private ReadPiece notCovered(ReadPiece piece) {
    ReadPiece done = covered.get(piece.extent());
    return done == null ? piece : piece.minus(done);
  }

  private synchronized @Nullable ExtentScan after(@Nullable ExtentScan current) {
    return extents.after(current);
  }

  private synchronized void cover(ReadPiece piece) {
    covered.merge(piece.extent(), piece, ReadPiece::plus);
  }

  private synchronized void giveUp(long extent) {
    unreadable.add(extent);
  }

  /** One thread's rows, from morsel after morsel. */
  private final class Scanned implements Batches {
    private final Supply supply = Supply.reusing();
    private final Supplier<RowFilter> residual = pipeline.residualFilter();
    private final BatchPace pace;
    private @Nullable ExtentScan extent;
    private @Nullable Morsel morsel;

    Scanned(Sink sink) {
      pace = new BatchPace(shared.host()::nowMillis, sink, pipeline.batchRows());
    }

    @Override
    public @Nullable Batch next() {
      while (true) {
        // This also throws a refusal of memory again, which a morsel reports as an unreadable copy.
        Effort.check();
        if (stopped) {
          throw Effort.canceled();
        }
        try {
          if (morsel != null) {
            Batch batch = nextOf(morsel);
            if (batch != null) {
              return batch;
            }
          } else if ((extent = after(extent)) != null) {
            resume(extent.nextMorsel());
          } else {
            return null;
          }
        } catch (ExtentScan.Unreadable failure) {
          giveUp(failure.lack().extent());
          morsel = null;
        }
      }
    }

    private @Nullable Batch nextOf(Morsel current) {
      Batch batch = current.next();
      if (batch == null) {
        cover(current.covered());
        resume(current.wasCutShort() ? current : null);
      }
      return batch;
    }

    /** A morsel pauses after each batch, so that what it covered is known if the next one fails. */
    private void resume(@Nullable Morsel next) {
      morsel = next;
      if (next != null) {
        next.until(() -> true, null, supply, pace, residual);
      }
    }
  }
}

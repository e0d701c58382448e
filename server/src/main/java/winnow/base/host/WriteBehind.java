package winnow.base.host;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Sends one file's writes to the disk in small steps. Every log's fsync, and so every
 * acknowledgement, waits behind whatever is in the disk's queue, which a large file would fill.
 */
final class WriteBehind {
  static final long STEP_BYTES = 1 << 20;

  /** A writer that is this far ahead of the disk waits for it. */
  static final int MAX_WAITING_STEPS = 3;

  /** Linux itself writes out what has waited for 30 s. */
  private static final Duration SYNC_PATIENCE = Duration.ofSeconds(20);

  /** Returns when a range of the file has reached the disk. */
  interface Step {
    void send(long from, long to);
  }

  private final DiskTurns turns;
  private final Step step;
  private final Semaphore room = new Semaphore(MAX_WAITING_STEPS);
  private volatile CompletableFuture<?> lastDeferred = CompletableFuture.completedFuture(true);
  private long unsentBytes;
  private long from = Long.MAX_VALUE;
  private long to;

  WriteBehind(DiskTurns turns, Step step) {
    this.turns = turns;
    this.step = step;
  }

  synchronized void wrote(long position, long bytes, boolean deferrable) {
    from = Math.min(from, position);
    to = Math.max(to, position + bytes);
    unsentBytes += bytes;
    if (unsentBytes >= STEP_BYTES) {
      queue(from, to, deferrable);
      unsentBytes = 0;
      from = Long.MAX_VALUE;
      to = 0;
    }
  }

  /** An fsync would send all deferred steps at once, also those that were added while it waited. */
  void awaitDeferred() {
    if (!lastDeferred.isDone()) {
      turns.awaitFewDeferred(SYNC_PATIENCE);
    }
  }

  private void queue(long start, long end, boolean deferrable) {
    if (deferrable && (turns.favoursFeeds() || !lastDeferred.isDone())) {
      lastDeferred = turns.defer(() -> step.send(start, end));
    } else {
      room.acquireUninterruptibly();
      var _ = turns.send(() -> step.send(start, end)).whenComplete((_, _) -> room.release());
    }
  }
}

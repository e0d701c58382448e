package winnow.base.host;

import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Sends the steps of a disk's large files one at a time, so that they keep its queue short. While
 * it {@link Disk#favourFeeds favours feeds}, it also leaves a congested disk to them between steps.
 * Safe from any thread.
 */
final class DiskTurns {
  /** A step that takes longer has stood in the disk's queue, as the feeds' fsyncs then do. */
  private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int REST_PER_DELAY = 2;
  static final Duration LONGEST_REST = Duration.ofMillis(50);

  /** Bounds the wait of an fsync behind deferred steps. */
  private static final long LONGEST_DEFERRAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("write-behind").daemon().factory());

  private record Waiting(Runnable step, long sinceNanos) {}

  private final int mostDeferred;
  private final Monitor monitor = new Monitor();
  private final ArrayDeque<Waiting> usual = new ArrayDeque<>();
  private final ArrayDeque<Waiting> deferred = new ArrayDeque<>();
  private final Monitor.Guard canDefer;
  private volatile boolean favoursFeeds;

  /** A rest would then hold up a writer that feeds wait for. Only the thread uses it. */
  private boolean nearlyFull;

  DiskTurns(int mostDeferred) {
    this.mostDeferred = mostDeferred;
    canDefer = monitor.newGuard(() -> deferred.size() < mostDeferred);
  }

  void favourFeeds(boolean favour) {
    favoursFeeds = favour;
  }

  boolean favoursFeeds() {
    return favoursFeeds;
  }

  CompletableFuture<Void> send(Runnable step) {
    monitor.enter();
    return addAndLeave(usual, step);
  }

  /** Has a step sent when no other waits, or once it is old or many are deferred. */
  CompletableFuture<Void> defer(Runnable step) {
    monitor.enterWhenUninterruptibly(canDefer);
    return addAndLeave(deferred, step);
  }

  private CompletableFuture<Void> addAndLeave(ArrayDeque<Waiting> queue, Runnable step) {
    try {
      return CompletableFuture.runAsync(
          step, task -> queue.add(new Waiting(task, System.nanoTime())));
    } finally {
      monitor.leave();
      THREAD.execute(this::takeTurn);
    }
  }

  private void takeTurn() {
    long startNanos = System.nanoTime();
    next(startNanos).run();
    long delayNanos = System.nanoTime() - startNanos - PROMPT_NANOS;
    if (favoursFeeds && !nearlyFull && delayNanos > 0) {
      Uninterruptibles.sleepUninterruptibly(
          Math.min(REST_PER_DELAY * delayNanos, LONGEST_REST.toNanos()), TimeUnit.NANOSECONDS);
    }
  }

  private Runnable next(long nowNanos) {
    monitor.enter();
    try {
      nearlyFull = deferred.size() > mostDeferred * 7 / 8;
      Waiting oldest = deferred.peek();
      boolean pressing =
          oldest != null
              && (!favoursFeeds
                  || nearlyFull
                  || nowNanos - oldest.sinceNanos > LONGEST_DEFERRAL_NANOS);
      return (pressing || usual.isEmpty() ? deferred : usual).remove().step;
    } finally {
      monitor.leave();
    }
  }
}

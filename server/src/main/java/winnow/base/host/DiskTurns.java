package winnow.base.host;

import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Sends the steps of a disk's large files one at a time, so that they keep its queue short. While
 * it {@link Disk#favourFeeds favours feeds}, it also leaves a congested disk to them between steps.
 * Safe from any thread.
 *
 * <p>Deferred steps sit out a quick disk's slow spell. If that outlasts their room or an fsync's
 * patience, they are repaid: they go first, and their writers may add fewer than are sent.
 */
final class DiskTurns {
  /** A step that takes longer has stood in the disk's queue, as the feeds' fsyncs then do. */
  private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private static final int REST_PER_DELAY = 2;
  static final Duration LONGEST_REST = Duration.ofMillis(50);

  private static final int SPELL_PER_DELAY = 30;
  static final Duration LONGEST_SPELL = Duration.ofMillis(500);

  /** So many prompt steps in a row show a quick disk. Waiting for any other would gain nothing. */
  static final int STEPS_OF_QUICK_DISK = 16;

  private static final int TURNS_PER_USUAL_WHILE_REPAYING = 3;

  /**
   * It leaves judging half of the disk's steps. With a third, feeds fell behind in a long spell.
   */
  private static final double REPAID_PER_STEP = 0.25;

  /** An fsync may send so many deferred steps at once. */
  static final int FEW = 3;

  private final Executor thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("write-behind").daemon().factory());
  private final int mostDeferred;
  private final Monitor monitor = new Monitor();
  private final ArrayDeque<Runnable> usual = new ArrayDeque<>();
  private final ArrayDeque<Runnable> deferred = new ArrayDeque<>();
  private final Monitor.Guard canDefer;
  private final Monitor.Guard cannotWait;
  private volatile boolean favoursFeeds;
  private volatile boolean repaying;

  // Guarded by the monitor.
  private double room;
  private long timesFew;
  private long turns;

  // Only the thread uses these.
  private long spellEndNanos = System.nanoTime();
  private long promptInARow;
  private boolean quick;

  DiskTurns(int mostDeferred) {
    this.mostDeferred = mostDeferred;
    room = mostDeferred;
    canDefer = monitor.newGuard(() -> deferred.size() < room);
    cannotWait = monitor.newGuard(() -> !usual.isEmpty() || !yields());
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

  /** Has a step sent when no other waits and no slow spell lasts, or else when it is repaid. */
  CompletableFuture<Void> defer(Runnable step) {
    monitor.enterWhenUninterruptibly(canDefer);
    return addAndLeave(deferred, step);
  }

  /** Waits until {@link #FEW} steps are deferred. After this long, it has them repaid. */
  void awaitFewDeferred(Duration patience) {
    monitor.enter();
    try {
      long before = timesFew;
      Monitor.Guard few = monitor.newGuard(() -> deferred.size() <= FEW || timesFew > before);
      if (!monitor.waitForUninterruptibly(few, patience)) {
        repay();
        monitor.waitForUninterruptibly(few);
      }
    } finally {
      monitor.leave();
    }
  }

  private CompletableFuture<Void> addAndLeave(ArrayDeque<Runnable> queue, Runnable step) {
    try {
      CompletableFuture<Void> sent = CompletableFuture.runAsync(step, queue::add);
      if (deferred.size() >= mostDeferred) {
        repay();
      }
      return sent;
    } finally {
      monitor.leave();
      thread.execute(this::takeTurn);
    }
  }

  private void repay() {
    if (!repaying) {
      repaying = true;
      room = deferred.size();
    }
  }

  private boolean yields() {
    return favoursFeeds && !repaying;
  }

  private void takeTurn() {
    Runnable step = next();
    long startNanos = System.nanoTime();
    step.run();
    long endNanos = System.nanoTime();
    long delayNanos = endNanos - startNanos - PROMPT_NANOS;
    promptInARow = delayNanos > 0 ? 0 : promptInARow + 1;
    quick = promptInARow >= STEPS_OF_QUICK_DISK || (quick && !repaying);
    if (yields() && delayNanos > 0) {
      long spellNanos = quick ? Math.min(SPELL_PER_DELAY * delayNanos, LONGEST_SPELL.toNanos()) : 0;
      spellEndNanos = endNanos + Math.max(spellEndNanos - endNanos, spellNanos);
      Uninterruptibles.sleepUninterruptibly(
          Math.min(REST_PER_DELAY * delayNanos, LONGEST_REST.toNanos()), TimeUnit.NANOSECONDS);
    }
  }

  private Runnable next() {
    monitor.enter();
    try {
      var _ =
          monitor.waitForUninterruptibly(
              cannotWait, spellEndNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      boolean pressing = repaying ? ++turns % TURNS_PER_USUAL_WHILE_REPAYING > 0 : !favoursFeeds;
      if (!usual.isEmpty() && (deferred.isEmpty() || !pressing)) {
        return usual.remove();
      }
      Runnable step = deferred.remove();
      if (deferred.size() <= FEW) {
        timesFew++;
        repaying = false;
      }
      room = repaying ? room - REPAID_PER_STEP : mostDeferred;
      return step;
    } finally {
      monitor.leave();
    }
  }
}

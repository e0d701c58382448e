package winnow.base.host;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Sends the steps of a disk's large files one at a time, so that they keep its queue short. While
 * it {@link Disk#favourFeeds favours feeds}, it also leaves a congested disk to them between steps.
 * Safe from any thread.
 */
final class DiskTurns {
  /** A step that takes longer has stood in the disk's queue, as the feeds' fsyncs then do. */
  private static final long PROMPT_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int REST_PER_DELAY = 2;
  static final Duration LONGEST_REST = Duration.ofMillis(50);

  private static final Executor THREAD =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("write-behind").daemon().factory());

  private final Queue<Runnable> usual = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> urgent = new ConcurrentLinkedQueue<>();
  private final Semaphore urgentRoom;
  private final int littleRoom;
  private volatile boolean favoursFeeds;

  DiskTurns(int mostUrgent) {
    urgentRoom = new Semaphore(mostUrgent);
    littleRoom = mostUrgent / 8;
  }

  void favourFeeds(boolean favour) {
    favoursFeeds = favour;
  }

  boolean favoursFeeds() {
    return favoursFeeds;
  }

  CompletableFuture<Void> send(Runnable step) {
    return add(usual, step);
  }

  /** Has a step sent before the usual ones. The caller waits only while very many such do. */
  CompletableFuture<Void> sendUrgently(Runnable step) {
    urgentRoom.acquireUninterruptibly();
    return add(urgent, step).whenComplete((_, _) -> urgentRoom.release());
  }

  private CompletableFuture<Void> add(Queue<Runnable> queue, Runnable step) {
    CompletableFuture<Void> sent = CompletableFuture.runAsync(step, queue::add);
    THREAD.execute(this::takeTurn);
    return sent;
  }

  private void takeTurn() {
    long startNanos = System.nanoTime();
    (urgent.isEmpty() ? usual : urgent).remove().run();
    long delayNanos = System.nanoTime() - startNanos - PROMPT_NANOS;
    if (favoursFeeds && delayNanos > 0 && urgentRoom.availablePermits() > littleRoom) {
      Uninterruptibles.sleepUninterruptibly(
          Math.min(REST_PER_DELAY * delayNanos, LONGEST_REST.toNanos()), TimeUnit.NANOSECONDS);
    }
  }
}

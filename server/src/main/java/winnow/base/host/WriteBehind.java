package winnow.base.host;

import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;

/**
 * Sends one file's writes to the disk in small steps. All files of the process take turns, a step
 * at a time. Every log's fsync, and so every acknowledgement, waits behind whatever is in the
 * disk's queue, which several large files at once would fill.
 */
final class WriteBehind {
  static final long STEP_BYTES = 1 << 20;

  /** A writer that is this far ahead of the disk waits for it. */
  static final int MAX_WAITING_STEPS = 3;

  private static final Executor TURNS =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("write-behind").daemon().factory());

  /** Returns when a range of the file has reached the disk. */
  interface Step {
    void send(long from, long to);
  }

  private final Step step;
  private final Semaphore room = new Semaphore(MAX_WAITING_STEPS);
  private long unsentBytes;
  private long from = Long.MAX_VALUE;
  private long to;

  WriteBehind(Step step) {
    this.step = step;
  }

  synchronized void wrote(long position, long bytes) {
    from = Math.min(from, position);
    to = Math.max(to, position + bytes);
    unsentBytes += bytes;
    if (unsentBytes >= STEP_BYTES) {
      queue(from, to);
      unsentBytes = 0;
      from = Long.MAX_VALUE;
      to = 0;
    }
  }

  private void queue(long start, long end) {
    room.acquireUninterruptibly();
    TURNS.execute(
        () -> {
          try {
            step.send(start, end);
          } finally {
            room.release();
          }
        });
  }
}

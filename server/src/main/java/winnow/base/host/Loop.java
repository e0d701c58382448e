package winnow.base.host;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Runs tasks one at a time, in order, so state touched only from one loop needs no lock. A task may
 * use the disk but never waits for a future. A task that throws has broken an invariant, and stops
 * the node.
 */
public interface Loop extends Executor {
  /** A task that has not run yet. */
  interface Timer {
    void cancel();
  }

  Timer after(long delayMillis, Runnable task);

  /** Runs the task again and again, with this pause after each run. */
  default void every(long pauseMillis, Runnable task) {
    after(
        pauseMillis,
        () -> {
          task.run();
          every(pauseMillis, task);
        });
  }

  /** Runs work whose failure is the caller's to handle, and does not stop the node. */
  default <T> CompletableFuture<T> submit(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, this);
  }
}

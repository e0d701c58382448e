package winnow.base.host;

import com.google.common.base.Throwables;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Effort;

/**
 * Makes the calls to temporary files. Nothing can end a thread that is inside a call to a hung
 * disk, so a statement waits for one of these, and can stop waiting. Each holds at most one block
 * then.
 */
public final class DiskThreads {
  private static final int LEAST_THREADS = 4;
  private static final long IDLE_SECONDS = 10;
  private static final long LOOK_MILLIS = 100;

  /** None for a disk that cannot hang. */
  private final @Nullable ThreadPoolExecutor threads;

  public DiskThreads(Disk disk, String name) {
    threads = disk.calls().isPresent() ? pool(name) : null;
  }

  private static ThreadPoolExecutor pool(String name) {
    int size = Math.max(LEAST_THREADS, Runtime.getRuntime().availableProcessors());
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            size,
            size,
            IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().daemon().name(name + "-", 1).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /**
   * Waits for a call, unless the thread is interrupted or its work is stopped first.
   *
   * @param unwanted told if the call still succeeds after that
   */
  public <T> T call(BooleanSupplier stopped, Supplier<T> call, Consumer<T> unwanted) {
    if (threads == null) {
      return call.get();
    }
    CompletableFuture<T> result = new CompletableFuture<>();
    Runnable task = () -> result.completeAsync(call, Runnable::run);
    threads.execute(task);
    try {
      do {
        try {
          return result.get(LOOK_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          // A task that is not the session's own is stopped without an interrupt.
        }
      } while (!stopped.getAsBoolean());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException failed) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(failed.getCause()));
      throw new IllegalStateException(failed);
    }
    threads.remove(task);
    var _ = result.thenAcceptAsync(unwanted, threads);
    throw Effort.canceled();
  }

  public void run(BooleanSupplier stopped, Runnable action) {
    call(
        stopped,
        () -> {
          action.run();
          return action;
        },
        _ -> {});
  }

  /** Does not wait. Closing a file waits for the calls to it. */
  public void close(DiskFile file) {
    if (threads == null) {
      file.close();
    } else {
      var _ = threads.submit(file::close);
    }
  }
}

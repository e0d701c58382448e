package winnow.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The linearizable reads with which writes begin. Each costs four messages or more, which is more
 * than the rest of a small statement. So while many commits are under way, writers wait a moment
 * and share one.
 */
final class SharedReads<T> {
  static final int BUSY_COMMITS = 8;

  private final Supplier<CompletableFuture<T>> reads;
  private final ScheduledExecutorService timers;
  private final long gatherMillis;
  private final AtomicInteger commits = new AtomicInteger();
  private @Nullable CompletableFuture<T> gathering;

  SharedReads(
      Supplier<CompletableFuture<T>> reads, ScheduledExecutorService timers, long gatherMillis) {
    this.reads = reads;
    this.timers = timers;
    this.gatherMillis = gatherMillis;
  }

  void commitBegan() {
    commits.incrementAndGet();
  }

  void commitEnded() {
    commits.decrementAndGet();
  }

  /** The result of a read that starts after this call. Callers share it, so must not end it. */
  CompletableFuture<T> read() {
    return gatherMillis > 0 && commits.get() >= BUSY_COMMITS ? join() : reads.get();
  }

  private synchronized CompletableFuture<T> join() {
    if (gathering == null) {
      CompletableFuture<Boolean> due = new CompletableFuture<>();
      gathering = due.thenCompose(_ -> start());
      timers.schedule(() -> due.complete(true), gatherMillis, MILLISECONDS);
    }
    return gathering;
  }

  private CompletableFuture<T> start() {
    synchronized (this) {
      gathering = null;
    }
    return reads.get();
  }
}

package winnow.query.engine.kept;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Lets a few pieces of work be under way at once, in the order of arrival. Safe from any thread.
 */
final class Places {
  private final IntFunction<Executor> open;
  private final int most;
  private final ArrayDeque<Executor> free = new ArrayDeque<>();
  private final ArrayDeque<CompletableFuture<Executor>> waiting = new ArrayDeque<>();
  private int opened;

  /** {@code open} gives each place its executor, when that is first needed. */
  Places(int most, IntFunction<Executor> open) {
    this.most = most;
    this.open = open;
  }

  /** Starts the work on its place's executor, and frees the place when the result is there. */
  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> work) {
    return take()
        .thenCompose(
            place ->
                CompletableFuture.completedFuture(place)
                    .thenComposeAsync(_ -> work.get(), place)
                    .whenComplete((_, _) -> giveBack(place)));
  }

  private synchronized CompletableFuture<Executor> take() {
    if (free.isEmpty() && opened == most) {
      waiting.add(new CompletableFuture<>());
      return waiting.getLast();
    }
    return CompletableFuture.completedFuture(free.isEmpty() ? open.apply(opened++) : free.pop());
  }

  private void giveBack(Executor place) {
    CompletableFuture<Executor> next;
    synchronized (this) {
      next = waiting.poll();
      if (next == null) {
        free.push(place);
        return;
      }
    }
    next.complete(place);
  }
}

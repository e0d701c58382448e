package winnow.rows.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.base.host.Callbacks;
import winnow.base.host.Loop;

/** Long work in small steps, between which a loop is free for other things. */
final class Steps {
  private Steps() {}

  /** Runs a step for each item, one after another. It stops at the first that fails. */
  static <T> CompletableFuture<Boolean> each(
      Loop loop, Iterable<T> items, Function<T, CompletableFuture<?>> step) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    loop.execute(() -> next(loop, items.iterator(), step, done));
    return done;
  }

  private static <T> void next(
      Loop loop,
      Iterator<T> items,
      Function<T, CompletableFuture<?>> step,
      CompletableFuture<Boolean> done) {
    if (items.hasNext()) {
      Callbacks.on(
          loop,
          completedFuture(items.next()).thenCompose(step::apply),
          _ -> next(loop, items, step, done),
          done::completeExceptionally);
    } else {
      done.complete(true);
    }
  }
}

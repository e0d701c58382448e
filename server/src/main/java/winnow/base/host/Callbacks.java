package winnow.base.host;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import winnow.base.row.WinnowException;

/** Continues on a loop when a future completes. */
public final class Callbacks {
  private Callbacks() {}

  /**
   * Runs one of the two as a task of the loop. Unlike with {@code whenCompleteAsync}, what it
   * throws is not swallowed by a future, so a broken invariant stops the node.
   */
  public static <T> void on(
      Loop loop,
      CompletableFuture<T> future,
      Consumer<T> succeeded,
      Consumer<WinnowException> failed) {
    future.whenComplete(
        (result, failure) ->
            loop.execute(
                () -> {
                  if (failure == null) {
                    succeeded.accept(result);
                  } else {
                    failed.accept(WinnowException.of(failure));
                  }
                }));
  }
}

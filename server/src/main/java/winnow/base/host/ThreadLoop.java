package winnow.base.host;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A loop on its own thread, which starts with the first task. */
final class ThreadLoop implements Loop {
  private final DefaultEventExecutor executor;
  private final Consumer<Throwable> onBrokenInvariant;

  ThreadLoop(String name, Consumer<Throwable> onBrokenInvariant) {
    this.executor = new DefaultEventExecutor(new DefaultThreadFactory(name, true));
    this.onBrokenInvariant = onBrokenInvariant;
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> guard(task));
    } catch (RejectedExecutionException _) {
      // The machine was closed, and its work ends with it.
    }
  }

  @Override
  public Timer after(long delayMillis, Runnable task) {
    try {
      Future<?> due = executor.schedule(() -> guard(task), delayMillis, TimeUnit.MILLISECONDS);
      return () -> due.cancel(false);
    } catch (RejectedExecutionException _) {
      return () -> {};
    }
  }

  void stop() {
    executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  void awaitStop() {
    executor.terminationFuture().awaitUninterruptibly();
  }

  private void guard(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error broken) {
      if (!executor.isShuttingDown()) {
        onBrokenInvariant.accept(broken);
      }
    }
  }
}

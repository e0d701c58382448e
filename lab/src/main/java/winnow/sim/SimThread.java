package winnow.sim;

import com.google.common.util.concurrent.Uninterruptibles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;

/**
 * Runs blocking code in simulated time. It runs only as a task of its loop, while the world's
 * thread waits for it, so it pauses and dies with its process, and a seed repeats.
 */
final class SimThread extends Thread {
  /** Unwinds the code when the simulation is over. */
  private static final class Abandoned extends Error {
    private static final long serialVersionUID = 1;
  }

  private final Loop loop;
  private final Runnable work;
  private final Semaphore ownTurn = new Semaphore(0);
  private final Semaphore worldsTurn = new Semaphore(0);
  private boolean isAbandoned;
  private boolean isDone;
  private @Nullable Throwable failure;

  SimThread(Loop loop, String name, Runnable work) {
    super(name);
    this.loop = loop;
    this.work = work;
    setDaemon(true);
    loop.execute(this::resume);
  }

  /** The caller, which must be one. */
  static SimThread current() {
    return (SimThread) currentThread();
  }

  @Override
  public void run() {
    ownTurn.acquireUninterruptibly();
    try {
      requireWanted();
      work.run();
    } catch (RuntimeException | Error thrown) {
      failure = thrown;
    } finally {
      isDone = true;
      worldsTurn.release();
    }
  }

  /** Lets the world go on until the future is done, and returns it. */
  <T> CompletableFuture<T> block(CompletableFuture<T> future) {
    requireWanted();
    future.whenComplete((_, _) -> loop.execute(this::resume));
    worldsTurn.release();
    ownTurn.acquireUninterruptibly();
    requireWanted();
    return future;
  }

  void blockFor(long millis) {
    CompletableFuture<Boolean> due = new CompletableFuture<>();
    loop.after(millis, () -> due.complete(true));
    block(due);
  }

  void abandon() {
    isAbandoned = true;
    resume();
  }

  private void requireWanted() {
    if (isAbandoned) {
      throw new Abandoned();
    }
  }

  private void resume() {
    if (isDone) {
      return;
    }
    ownTurn.release();
    worldsTurn.acquireUninterruptibly();
    if (isDone) {
      Uninterruptibles.joinUninterruptibly(this);
      if (failure != null && !isAbandoned) {
        throw new AssertionError(getName() + " has died", failure);
      }
    }
  }
}

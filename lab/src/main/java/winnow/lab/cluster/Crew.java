package winnow.lab.cluster;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** Threads that work together. The first failure of any of them ends every wait. */
public final class Crew implements AutoCloseable {
  private static final int STACK_BYTES = 512 << 10;

  /** One thread's work. */
  public interface Job {
    void run() throws Exception;
  }

  private final CompletableFuture<?> failure = new CompletableFuture<>();
  private final List<Thread> threads = new CopyOnWriteArrayList<>();

  public CompletableFuture<?> start(String name, Job job) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Runnable guarded =
        () -> {
          try {
            job.run();
            done.complete(true);
          } catch (Exception | Error thrown) {
            failure.completeExceptionally(new IllegalStateException(name + ": " + thrown, thrown));
          }
        };
    threads.add(Thread.ofPlatform().name(name).daemon().stackSize(STACK_BYTES).start(guarded));
    return done;
  }

  public void await(List<? extends CompletableFuture<?>> jobs) {
    CompletableFuture.anyOf(
            failure, CompletableFuture.allOf(jobs.toArray(CompletableFuture[]::new)))
        .join();
  }

  public void failIfAnyFailed() {
    if (failure.isDone()) {
      failure.join();
    }
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }
}

package winnow.base.host;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Lets a thread run the {@link Host#lightLoop light loops} to which it gives tasks, since waking
 * another thread costs more than most of them. It does so only once its own work is done, so they
 * meet none of its locks. In the simulator none of this has any effect.
 */
public final class LightLoops {
  private static final ThreadLocal<@Nullable Executor> CARRIER = new ThreadLocal<>();

  private LightLoops() {}

  /**
   * Runs the work, and then the light loops that it has set going. Neither the work nor its caller
   * may hold a lock throughout, and the work must not wait. A virtual thread only runs the work,
   * since it may be interrupted, or have to queue behind queries.
   */
  public static void carry(Runnable work) {
    if (CARRIER.get() != null || Thread.currentThread().isVirtual()) {
      work.run();
      return;
    }
    Queue<Runnable> loops = new ArrayDeque<>(4);
    CARRIER.set(loops::add);
    try {
      work.run();
    } finally {
      for (Runnable loop = loops.poll(); loop != null; loop = loops.poll()) {
        loop.run();
      }
      CARRIER.set(null);
    }
  }

  /** Has the thread of an executor whose tasks never wait carry light loops from now on. */
  public static void carryOn(Executor thread) {
    thread.execute(() -> CARRIER.set(thread));
  }

  /** What runs a task on this thread after its present work, if it carries light loops. */
  static @Nullable Executor carrier() {
    return CARRIER.get();
  }
}

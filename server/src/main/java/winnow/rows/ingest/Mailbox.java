package winnow.rows.ingest;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import winnow.base.host.Loop;

/**
 * Tasks for the writer's loop that may be left until something else wakes it, since waking a thread
 * costs more than most of them. They run in the order of posting. Safe from any thread.
 */
final class Mailbox {
  private final Loop loop;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean woken = new AtomicBoolean();

  Mailbox(Loop loop) {
    this.loop = loop;
  }

  /** Leaves a task for the next {@link #wake} or {@link #empty}. */
  void post(Runnable task) {
    tasks.add(task);
  }

  /** Has the loop run all that is posted. */
  void wake() {
    if (!tasks.isEmpty() && woken.compareAndSet(false, true)) {
      loop.execute(
          () -> {
            woken.set(false);
            empty();
          });
    }
  }

  /** Runs what is posted by now. Only for a task of the loop's own. */
  void empty() {
    for (int left = tasks.size(); left > 0; left--) {
      tasks.remove().run();
    }
  }
}

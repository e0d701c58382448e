package winnow.rows.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Runs each extent's tasks one at a time and in order. An extent keeps its loop only while it has
 * tasks, so it waits for another's fsync only when every loop is busy. Safe from any thread.
 */
final class LogLoops {
  private static final class Stay {
    final int loop;
    int tasks;

    Stay(int loop) {
      this.loop = loop;
    }
  }

  private final List<? extends Executor> loops;

  // Guarded by this.
  private final Map<Long, Stay> stays = new HashMap<>();
  private final int[] extents;

  LogLoops(List<? extends Executor> loops) {
    this.loops = loops;
    extents = new int[loops.size()];
  }

  void execute(long extent, Runnable task) {
    Stay stay = enter(extent);
    loops
        .get(stay.loop)
        .execute(
            () -> {
              task.run();
              leave(extent, stay);
            });
  }

  private synchronized Stay enter(long extent) {
    Stay stay = stays.computeIfAbsent(extent, _ -> new Stay(takeEmptiest()));
    stay.tasks++;
    return stay;
  }

  private synchronized void leave(long extent, Stay stay) {
    if (--stay.tasks == 0) {
      stays.remove(extent);
      extents[stay.loop]--;
    }
  }

  /** The first of equals, so that a quiet node wakes the same few threads. */
  private int takeEmptiest() {
    int emptiest = 0;
    for (int loop = 1; loop < extents.length; loop++) {
      emptiest = extents[loop] < extents[emptiest] ? loop : emptiest;
    }
    extents[emptiest]++;
    return emptiest;
  }
}

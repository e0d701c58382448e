package winnow.query.read;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import winnow.base.host.Host;
import winnow.base.host.Loop;

/**
 * Runs short steps on a fixed number of loops, the earliest due first. Work that has had more time
 * names a later moment, so new work goes ahead of it and it still gets its turn. Safe from any
 * thread.
 */
final class Scheduler {
  private record Step(long dueMillis, long arrival, Runnable work) {}

  private final Host host;
  private final String name;
  private final int threads;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(
          Comparator.comparingLong(Step::dueMillis).thenComparingLong(Step::arrival));
  private final ArrayDeque<Loop> idle = new ArrayDeque<>();
  private int started;
  private long arrivals;

  Scheduler(Host host, String name, int threads) {
    this.host = host;
    this.name = name;
    this.threads = threads;
  }

  int threads() {
    return threads;
  }

  /** Whether a step would start at once. */
  synchronized boolean hasIdleThread() {
    return !idle.isEmpty() || started < threads;
  }

  void submit(long penaltyMillis, Runnable work) {
    Loop loop;
    synchronized (this) {
      add(penaltyMillis, work);
      loop = idle.isEmpty() && started < threads ? host.loop(name + "-" + started++) : idle.poll();
    }
    if (loop != null) {
      loop.execute(() -> runNext(loop));
    }
  }

  /** As {@link #submit}, for a running step's successor, which needs no other thread woken. */
  synchronized void add(long penaltyMillis, Runnable work) {
    steps.add(new Step(host.nowMillis() + penaltyMillis, arrivals++, work));
  }

  private void runNext(Loop loop) {
    Step step;
    synchronized (this) {
      step = steps.poll();
      if (step == null) {
        idle.push(loop);
        return;
      }
    }
    step.work.run();
    loop.execute(() -> runNext(loop));
  }
}

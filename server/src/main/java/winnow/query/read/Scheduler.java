package winnow.query.read;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.IntSupplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;

/**
 * Runs short steps on a few loops, the earliest due first. Work that has had more time names a
 * later moment, so new work goes ahead of it and it still gets its turn. Safe from any thread.
 *
 * <p>A step that cannot be short stands aside: it keeps its loop, and another takes its place.
 */
final class Scheduler {
  private static final long HEAP_PER_STEP_ASIDE = 8 << 20;

  private record Step(long dueMillis, long arrival, Runnable work) {}

  private final Host host;
  private final String name;
  private final IntSupplier threads;
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(
          Comparator.comparingLong(Step::dueMillis).thenComparingLong(Step::arrival));
  private final ArrayDeque<Loop> idle = new ArrayDeque<>();
  private int started;
  private int running;
  private int aside;
  private long arrivals;

  Scheduler(Host host, String name, IntSupplier threads) {
    this.host = host;
    this.name = name;
    this.threads = threads;
  }

  int threads() {
    return threads.getAsInt();
  }

  /** Whether a step would start at once. */
  synchronized boolean hasIdleThread() {
    return running < threads() + aside;
  }

  void submit(long penaltyMillis, Runnable work) {
    add(penaltyMillis, work);
    wake();
  }

  private void wake() {
    Loop loop;
    synchronized (this) {
      if (steps.isEmpty() || !hasIdleThread()) {
        return;
      }
      running++;
      loop = idle.isEmpty() ? host.loop(name + "-" + started++) : idle.pop();
    }
    loop.execute(() -> runNext(loop));
  }

  /** For a running step, which calls {@link #rejoin} at its end. False if too many have. */
  boolean standAside() {
    synchronized (this) {
      if (aside >= host.memoryBytes() / HEAP_PER_STEP_ASIDE) {
        return false;
      }
      aside++;
    }
    wake();
    return true;
  }

  synchronized void rejoin() {
    aside--;
  }

  /** As {@link #submit}, for a running step's successor, which needs no other thread woken. */
  synchronized void add(long penaltyMillis, Runnable work) {
    steps.add(new Step(host.nowMillis() + penaltyMillis, arrivals++, work));
  }

  private void runNext(Loop loop) {
    Step step;
    synchronized (this) {
      step = running > threads() + aside ? null : steps.poll();
      if (step == null) {
        running--;
        idle.push(loop);
        return;
      }
    }
    step.work.run();
    loop.execute(() -> runNext(loop));
  }
}

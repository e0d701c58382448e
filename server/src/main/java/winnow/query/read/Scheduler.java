package winnow.query.read;

import com.google.common.collect.EnumMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.function.IntSupplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.query.schedule.FairQueue;
import winnow.query.schedule.Priority;
import winnow.query.schedule.ReaderCores;
import winnow.query.schedule.WorkKind;

/**
 * Runs short steps on a few loops, in the order of a {@link FairQueue}. Safe from any thread.
 *
 * <p>A step that cannot be short stands aside: it keeps its loop, and another takes its place.
 */
final class Scheduler {
  private static final long HEAP_PER_STEP_ASIDE = 8 << 20;

  private record Step(WorkKind kind, Runnable work) {}

  private final Host host;
  private final String name;
  private final IntSupplier threads;
  private final ReaderCores cores;
  private final FairQueue<Step> steps = new FairQueue<>();
  private final ArrayDeque<Loop> idle = new ArrayDeque<>();
  private final Multiset<Priority> atWork = EnumMultiset.create(Priority.class);
  private volatile Priority highestWaiting = Priority.LOW;
  private int started;
  private int running;
  private int aside;
  private long arrivals;

  Scheduler(Host host, String name, ReaderCores cores, IntSupplier threads) {
    this.host = host;
    this.cores = cores;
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

  /** Whether a step would start at once, or take the next thread from a lower priority. */
  synchronized boolean hasThreadFor(Priority priority) {
    return hasIdleThread()
        || atWork.elementSet().stream().anyMatch(other -> other.compareTo(priority) < 0);
  }

  /** Whether a step of this priority keeps one of a higher from a thread. */
  boolean isInTheWay(Priority priority) {
    return highestWaiting.compareTo(priority) > 0;
  }

  /** A place behind all work so far. The steps of one request share theirs, so it ends early. */
  synchronized long nextPlace() {
    return arrivals++;
  }

  void submit(WorkKind kind, long place, Runnable work) {
    add(kind, place, work);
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
  boolean standAside(boolean hasPlace) {
    synchronized (this) {
      if (!hasPlace && aside >= mostAside()) {
        return false;
      }
      aside++;
    }
    wake();
    return true;
  }

  /** Beside those that have a place among the {@link SlowReads}. */
  int mostAside() {
    return Math.toIntExact(host.memoryBytes() / HEAP_PER_STEP_ASIDE);
  }

  synchronized void rejoin() {
    aside--;
  }

  /** As {@link #submit}, for a running step's successor, which needs no other thread woken. */
  synchronized void add(WorkKind kind, long place, Runnable work) {
    steps.add(kind, place, new Step(kind, work));
    highestWaiting = steps.highestWaiting();
  }

  private void runNext(Loop loop) {
    Step step;
    synchronized (this) {
      step = running > threads() + aside ? null : steps.poll();
      highestWaiting = steps.highestWaiting();
      if (step == null) {
        running--;
        idle.push(loop);
        return;
      }
      atWork.add(step.kind.priority());
    }
    // More threads may have been allowed since the waiting steps came.
    wake();
    long startMillis = host.nowMillis();
    long startMicros = host.cpuMicros();
    step.work.run();
    long micros = host.cpuMicros() - startMicros;
    cores.ran(host.nowMillis() - startMillis, micros);
    synchronized (this) {
      atWork.remove(step.kind.priority());
      steps.charge(step.kind, Math.max(1, micros));
    }
    loop.execute(() -> runNext(loop));
  }
}

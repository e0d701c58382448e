package winnow.query.exec.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;

/**
 * Lets threads in while the weights of those inside leave room, the earliest due first. One that
 * comes to weigh nothing loses its place, so nobody has to leave before it blocks: the first in the
 * queue looks for such places. Safe from any thread.
 */
final class Turnstile {
  /** How often the others in the queue look whether their query has ended. */
  private static final long REST_NANOS = 200_000_000;

  private final IntSupplier capacity;
  private final long pollNanos;
  private final List<Place> inside = new ArrayList<>();
  private final TreeSet<Place> queue =
      new TreeSet<>(
          Comparator.<Place>comparingLong(place -> place.due)
              .thenComparingLong(place -> place.arrival));
  private long arrivals;

  Turnstile(IntSupplier capacity, long pollNanos) {
    this.capacity = capacity;
    this.pollNanos = pollNanos;
  }

  synchronized int waiting() {
    return queue.size();
  }

  /** One query's place. Its weight is asked for from any thread. */
  final class Place {
    private final int firstWeight;
    private final IntSupplier weight;
    private Thread thread = Thread.currentThread();
    private long due;
    private long arrival;
    private volatile boolean held;
    private volatile boolean waits;

    Place(int firstWeight, IntSupplier weight) {
      this.firstWeight = firstWeight;
      this.weight = weight;
    }

    boolean isHeld() {
      return held;
    }

    /**
     * Gives up the place, if it is held, and waits for it. {@code check} may throw to stop that.
     */
    void enter(long dueMillis, Runnable check) {
      synchronized (Turnstile.this) {
        drop();
        thread = Thread.currentThread();
        due = dueMillis;
        arrival = arrivals++;
        waits = true;
        queue.add(this);
      }
      try {
        for (long nanos = admit(this); !held; nanos = admit(this)) {
          LockSupport.parkNanos(nanos);
          check.run();
        }
      } catch (RuntimeException stopped) {
        leave();
        throw stopped;
      } finally {
        waits = false;
      }
    }

    /** Takes the place if nobody waits and there is room. */
    boolean tryEnter() {
      synchronized (Turnstile.this) {
        if (!held && queue.isEmpty() && fits(this)) {
          held = true;
          inside.add(this);
        }
        return held;
      }
    }

    void leave() {
      if (held || waits) {
        synchronized (Turnstile.this) {
          drop();
          queue.remove(this);
          admit(this);
          wakeFirst();
        }
      }
    }

    private void drop() {
      held = false;
      inside.remove(this);
    }
  }

  /** Lets in all who fit, and says how long the caller may sleep. */
  private synchronized long admit(Place caller) {
    boolean moved = false;
    while (!queue.isEmpty() && fits(queue.first())) {
      Place next = queue.removeFirst();
      next.held = true;
      inside.add(next);
      moved = true;
      if (next != caller) {
        LockSupport.unpark(next.thread);
      }
    }
    if (moved) {
      wakeFirst();
    }
    return !queue.isEmpty() && queue.first() == caller ? pollNanos : REST_NANOS;
  }

  private void wakeFirst() {
    if (!queue.isEmpty() && queue.first().thread != Thread.currentThread()) {
      LockSupport.unpark(queue.first().thread);
    }
  }

  private boolean fits(Place next) {
    int total = next.firstWeight;
    for (int i = inside.size() - 1; i >= 0; i--) {
      Place place = inside.get(i);
      int weight = place.waits ? place.firstWeight : place.weight.getAsInt();
      if (weight == 0) {
        place.drop();
      }
      total += weight;
    }
    return total <= capacity.getAsInt();
  }
}

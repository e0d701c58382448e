package winnow.query.schedule;

import static java.util.function.Predicate.not;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Lets waiting threads in, in the order of a {@link FairQueue}. One enters if its weight finds
 * room, and either few of its priority or higher are working, or its kind has less than an equal
 * part of those few. So a herd of one kind runs a few at a time, and keeps no other kind out.
 *
 * <p>A kind's costs may differ widely with its constants. So while all of it that work have been
 * inside for long, one more may enter, and short work passes them one at a time.
 *
 * <p>A place that comes to weigh nothing is lost, so nobody has to leave before it blocks: one of
 * those who wait looks for such places. Safe from any thread.
 */
public final class Turnstile {
  /** How often the others who wait look whether their query has ended. */
  private static final long REST_NANOS = 200_000_000;

  /** What counts as long. It doubles for each that works beyond the few, so those stay rare. */
  private static final long LONG_NANOS = 2_000_000_000;

  private final ToIntFunction<Priority> room;
  private final IntSupplier few;
  private final int firstWeight;
  private final long lookNanos;
  private final List<Place> inside = new ArrayList<>();
  private final FairQueue<Place> queue = new FairQueue<>();
  private volatile @Nullable Place lookout;

  /**
   * @param room the most that all inside may weigh together once one of that priority has entered
   * @param few if it is 0, one of each kind works, however long that takes
   * @param firstWeight what a place weighs as it enters
   */
  public Turnstile(ToIntFunction<Priority> room, IntSupplier few, int firstWeight, long lookNanos) {
    this.room = room;
    this.few = few;
    this.firstWeight = firstWeight;
    this.lookNanos = lookNanos;
  }

  public synchronized int waiting() {
    return queue.size();
  }

  /** One query's place. Its weight, and whether it is working, are asked for from any thread. */
  public final class Place {
    private final WorkKind kind;
    private final IntSupplier weight;
    private final BooleanSupplier working;
    private Thread thread = Thread.currentThread();
    private long enteredNanos;
    private volatile boolean held;
    private volatile boolean waits;

    public Place(WorkKind kind, IntSupplier weight, BooleanSupplier working) {
      this.kind = kind;
      this.weight = weight;
      this.working = working;
    }

    public boolean isHeld() {
      return held;
    }

    /**
     * Gives up the place, if it is held, and waits for it.
     *
     * @param order the lowest of a kind enters first, and equals enter as they came
     * @param check may throw to stop the wait
     */
    public void enter(long order, Runnable check) {
      try {
        join(order);
        while (!held) {
          LockSupport.parkNanos(lookout == this ? lookNanos : REST_NANOS);
          check.run();
          if (lookout == this) {
            admit();
          }
        }
      } catch (RuntimeException stopped) {
        leave();
        throw stopped;
      } finally {
        waits = false;
      }
    }

    /** Takes the place if that needs no wait. */
    public boolean tryEnter(long order) {
      synchronized (Turnstile.this) {
        join(order);
        if (!held) {
          leave();
        }
        waits = false;
        return held;
      }
    }

    private void join(long order) {
      synchronized (Turnstile.this) {
        drop();
        thread = Thread.currentThread();
        waits = true;
        queue.add(kind, order, this);
        admit();
      }
    }

    public void leave() {
      if (held || waits) {
        synchronized (Turnstile.this) {
          if (!held) {
            queue.remove(kind, this);
            stopLooking();
          }
          drop();
          admit();
        }
      }
    }

    private void stopLooking() {
      if (lookout == this) {
        lookout = null;
      }
    }

    private void drop() {
      if (held) {
        held = false;
        inside.remove(this);
        queue.charge(kind, (System.nanoTime() - enteredNanos) / 1000);
      }
    }

    private void wake() {
      if (thread != Thread.currentThread()) {
        LockSupport.unpark(thread);
      }
    }
  }

  /** Lets in all who may enter. */
  private synchronized void admit() {
    for (Place next; !queue.isEmpty() && (next = nextToEnter()) != null; ) {
      next.stopLooking();
      next.enteredNanos = System.nanoTime();
      next.held = true;
      inside.add(next);
      next.wake();
    }
    Place other = lookout == null ? queue.any() : null;
    if (other != null) {
      lookout = other;
      other.wake();
    }
  }

  private @Nullable Place nextToEnter() {
    int total = firstWeight;
    List<Place> working = new ArrayList<>();
    for (int i = inside.size() - 1; i >= 0; i--) {
      Place place = inside.get(i);
      int weight = place.waits ? firstWeight : place.weight.getAsInt();
      if (weight == 0) {
        place.drop();
      } else if (place.waits || place.working.getAsBoolean()) {
        working.add(place);
      }
      total += weight;
    }
    int needed = total;
    return queue.poll(
        priority -> needed <= room.applyAsInt(priority),
        kind -> countFrom(kind.priority(), working) < few.getAsInt() || mayPass(kind, working));
  }

  private boolean mayPass(WorkKind kind, List<Place> working) {
    List<Place> alike = working.stream().filter(place -> place.kind.equals(kind)).toList();
    if (few.getAsInt() == 0) {
      return alike.isEmpty();
    }
    long others =
        working.stream().map(place -> place.kind).filter(not(kind::equals)).distinct().count();
    if (alike.size() < few.getAsInt() / (others + 1)) {
      return true;
    }
    double longNanos = Math.scalb((double) LONG_NANOS, Math.max(0, alike.size() - few.getAsInt()));
    long now = System.nanoTime();
    return alike.stream().allMatch(place -> (double) (now - place.enteredNanos) > longNanos);
  }

  private static long countFrom(Priority lowest, List<Place> working) {
    return working.stream().filter(place -> place.kind.priority().compareTo(lowest) >= 0).count();
  }
}

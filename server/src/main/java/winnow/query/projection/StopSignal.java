package winnow.query.projection;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells all work that was begun for one purpose, such as a read, that nobody wants it any more.
 * Each piece says how it is stopped. Safe from any thread.
 */
final class StopSignal {
  /** For work that always runs to its end. It remembers nothing. */
  static final StopSignal NEVER = new StopSignal(null);

  private final @Nullable Set<Runnable> stops;
  private volatile boolean isRaised;

  StopSignal() {
    this(new LinkedHashSet<>(4));
  }

  private StopSignal(@Nullable Set<Runnable> stops) {
    this.stops = stops;
  }

  boolean isRaised() {
    return isRaised;
  }

  /** Runs the action once when the signal is raised, or now if it has been. */
  void add(Runnable stop) {
    if (stops == null) {
      return;
    }
    synchronized (this) {
      if (!isRaised) {
        stops.add(stop);
        return;
      }
    }
    stop.run();
  }

  void remove(Runnable stop) {
    if (stops != null) {
      synchronized (this) {
        stops.remove(stop);
      }
    }
  }

  /** As {@link #add}, until the work has ended. */
  <T> CompletableFuture<T> during(CompletableFuture<T> work, Runnable stop) {
    add(stop);
    return work.whenComplete((_, _) -> remove(stop));
  }

  /** The latest work is stopped first, so what waits in a queue does not start meanwhile. */
  void raise() {
    List<Runnable> due;
    synchronized (this) {
      if (stops == null || isRaised) {
        return;
      }
      isRaised = true;
      due = List.copyOf(stops);
      stops.clear();
    }
    due.reversed().forEach(Runnable::run);
  }
}

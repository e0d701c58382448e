package winnow.query.projection;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import winnow.base.row.Effort;

/**
 * Lets a few pieces of work be under way at once. The owner that has the fewest goes next, and one
 * that has none may take a place beyond the few. So a costly projection holds up no cheap one. Safe
 * from any thread.
 */
final class Places {
  private final IntFunction<Executor> open;
  private final int few;
  private final ArrayDeque<Executor> free = new ArrayDeque<>();
  private final Multiset<Object> working = HashMultiset.create();
  private final Map<Object, ArrayDeque<CompletableFuture<Executor>>> waiting =
      new LinkedHashMap<>();

  /** {@code open} gives each place its executor, when that is first needed. */
  Places(int few, IntFunction<Executor> open) {
    this.few = few;
    this.open = open;
  }

  /** For work that all has one owner, and so starts in the order of arrival. */
  <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> work) {
    return run(this, StopSignal.NEVER, work);
  }

  /**
   * Starts the work on its place's executor, and frees the place when the result is there. If it is
   * stopped while it waits, it fails at once.
   */
  <T> CompletableFuture<T> run(Object owner, StopSignal stop, Supplier<CompletableFuture<T>> work) {
    if (stop.isRaised()) {
      return CompletableFuture.failedFuture(Effort.canceled());
    }
    CompletableFuture<Executor> turn = new CompletableFuture<>();
    synchronized (this) {
      waiting.computeIfAbsent(owner, _ -> new ArrayDeque<>()).add(turn);
    }
    admit();
    return (turn.isDone() ? turn : stop.during(turn, () -> withdraw(owner, turn)))
        .thenCompose(
            place ->
                CompletableFuture.completedFuture(place)
                    .thenComposeAsync(_ -> work.get(), place)
                    .whenComplete((_, _) -> giveBack(owner, place)));
  }

  synchronized boolean isAwaited() {
    return !waiting.isEmpty();
  }

  private void withdraw(Object owner, CompletableFuture<Executor> turn) {
    synchronized (this) {
      ArrayDeque<CompletableFuture<Executor>> line = waiting.get(owner);
      if (line == null || !line.removeIf(queued -> queued == turn)) {
        return;
      } else if (line.isEmpty()) {
        waiting.remove(owner);
      }
    }
    turn.completeExceptionally(Effort.canceled());
  }

  private void giveBack(Object owner, Executor place) {
    synchronized (this) {
      working.remove(owner);
      free.push(place);
    }
    admit();
  }

  private void admit() {
    while (admitOne()) {
      // An owner that has fallen to none may go, and after it the next of the few.
    }
  }

  private boolean admitOne() {
    CompletableFuture<Executor> turn;
    Executor place;
    synchronized (this) {
      Object owner =
          waiting.keySet().stream().min(Comparator.comparingInt(working::count)).orElse(null);
      if (owner == null || working.size() >= (working.contains(owner) ? few : 2 * few)) {
        return false;
      }
      ArrayDeque<CompletableFuture<Executor>> line = Objects.requireNonNull(waiting.remove(owner));
      turn = line.remove();
      if (!line.isEmpty()) {
        waiting.put(owner, line);
      }
      place = free.isEmpty() ? open.apply(working.size()) : free.pop();
      working.add(owner);
    }
    turn.complete(place);
    return true;
  }
}

package winnow.cluster.ledger;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** One node's copy of the ledger's state, and those who wait for it to change. */
public final class Replica {
  private record Subscription(Executor loop, Consumer<LedgerState> subscriber) {}

  private record Waiter(Predicate<LedgerState> test, CompletableFuture<LedgerState> future) {}

  private final Loop timers;
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final Set<Waiter> waiters = new LinkedHashSet<>();
  private volatile LedgerState state = LedgerState.EMPTY;

  public Replica(Loop timers) {
    this.timers = timers;
  }

  public LedgerState state() {
    return state;
  }

  /** Moves to a later state, such as a snapshot's. An earlier one is ignored. */
  public void install(LedgerState next) {
    List<Waiter> satisfied = new ArrayList<>();
    synchronized (this) {
      if (next.index() <= state.index()) {
        return;
      }
      state = next;
      for (Subscription subscription : subscriptions) {
        subscription.loop.execute(() -> subscription.subscriber.accept(next));
      }
      waiters.removeIf(waiter -> waiter.test.test(next) && satisfied.add(waiter));
    }
    for (Waiter waiter : satisfied) {
      waiter.future.complete(next);
    }
  }

  /**
   * Hands the current state and every later one to the subscriber, in order, on its loop. Entries
   * are skipped only when the node catches up from a snapshot. A subscriber that only takes a note
   * may run inline, under this object's lock.
   */
  public synchronized void subscribe(Executor loop, Consumer<LedgerState> subscriber) {
    subscriptions.add(new Subscription(loop, subscriber));
    LedgerState current = state;
    loop.execute(() -> subscriber.accept(current));
  }

  /** The first state that passes a quick test. Fails with UNAVAILABLE at the timeout. */
  public CompletableFuture<LedgerState> await(Predicate<LedgerState> test, long timeoutMillis) {
    LedgerState seen = state;
    if (test.test(seen)) {
      return CompletableFuture.completedFuture(seen);
    }
    Waiter waiter = new Waiter(test, new CompletableFuture<>());
    synchronized (this) {
      if (test.test(state)) {
        return CompletableFuture.completedFuture(state);
      }
      waiters.add(waiter);
    }
    Loop.Timer timer = timers.after(timeoutMillis, () -> expire(waiter));
    waiter.future.whenComplete((_, _) -> timer.cancel());
    return waiter.future;
  }

  private void expire(Waiter waiter) {
    synchronized (this) {
      waiters.remove(waiter);
    }
    waiter.future.completeExceptionally(
        new WinnowException(
            SqlState.UNAVAILABLE, "the ledger did not advance in time", "Try again."));
  }
}

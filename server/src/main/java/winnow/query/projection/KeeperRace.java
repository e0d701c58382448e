package winnow.query.projection;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Opens a read at the first of a slice's keepers that can. The next is asked as soon as one refuses
 * or fails, and also when one is late. The reader's thread makes the first call, and the rest is
 * done on a light loop.
 */
final class KeeperRace {
  record Winner(int keeper, GroupMessages.Opened opened) {}

  /** The nodes that were asked, and the states with which any refused. Safe from any thread. */
  record Notes(Set<Integer> asked, Set<SqlState> refusals) {
    Notes() {
      this(ConcurrentHashMap.newKeySet(), ConcurrentHashMap.newKeySet());
    }
  }

  private final KeeperCalls calls;
  private final GroupMessages.Open open;
  private final Notes notes;
  private final CompletableFuture<@Nullable Winner> result = new CompletableFuture<>();
  private final ArrayDeque<Integer> unasked;
  private final List<Integer> refused = new ArrayList<>(0);

  /** In the order in which they were made. */
  private final Map<Integer, CompletableFuture<?>> pending = new LinkedHashMap<>(4);

  private final long startMillis;
  private Loop.@Nullable Timer timer;

  private KeeperRace(
      KeeperCalls calls, List<Integer> keepers, GroupMessages.Open open, Notes notes) {
    this.calls = calls;
    this.open = open;
    this.notes = notes;
    unasked = new ArrayDeque<>(keepers);
    startMillis = calls.nowMillis();
  }

  /**
   * Gives null if every keeper refuses, fails or seems to be gone. Completing it with null gives
   * the race up.
   */
  static CompletableFuture<@Nullable Winner> start(
      KeeperCalls calls, List<Integer> keepers, GroupMessages.Open open, Notes notes) {
    KeeperRace race = new KeeperRace(calls, keepers, open, notes);
    race.askNext();
    return race.result;
  }

  private synchronized void askNext() {
    Integer keeper = result.isDone() ? null : unasked.poll();
    if (keeper == null) {
      if (pending.isEmpty()) {
        finish(null);
      }
      return;
    }
    notes.asked.add(keeper);
    CompletableFuture<GroupMessages.Opened> call =
        calls.host.network().call(keeper, open, KeeperCalls.CALL_TIMEOUT_MILLIS);
    pending.put(keeper, call);
    lookAfter(calls.waitMillis());
    var _ = call.whenCompleteAsync((opened, failure) -> take(keeper, opened, failure), calls.loop);
  }

  private synchronized void take(
      int keeper, GroupMessages.@Nullable Opened opened, @Nullable Throwable failure) {
    if (opened == null) {
      notes.refusals.add(WinnowException.of(requireNonNull(failure)).state());
      if (pending.remove(keeper) != null) {
        refused.add(keeper);
        askNext();
      }
    } else if (finish(new Winner(keeper, opened))) {
      calls.noteAnswer(calls.nowMillis() - startMillis);
      pending.entrySet().stream()
          .takeWhile(call -> call.getKey() != keeper)
          .forEach(call -> calls.noteOutrun(call.getKey(), call.getValue()));
    } else {
      calls.end(keeper, opened);
    }
  }

  /** While one is late, those that refused may have caught up, and are asked again. */
  private synchronized void look() {
    if (result.isDone()) {
      return;
    }
    pending.keySet().removeIf(keeper -> !calls.seemsUp(keeper));
    if (unasked.isEmpty() && !pending.isEmpty()) {
      unasked.addAll(refused);
      refused.clear();
    }
    lookAfter(KeeperCalls.LOOK_MILLIS);
    if (pending.isEmpty()
        || (!unasked.isEmpty() && pending.keySet().stream().allMatch(calls::mayRace))) {
      askNext();
    }
  }

  private void lookAfter(long millis) {
    stopTimer();
    timer = calls.loop.after(millis, this::look);
  }

  private boolean finish(@Nullable Winner winner) {
    stopTimer();
    return result.complete(winner);
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}

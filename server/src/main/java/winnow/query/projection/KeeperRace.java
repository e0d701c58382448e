package winnow.query.projection;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Opens a read at the first of a slice's keepers that can. The next is asked as soon as one refuses
 * or fails, and also when one is late without being {@link RemoteRead#isBusy busy} or having a
 * {@link RemoteRead#mayBeQueued queue}. An error that any keeper would meet ends the race, and so
 * does a long wait for keepers that have just come back, if the others have refused. The reader's
 * thread makes the first call, and the rest is done on a light loop.
 */
final class KeeperRace {
  /** While one keeper is late, those whose refusals can pass are asked again so many times. */
  private static final int MOST_RETRIES = 2;

  /** Each retry comes so many times as long after the race's start as the refusal before it. */
  private static final int RETRY_SPACING = 3;

  /** A reader whom the others have refused waits so long for a cold keeper, and for some scans. */
  private static final long COLD_WAIT_MILLIS = 1000;

  private static final int SCANS_AWAITED = 4;

  /** What the races of one slice's read have met. Safe from any thread. */
  static final class Notes {
    final Set<Integer> asked = ConcurrentHashMap.newKeySet();
    final Set<SqlState> refusals = ConcurrentHashMap.newKeySet();

    /**
     * Whether a keeper that was busy with the reader's work has failed or fallen silent. That work
     * may be the cause, so others are asked only for their stored rows.
     */
    volatile boolean hasLostWork;

    /** About how long the reader's own scan would take. */
    volatile LongSupplier scanMillis = () -> 0;
  }

  private record Retry(int keeper, long dueMillis) {}

  private final KeeperCalls calls;
  private final GroupMessages.Open open;
  private final Notes notes;
  private final CompletableFuture<@Nullable RemoteRead> result = new CompletableFuture<>();
  private final ArrayDeque<Integer> unasked;
  private final ArrayDeque<Retry> retries = new ArrayDeque<>(0);

  /** All of its reads, and those that it still waits for, in the order in which they were made. */
  private final List<RemoteRead> made = new ArrayList<>(1);

  private final List<RemoteRead> pending = new ArrayList<>(1);
  private final long startMillis;
  private Loop.@Nullable Timer timer;

  /** Whether one that has stayed up has refused, and not for being behind. */
  private boolean isRefusedByWarm;

  /**
   * @param open is given an id for each keeper
   */
  KeeperRace(KeeperCalls calls, List<Integer> keepers, GroupMessages.Open open, Notes notes) {
    this.calls = calls;
    this.open = open;
    this.notes = notes;
    unasked = new ArrayDeque<>(keepers);
    startMillis = calls.nowMillis();
    askNext();
  }

  /** The read that is open, which is the caller's to close. Null if no keeper gives one. */
  CompletableFuture<@Nullable RemoteRead> winner() {
    return result;
  }

  /** Closes all of its reads, also one that has won. */
  synchronized void giveUp() {
    finish(null);
    made.forEach(RemoteRead::close);
  }

  private synchronized void askNext() {
    Integer keeper = unasked.poll();
    if (keeper == null) {
      if (pending.isEmpty()) {
        finish(null);
      }
      return;
    }
    notes.asked.add(keeper);
    if (made.stream().anyMatch(RemoteRead::wasBusy)) {
      notes.hasLostWork = true;
    }
    boolean isPlain = notes.hasLostWork;
    RemoteRead read =
        new RemoteRead(
            calls, keeper, (isPlain ? open.plain() : open).numbered(calls.nextRead()), isPlain);
    made.add(read);
    pending.add(read);
    lookAfter(calls.waitMillis());
    var _ = read.opened.whenCompleteAsync((_, failure) -> take(read, failure), calls.loop);
    var _ = read.warned.thenRunAsync(this::askSecond, calls.loop);
  }

  /** If the second is slow too, they are short of something that the third would lack as well. */
  private synchronized void askSecond() {
    if (!result.isDone() && made.size() == 1 && !made.getFirst().wasBusy()) {
      askNext();
    }
  }

  private synchronized void take(RemoteRead read, @Nullable Throwable failure) {
    if (result.isDone()) {
      return;
    } else if (failure == null) {
      calls.noteAnswer(calls.nowMillis() - startMillis);
      read.noteAnswer();
      pending.stream()
          .takeWhile(earlier -> earlier != read)
          .forEach(earlier -> calls.noteOutrun(earlier.keeper, earlier.opened));
      finish(read);
      return;
    }
    SqlState state = WinnowException.of(requireNonNull(failure)).state();
    notes.refusals.add(state);
    isRefusedByWarm |= !state.equals(GroupMessages.BEING_MADE) && !calls.isCold(read.keeper);
    if (!GroupMessages.isOfOneKeeper(state)) {
      finish(null);
    } else if (pending.remove(read)) {
      if (GroupMessages.mayPass(state)
          && !read.wasBusy()
          && made.stream().filter(one -> one.keeper == read.keeper).count() <= MOST_RETRIES) {
        long tookMillis = calls.nowMillis() - startMillis;
        retries.add(new Retry(read.keeper, startMillis + RETRY_SPACING * tookMillis));
      }
      if (pending.stream().noneMatch(RemoteRead::isBusy)) {
        askNext();
      }
    }
  }

  private synchronized void look() {
    if (result.isDone()) {
      return;
    }
    pending.removeIf(read -> !calls.seemsUp(read.keeper));
    if (waitsInVain()) {
      finish(null);
      return;
    }
    while (!pending.isEmpty()
        && !retries.isEmpty()
        && retries.element().dueMillis <= calls.nowMillis()) {
      unasked.add(retries.remove().keeper);
    }
    lookAfter(KeeperCalls.LOOK_MILLIS);
    if (pending.isEmpty()
        || (!unasked.isEmpty()
            && pending.stream().noneMatch(read -> read.isBusy() || read.mayBeQueued())
            && pending.stream().allMatch(read -> calls.mayRace(read.keeper)))) {
      askNext();
    }
  }

  /** One that comes back copies the others' runs, so it is unlikely to have what they lack. */
  private boolean waitsInVain() {
    return isRefusedByWarm
        && unasked.isEmpty()
        && pending.stream().allMatch(read -> calls.isCold(read.keeper) && !read.wasBusy())
        && calls.nowMillis() - startMillis
            >= calls.host.patience().forSize(COLD_WAIT_MILLIS)
                + SCANS_AWAITED * notes.scanMillis.getAsLong();
  }

  private void lookAfter(long millis) {
    stopTimer();
    timer = calls.loop.after(millis, this::look);
  }

  private void finish(@Nullable RemoteRead winner) {
    stopTimer();
    if (result.complete(winner)) {
      for (RemoteRead read : made) {
        if (read != winner) {
          read.close();
        }
      }
    }
  }

  private void stopTimer() {
    if (timer != null) {
      timer.cancel();
    }
  }
}

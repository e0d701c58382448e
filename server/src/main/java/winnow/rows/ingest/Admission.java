package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Decides which statement goes next, and when. What is admitted but not yet numbered is held to
 * about what was numbered in the last half second. So under overload the queue forms here, where
 * feeds share by start-time fair queuing, and not in the logs, where a light feed would wait behind
 * a heavy one.
 */
final class Admission {
  private static final long PERIOD_MILLIS = 500;
  private static final long LEAST_WINDOW = 12 << 20;

  private record Waiting(long start, long arrival, PendingWrite write) {}

  private final long maxWindow;
  private final PriorityQueue<Waiting> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiting::start).thenComparingLong(Waiting::arrival));
  private final Map<Long, Long> finishByFeed = new HashMap<>();
  private long virtualTime;
  private long latestFinish;
  private long arrivals;
  private long waitingCost;
  private long admittedCost;
  private long period;
  private long numberedThisPeriod;
  private long numberedLastPeriod;

  Admission(long maxWindow) {
    this.maxWindow = maxWindow;
  }

  long waitingCost() {
    return waitingCost;
  }

  void offer(PendingWrite statement) {
    long feed = statement.feed();
    if (queue.isEmpty() && hasRoom()) {
      // What a feed sent while nobody had to wait is not held against it.
      virtualTime = latestFinish;
    }
    long start = Math.max(virtualTime, finishByFeed.getOrDefault(feed, 0L));
    finishByFeed.put(feed, start + statement.cost());
    latestFinish = Math.max(latestFinish, start + statement.cost());
    queue.add(new Waiting(start, arrivals++, statement));
    waitingCost += statement.cost();
  }

  /** The next statement, if there is room for it. It counts until it is released. */
  @Nullable PendingWrite poll(long nowMillis) {
    roll(nowMillis);
    if (queue.isEmpty() || !hasRoom()) {
      return null;
    }
    Waiting next = queue.remove();
    virtualTime = next.start;
    waitingCost -= next.write.cost();
    admittedCost += next.write.cost();
    return next.write;
  }

  void release(long cost, boolean numbered) {
    admittedCost -= cost;
    numberedThisPeriod += numbered ? cost : 0;
  }

  /** Takes a table's waiting statements out of the queue. */
  List<PendingWrite> withdraw(long table) {
    List<PendingWrite> withdrawn = new ArrayList<>();
    queue.removeIf(
        waiting ->
            waiting.write.parts().stream().anyMatch(part -> part.table() == table)
                && withdrawn.add(waiting.write));
    withdrawn.forEach(statement -> waitingCost -= statement.cost());
    return withdrawn;
  }

  private boolean hasRoom() {
    long recent = Math.max(numberedLastPeriod, numberedThisPeriod);
    return admittedCost < Math.min(maxWindow, Math.max(LEAST_WINDOW, recent));
  }

  private void roll(long nowMillis) {
    long current = Math.floorDiv(nowMillis, PERIOD_MILLIS);
    if (current != period) {
      numberedLastPeriod = current == period + 1 ? numberedThisPeriod : 0;
      numberedThisPeriod = 0;
      period = current;
      finishByFeed.values().removeIf(finish -> finish <= virtualTime);
    }
  }
}

package winnow.rows.ingest;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides which statement goes next, and when. What is admitted but not yet numbered is held to
 * about what is numbered in a second. So under overload the queue forms here, where feeds share by
 * start-time fair queuing, and not in the logs, where a light feed would wait behind a heavy one. A
 * wait for slow rounds is no such queue, and only a wider window keeps the rate through it.
 */
final class Admission {
  private static final long AIM_MILLIS = 1_000;
  private static final long FORGET_MILLIS = 500;
  private static final long LEAST_WINDOW = 12 << 20;

  /** A large cluster's window starts here, and comes back here while rows are numbered late. */
  private static final long LEAST_SHOWN_WINDOW = 512 << 10;

  /** It may grow to this many times the memory, as far as the rows' packed bytes fit. */
  private static final int MOST_WIDENING = 4;

  /** With this much waiting and under way, senders are limited by the cluster and not by a pace. */
  static final long FLOOD_COST = 32 << 20;

  /** About 250,000 narrow rows a second. */
  static final long BRAKED_COST_PER_MILLI = 16 << 10;

  private static final long BRAKED_BURST_MILLIS = 100;

  /** Smaller statements are never braked. */
  static final long LEAST_BRAKED_COST = 256 << 10;

  private record Waiting(long start, long arrival, PendingWrite write) {}

  private final long maxWindow;
  private final PriorityQueue<Waiting> queue =
      new PriorityQueue<>(
          Comparator.comparingLong(Waiting::start)
              .thenComparingLong(waiting -> waiting.write.cost())
              .thenComparingLong(Waiting::arrival));
  private final Map<Long, Long> finishByFeed = new HashMap<>();
  private long virtualTime;
  private long latestFinish;
  private long arrivals;
  private long waitingCost;
  private long waitingBytes;
  private long admittedCost;
  private long admittedBytes;
  private long lentCost;
  private long window;
  private long shownWindow = LEAST_SHOWN_WINDOW;

  /** What was admitted before then says nothing about the window since. */
  private long narrowedMillis = Long.MIN_VALUE;

  private boolean startsNarrow;
  private long period;
  private long floodedUntilMillis = Long.MIN_VALUE;
  private long brakedUntilMillis = Long.MIN_VALUE;
  private boolean braking;

  Admission(long maxWindow) {
    this.maxWindow = maxWindow;
    window = maxWindow;
  }

  long waitingBytes() {
    return waitingBytes;
  }

  boolean isFlooded(long nowMillis) {
    return nowMillis < floodedUntilMillis;
  }

  /** Says whether large statements are to be let in at a low rate. */
  void brake(boolean on) {
    braking = on;
  }

  /**
   * Says whether to admit only what has been shown to be numbered in time. A large cluster's rounds
   * need many nodes, and stand while any of those works through a burst of appends.
   */
  void startNarrow(boolean on) {
    startsNarrow = on;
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
    waitingBytes += statement.heapBytes();
  }

  /** The next statement, if there is room for it. It counts until it is released. */
  @Nullable PendingWrite poll(long nowMillis) {
    forgetIdleFeeds(nowMillis);
    // A large cluster's rounds are so long that a paced feed has more than that cost under way.
    if ((startsNarrow ? waitingBytes + admittedBytes : waitingCost + admittedCost) >= FLOOD_COST) {
      floodedUntilMillis = nowMillis + FORGET_MILLIS;
    }
    if (queue.isEmpty() || !hasRoom() || !passesBrake(queue.element().write.cost(), nowMillis)) {
      return null;
    }
    Waiting next = queue.remove();
    virtualTime = next.start;
    endWait(next.write);
    admittedCost += next.write.cost();
    admittedBytes += next.write.heapBytes();
    next.write.noteAdmitted(nowMillis, admittedCost);
    return next.write;
  }

  void release(WritePart part) {
    admittedCost -= part.cost();
    admittedBytes -= part.heapBytes();
  }

  /** Large writes together may have half the window on their way to the holders. */
  long mostLent() {
    return window / 2;
  }

  boolean canLend() {
    return lentCost < mostLent();
  }

  void lend(long cost) {
    lentCost += cost;
  }

  void takeBack(long cost) {
    lentCost -= cost;
  }

  /**
   * Learns the pace from a write that has been numbered, behind all that was admitted before it.
   * Only a late one narrows the window, so a feed that sends in bursts finds it open.
   *
   * @param durableMillis how long its holders took
   * @param rationed whether the ledger may have left rows waiting. If not, fewer rows would have
   *     had their numbers no sooner, so the wait for those counts for half of the aim at most.
   */
  void learn(PendingWrite write, long durableMillis, boolean rationed, long nowMillis) {
    long waitedMillis = Math.max(1, nowMillis - write.admittedMillis());
    long millis =
        rationed ? waitedMillis : Math.max(durableMillis, Math.min(waitedMillis, AIM_MILLIS / 2));
    long inTime = write.costUnderWay() * AIM_MILLIS / millis;
    boolean late = millis > AIM_MILLIS;
    window = adjusted(window, LEAST_WINDOW, maxWindow, inTime, late);
    long shown;
    if (!late) {
      // The window widens once a round, so after a long round it must do so by more.
      shown = inTime * Math.clamp(waitedMillis, AIM_MILLIS, 2 * AIM_MILLIS) / AIM_MILLIS;
    } else if (write.admittedMillis() < narrowedMillis) {
      return;
    } else {
      // One long wait may be a fault's, and the feeds then need the window to catch up.
      shown = Math.max(inTime, Math.min(shownWindow, admittedCost) / 2);
      narrowedMillis = nowMillis;
    }
    shownWindow = adjusted(shownWindow, LEAST_SHOWN_WINDOW, MOST_WIDENING * maxWindow, shown, late);
  }

  private static long adjusted(long current, long least, long most, long inTime, boolean late) {
    long next = late ? Math.min(current, inTime) : Math.max(current, inTime);
    return Math.min(most, Math.max(least, next));
  }

  /** Takes a table's waiting statements out of the queue. */
  List<PendingWrite> withdraw(long table) {
    return withdraw(write -> write.parts().stream().anyMatch(part -> part.table() == table));
  }

  List<PendingWrite> withdraw(Predicate<PendingWrite> picked) {
    List<PendingWrite> withdrawn = new ArrayList<>();
    queue.removeIf(waiting -> picked.test(waiting.write) && withdrawn.add(waiting.write));
    withdrawn.forEach(this::endWait);
    return withdrawn;
  }

  private void endWait(PendingWrite statement) {
    waitingCost -= statement.cost();
    waitingBytes -= statement.heapBytes();
  }

  private boolean passesBrake(long cost, long nowMillis) {
    if (!braking || cost < LEAST_BRAKED_COST) {
      return true;
    }
    if (nowMillis < brakedUntilMillis) {
      return false;
    }
    long fromMillis = Math.max(brakedUntilMillis, nowMillis - BRAKED_BURST_MILLIS);
    brakedUntilMillis = fromMillis + cost / BRAKED_COST_PER_MILLI;
    return true;
  }

  private boolean hasRoom() {
    long room = window - Math.min(lentCost, mostLent());
    return startsNarrow ? admittedBytes < room && admittedCost < shownWindow : admittedCost < room;
  }

  private void forgetIdleFeeds(long nowMillis) {
    long current = Math.floorDiv(nowMillis, FORGET_MILLIS);
    if (current != period) {
      period = current;
      finishByFeed.values().removeIf(finish -> finish <= virtualTime);
    }
  }
}

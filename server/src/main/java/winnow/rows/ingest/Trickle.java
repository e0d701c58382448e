package winnow.rows.ingest;

import java.util.HashMap;
import java.util.Map;

/**
 * Tells which writes can wait for company. An append and a round cost the same for one row as for
 * hundreds, so when a node takes many tiny writes and little else, those of feeds that pause anyway
 * leave on a beat. It is in the time of day, so that all nodes' appends share a round. A feed that
 * sends again as soon as it is answered is never held, since that would set its rate. Safe from any
 * thread.
 */
final class Trickle {
  static final long BEAT_MILLIS = 32;

  private static final int LEAST_WRITES_PER_SECOND = 64;
  private static final long MOST_COST_PER_SECOND = 1 << 20;
  private static final long FORGET_MILLIS = 10_000;
  private static final long AT_ONCE_MILLIS = 4;

  /** What a sender is given a further millisecond to make. */
  private static final long COST_PER_MILLI = 64 << 10;

  private static final long TINY_COST = 2 << 10;
  private static final int MOST_FEEDS = 20_000;

  /** Feeds that send at random come back at once now and then, but seldom this often in a row. */
  private static final int EAGER_STREAK = 3;

  enum Urge {
    /** For the next beat. */
    CAN_WAIT,
    USUAL,
    /** It has only a few rows, or its feed waited for nothing but its last answer. */
    IMPATIENT
  }

  private static final class Feed {
    long activeMillis;
    boolean answered;
    int streak = EAGER_STREAK;
  }

  private final Map<Long, Feed> feeds = new HashMap<>();
  private int writes;
  private long cost;
  private boolean on;

  /** Notes a write, and says how soon it should leave. */
  synchronized Urge note(long feedId, long writeCost, long nowMillis) {
    Feed feed = feeds.get(feedId);
    boolean cameBackAtOnce =
        feed != null
            && feed.answered
            && nowMillis - feed.activeMillis <= AT_ONCE_MILLIS + writeCost / COST_PER_MILLI;
    if (canWait(feedId, writeCost, nowMillis)) {
      return Urge.CAN_WAIT;
    }
    return cameBackAtOnce || writeCost < TINY_COST ? Urge.IMPATIENT : Urge.USUAL;
  }

  private boolean canWait(long feedId, long writeCost, long nowMillis) {
    writes++;
    cost += writeCost;
    Feed feed = feeds.get(feedId);
    if (feed != null) {
      boolean paused = nowMillis - feed.activeMillis >= BEAT_MILLIS;
      feed.streak = paused ? 0 : Math.min(EAGER_STREAK, feed.streak + 1);
    } else if (feeds.size() < MOST_FEEDS) {
      feed = new Feed();
      feeds.put(feedId, feed);
    } else {
      return false;
    }
    feed.activeMillis = nowMillis;
    feed.answered = false;
    return on && feed.streak < EAGER_STREAK && cost < MOST_COST_PER_SECOND;
  }

  synchronized void answered(long feedId, long nowMillis) {
    Feed feed = feeds.get(feedId);
    if (feed != null) {
      feed.activeMillis = nowMillis;
      feed.answered = true;
    }
  }

  /** Called once a second. */
  synchronized void tick(long nowMillis) {
    on = writes >= LEAST_WRITES_PER_SECOND && cost < MOST_COST_PER_SECOND;
    writes = 0;
    cost = 0;
    feeds.values().removeIf(feed -> nowMillis - feed.activeMillis > FORGET_MILLIS);
  }
}

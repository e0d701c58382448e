package winnow.rows.ingest;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Finds the <em>eager</em> feeds, which send their next write as soon as the last is acknowledged.
 * The cluster's delay alone sets their rate, so the leader holds a round for them. Safe from any
 * thread.
 */
final class EagerFeeds {
  /**
   * Each prompt write adds one to a feed's score, and it is eager from this score on. A feed that
   * is only catching up soon stops, and all others would then wait for it in vain.
   */
  private static final int EAGER_SCORE = 8;

  private static final int MOST_SCORE = 32;

  /** Any other write divides the score by this, so a feed that was long eager may be late once. */
  private static final int PENALTY = 3;

  private static final long FORGET_MILLIS = 1_000;

  /** A write is prompt if its feed paused for at most this part of its last wait. */
  private static final int WAIT_PER_PAUSE = 2;

  private record Answered(long promptUntilMillis, int score) {}

  private final Map<Long, Answered> answered = new ConcurrentHashMap<>();

  /** The feed's score, with this write. */
  int arrived(long feed, long nowMillis) {
    Answered last = answered.remove(feed);
    if (last == null) {
      return 0;
    }
    return nowMillis > last.promptUntilMillis
        ? last.score / PENALTY
        : Math.min(last.score + 1, MOST_SCORE);
  }

  static boolean isEager(int score) {
    return score >= EAGER_SCORE;
  }

  void acknowledged(long feed, int score, long arrivalMillis, long nowMillis) {
    long pauseMillis = Math.ceilDiv(nowMillis - arrivalMillis, WAIT_PER_PAUSE);
    answered.put(feed, new Answered(nowMillis + pauseMillis, score));
  }

  void forgetIdle(long nowMillis) {
    answered.values().removeIf(last -> nowMillis > last.promptUntilMillis + FORGET_MILLIS);
  }
}

package winnow.verdict.round.credit;

import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;

/**
 * What one node's writes have lately met on their way to the watermark. It follows one write at a
 * time. Safe from any thread.
 */
final class RecentVerdicts {
  enum Finding {
    LATE,
    ON_TIME,
    /** On time, no row has lost, and only one feed has written here since. */
    LONE_FEED_OF_NEW_KEYS
  }

  private static final long LATE_MILLIS = 1_000;
  private static final long REMEMBER_MILLIS = 5_000;
  private static final long LONGEST_MILLIS = 60_000;
  private static final long NOT_FOLLOWING = Long.MAX_VALUE;

  private final Host host;
  private final Ledger ledger;
  private long followedSinceMillis = NOT_FOLLOWING;
  private long lateUntilMillis = Long.MIN_VALUE;
  private long loneUntilMillis = Long.MIN_VALUE;
  private long lastFeed;
  private boolean feedChanged;

  RecentVerdicts(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
  }

  synchronized void noteWriter(long feed) {
    if (feed != lastFeed) {
      lastFeed = feed;
      feedChanged = true;
      loneUntilMillis = Long.MIN_VALUE;
    }
  }

  /** Follows the write that ends at this number, unless it follows an earlier one. */
  Finding follow(long endSeq) {
    if (begin()) {
      long excluded = ledger.state().order().excluded();
      var _ =
          ledger
              .await(state -> state.watermark() >= endSeq, LONGEST_MILLIS)
              .whenComplete((_, _) -> end(ledger.state().order().excluded() == excluded));
    }
    return finding();
  }

  private synchronized boolean begin() {
    if (followedSinceMillis != NOT_FOLLOWING) {
      return false;
    }
    followedSinceMillis = host.nowMillis();
    feedChanged = false;
    return true;
  }

  private synchronized void end(boolean allWon) {
    long now = host.nowMillis();
    if (now - followedSinceMillis >= LATE_MILLIS) {
      lateUntilMillis = now + REMEMBER_MILLIS;
    }
    loneUntilMillis = allWon && !feedChanged ? now + REMEMBER_MILLIS : Long.MIN_VALUE;
    followedSinceMillis = NOT_FOLLOWING;
  }

  private synchronized Finding finding() {
    long now = host.nowMillis();
    if (now < lateUntilMillis || followedSinceMillis <= now - LATE_MILLIS) {
      return Finding.LATE;
    }
    return now < loneUntilMillis ? Finding.LONE_FEED_OF_NEW_KEYS : Finding.ON_TIME;
  }
}

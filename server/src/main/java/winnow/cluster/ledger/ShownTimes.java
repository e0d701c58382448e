package winnow.cluster.ledger;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;

/**
 * The times that one node saw the voters' clocks show before they jumped. An idle cluster makes no
 * stamps, so nothing else tells of them. Times that a jump passed over are not among them.
 */
final class ShownTimes {
  private static final int MOST_SPANS = 256;

  private final long trustMillis;
  private final RangeSet<Long> spans = TreeRangeSet.create();
  private AgreedTime.Offset last = new AgreedTime.Offset(0, 0);
  private long lastAtMillis;
  private long sinceMillis;

  /**
   * @param trustMillis how long the clocks are taken to have gone on after an answer. A node that
   *     was away for longer does not know when they jumped.
   */
  ShownTimes(long trustMillis) {
    this.trustMillis = trustMillis;
  }

  /** For the first bounds after a time without any. */
  synchronized void begin(long nowMillis, AgreedTime.Offset bounds) {
    last = bounds;
    lastAtMillis = nowMillis;
    sinceMillis = nowMillis + bounds.least();
  }

  /** Whether the time jumped, by more than slow answers and right clocks' differences explain. */
  synchronized boolean follow(long nowMillis, AgreedTime.Offset bounds) {
    long movedMillis = Math.max(last.least() - bounds.most(), bounds.least() - last.most());
    if (movedMillis <= Timeline.GRAIN_MILLIS) {
      last = bounds;
      lastAtMillis = nowMillis;
      return false;
    }
    long untilMillis = Math.min(nowMillis, lastAtMillis + trustMillis) + last.least();
    spans.add(Range.closed(sinceMillis, Math.max(sinceMillis, untilMillis)));
    if (spans.asRanges().size() > MOST_SPANS) {
      spans.remove(spans.asRanges().iterator().next());
    }
    begin(nowMillis, bounds);
    return true;
  }

  /** How far the clocks went on from a time when they showed it before, or else the least long. */
  synchronized long reachedFrom(long millis) {
    Range<Long> span = spans.rangeContaining(millis);
    return span == null ? Long.MIN_VALUE : span.upperEndpoint();
  }
}

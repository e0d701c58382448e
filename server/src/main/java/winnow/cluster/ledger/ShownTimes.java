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

  private final RangeSet<Long> spans = TreeRangeSet.create();
  private AgreedTime.Offset last = new AgreedTime.Offset(0, 0);
  private long sinceMillis;

  /** For the first bounds after a time without any. */
  synchronized void begin(long nowMillis, AgreedTime.Offset bounds) {
    last = bounds;
    sinceMillis = nowMillis + bounds.least();
  }

  /** A jump is what neither slow answers nor the differences between right clocks can explain. */
  synchronized void follow(long nowMillis, AgreedTime.Offset bounds) {
    long movedMillis = Math.max(last.least() - bounds.most(), bounds.least() - last.most());
    if (movedMillis <= Timeline.GRAIN_MILLIS) {
      last = bounds;
      return;
    }
    spans.add(Range.closed(sinceMillis, Math.max(sinceMillis, nowMillis + last.least())));
    if (spans.asRanges().size() > MOST_SPANS) {
      spans.remove(spans.asRanges().iterator().next());
    }
    begin(nowMillis, bounds);
  }

  /** How far the clocks went on from a time when they showed it before, or else the least long. */
  synchronized long reachedFrom(long millis) {
    Range<Long> span = spans.rangeContaining(millis);
    return span == null ? Long.MIN_VALUE : span.upperEndpoint();
  }
}

package winnow.rows.freeze;

import java.util.Arrays;
import java.util.stream.IntStream;
import winnow.base.row.LongColumn;
import winnow.cluster.ledger.catalog.TimeSpan;

/**
 * Finds a wide gap among times in one pass. It keeps the least and the greatest in each of some
 * bands, which widen with their distance from the first time, since that is most likely a usual
 * one.
 */
final class TimeClusters {
  private static final int FINE_BITS = 2;
  private static final int BANDS_A_SIDE = Long.SIZE << FINE_BITS;

  private final long[] least = new long[2 * BANDS_A_SIDE];
  private final long[] greatest = new long[2 * BANDS_A_SIDE];
  private boolean hasFirst;
  private long first;

  TimeClusters() {
    Arrays.fill(least, Long.MAX_VALUE);
    Arrays.fill(greatest, Long.MIN_VALUE);
  }

  /** Adds the rows {@code [from, to)} that are not NULL. */
  void addAll(LongColumn times, int from, int to) {
    for (int row = from; row < to; row++) {
      if (!times.isNull(row)) {
        add(times.values()[row]);
      }
    }
  }

  private void add(long time) {
    first = hasFirst ? first : time;
    hasFirst = true;
    int band = bandOf(time);
    least[band] = Math.min(least[band], time);
    greatest[band] = Math.max(greatest[band], time);
  }

  TimeSpan span(int column) {
    return TimeSpan.around(
        column,
        IntStream.range(0, least.length)
            .mapToObj(band -> new TimeSpan.Range(least[band], greatest[band])));
  }

  private int bandOf(long time) {
    long distance = time < first ? first - time : time - first;
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(distance) - FINE_BITS - 1);
    int band = (shift << FINE_BITS) + (int) (distance >>> shift);
    return time < first ? BANDS_A_SIDE + band : band;
  }
}

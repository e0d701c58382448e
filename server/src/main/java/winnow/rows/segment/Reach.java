package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * A few ranges that hold all the winners' values in one column of longs. It rules a segment out
 * without a read, even when its resent rows come from all of history.
 *
 * @param bounds the least and the greatest value of each range
 */
record Reach(long[] bounds) {
  private static final int MAX_RANGES = 8;

  /** Covers the ranges of the blocks and the outliers that won, and leaves out the widest gaps. */
  static Reach of(ColumnReader column, RoaringBitmap losers) {
    LongStream.Builder lows = LongStream.builder();
    LongStream.Builder highs = LongStream.builder();
    for (ColumnIndex.Block block : column.index().blocks()) {
      if (block.min() <= block.max()) {
        lows.add(block.min());
        highs.add(block.max());
      }
    }
    ByteBuffer outliers = column.chunks().borrowBuffer(column.index().outliers());
    while (outliers.hasRemaining()) {
      boolean lost = losers.contains(outliers.getInt());
      long value = outliers.getLong();
      if (!lost) {
        lows.add(value);
        highs.add(value);
      }
    }
    return covering(lows.build().sorted().toArray(), highs.build().sorted().toArray());
  }

  /** Nothing lies between the n-th lowest end and the next start, if that start is the greater. */
  private static Reach covering(long[] lows, long[] highs) {
    if (lows.length == 0) {
      return new Reach(lows);
    }
    double[] gaps = new double[lows.length - 1];
    Arrays.setAll(gaps, i -> (double) lows[i + 1] - (double) highs[i]);
    double[] ordered = Arrays.stream(gaps).sorted().toArray();
    double narrow = gaps.length < MAX_RANGES ? 0 : Math.max(0, ordered[gaps.length - MAX_RANGES]);
    LongStream.Builder bounds = LongStream.builder().add(lows[0]);
    for (int i = 0; i < gaps.length; i++) {
      if (gaps[i] > narrow) {
        bounds.add(highs[i]).add(lows[i + 1]);
      }
    }
    return new Reach(bounds.add(highs[highs.length - 1]).build().toArray());
  }

  boolean mayPass(Condition.OnLongs condition) {
    for (int i = 0; i < bounds.length; i += 2) {
      if (condition.passesAny(bounds[i], bounds[i + 1])) {
        return true;
      }
    }
    return false;
  }
}

package winnow.rows.segment;

import com.google.common.math.LongMath;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A straight line through values that rise or fall with the row, as a feed's times and numbers do.
 * What is left of them packs in fewer bits. Any line gives the values back exactly, since overflows
 * cancel out.
 *
 * @param unit divides the line everywhere, so that it spoils no common step of the values
 * @param slope in units for 2^16 rows
 */
record Trend(long unit, long slope) {
  static final int BYTES = 2 * Long.BYTES;

  private static final int FRACTION_BITS = 16;
  private static final int PAIRS = 7;
  private static final int LEAST_SAVED_BITS = 2;

  /** From a few rows, of which some may be strays. Null if it would save too little. */
  static @Nullable Trend of(long[] values, int rows) {
    int half = rows / 2;
    long[] rises = new long[PAIRS];
    long unit = 0;
    for (int pair = 0; pair < PAIRS; pair++) {
      int row = pair * half / PAIRS;
      rises[pair] = values[row + half] - values[row];
      unit = LongMath.gcd(unit, size(rises[pair]));
      unit = LongMath.gcd(unit, size(values[row + 1] - values[row]));
    }
    Arrays.sort(rises);
    long rise = rises[PAIRS / 2];
    long scatter = Math.max(unit, size(rises[PAIRS - 2] - rises[1]));
    boolean pays =
        rise != 0
            && size(rise) >> LEAST_SAVED_BITS > scatter
            && size(rise) < Long.MAX_VALUE >> (FRACTION_BITS + 2);
    return pays ? new Trend(unit, ((rise / unit) << FRACTION_BITS) / half) : null;
  }

  static Trend get(byte[] bytes, int at) {
    return new Trend(BitPacking.word(bytes, at), BitPacking.word(bytes, at + Long.BYTES));
  }

  void put(ByteBuffer out) {
    out.putLong(unit).putLong(slope);
  }

  void subtract(long[] values, int rows, long[] rests) {
    for (int row = 0; row < rows; row++) {
      rests[row] = values[row] - at(row);
    }
  }

  /** Adds the line to rows {@code [from, to)}, of which the first is at {@code rests[first]}. */
  void add(long[] rests, int first, int from, int to) {
    for (int row = from; row < to; row++) {
      rests[first + row - from] += at(row);
    }
  }

  private long at(int row) {
    return unit * ((slope * row) >> FRACTION_BITS);
  }

  private static long size(long value) {
    return value == Long.MIN_VALUE ? Long.MAX_VALUE : Math.abs(value);
  }
}

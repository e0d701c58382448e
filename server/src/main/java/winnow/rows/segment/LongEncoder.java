package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.base.row.LongColumn;

/** Writes {@link LongBlock}s, and tells the summary of the last one. */
final class LongEncoder {
  static final int MAX_BYTES = LongBlock.HEADER_BYTES + 9 * Segment.WINDOW_ROWS;

  private static final int SAMPLES = 32;
  private static final int MAX_OUTLIERS = Segment.WINDOW_ROWS / 8;

  /** An outlier is stored in its block, and again in the column's list. */
  private static final int OUTLIER_BITS = 8 * (LongBlock.OUTLIER_BYTES + 12);

  private final long[] packed = new long[Segment.WINDOW_ROWS];
  private final long[] sample = new long[SAMPLES];
  private final int[] outlierRows = new int[Segment.WINDOW_ROWS];
  private int outliers;
  private long min;
  private long max;
  private boolean hasNulls;

  /** The least value that is not NULL or an outlier; above {@link #max} when there is none. */
  long min() {
    return min;
  }

  long max() {
    return max;
  }

  boolean hasNulls() {
    return hasNulls;
  }

  int outliers() {
    return outliers;
  }

  int outlierRow(int i) {
    return outlierRows[i];
  }

  /** Appends a block of values, with outliers and a step where they pay. */
  void encodeValues(LongColumn column, ByteBuffer out) {
    summarise(column);
    write(column, commonStep(column), out);
  }

  /** Finds the range and the outliers that a block of these values would have. */
  void summarise(LongColumn column) {
    measure(column, Long.MIN_VALUE, Long.MAX_VALUE);
    if (min < max && column.size() >= 2 * SAMPLES) {
      setOutliersApart(column);
    }
  }

  /** Appends a block of dictionary codes. */
  void encodeCodes(LongColumn column, ByteBuffer out) {
    measure(column, Long.MIN_VALUE, Long.MAX_VALUE);
    write(column, 1, out);
  }

  /** Appends a block of lengths, in which a NULL reads as 0. */
  void encodeLengths(LongColumn column, ByteBuffer out) {
    measure(column, Long.MIN_VALUE, Long.MAX_VALUE);
    if (hasNulls) {
      min = 0;
      max = Math.max(0, max);
    }
    write(column, 1, out);
  }

  /** Finds the range of the values inside the fence, and lists the others as outliers. */
  private void measure(LongColumn column, long low, long high) {
    long[] values = column.values();
    boolean[] nulls = column.nulls();
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    outliers = 0;
    hasNulls = false;
    for (int row = 0; row < column.size(); row++) {
      long value = values[row];
      if (nulls != null && nulls[row]) {
        hasNulls = true;
      } else if (value < low || value > high) {
        outlierRows[outliers++] = row;
      } else {
        least = Math.min(least, value);
        most = Math.max(most, value);
      }
    }
    min = least;
    max = most;
  }

  private void setOutliersApart(LongColumn column) {
    int taken = 0;
    for (int i = 0; i < SAMPLES; i++) {
      int row = (2 * i + 1) * column.size() / (2 * SAMPLES);
      if (!column.isNull(row)) {
        sample[taken++] = column.values()[row];
      }
    }
    if (taken == 0) {
      return;
    }
    Arrays.sort(sample, 0, taken);
    long lower = sample[taken / 8];
    long upper = sample[taken - 1 - taken / 8];
    long spread = upper - lower;
    int fullWidth = BitPacking.widthOf(max - min);
    if (BitPacking.widthOf(spread) + 3 >= fullWidth) {
      return;
    }
    long low = lower - 2 * spread <= lower ? lower - 2 * spread : Long.MIN_VALUE;
    long high = upper + 2 * spread >= upper ? upper + 2 * spread : Long.MAX_VALUE;
    long fullMin = min;
    long fullMax = max;
    measure(column, low, high);
    int savedBits = (fullWidth - BitPacking.widthOf(max - min)) * column.size();
    if (outliers > MAX_OUTLIERS || savedBits <= outliers * OUTLIER_BITS) {
      outliers = 0;
      min = fullMin;
      max = fullMax;
    }
  }

  /** The greatest common divisor of the distances from the least value. */
  private long commonStep(LongColumn column) {
    if (min >= max || max - min < 0) {
      return 1;
    }
    long step = max - min;
    for (int row = 0; row < column.size() && step > 1; row++) {
      long value = column.values()[row];
      if (!column.isNull(row) && value >= min && value <= max) {
        for (long rest = (value - min) % step; rest != 0; ) {
          long smaller = step % rest;
          step = rest;
          rest = smaller;
        }
      }
    }
    return step;
  }

  private void write(LongColumn column, long step, ByteBuffer out) {
    int rows = column.size();
    long[] values = column.values();
    long base = min <= max ? min : 0;
    for (int row = 0; row < rows; row++) {
      packed[row] = values[row] - base;
    }
    for (int row = 0; row < rows && step > 1; row++) {
      packed[row] /= step;
    }
    for (int i = 0; i < outliers; i++) {
      packed[outlierRows[i]] = 0;
    }
    for (int row = 0; row < rows && hasNulls; row++) {
      packed[row] = column.isNull(row) ? 0 : packed[row];
    }
    int width = min <= max ? BitPacking.widthOf(Long.divideUnsigned(max - min, step)) : 0;
    out.put((byte) width).put((byte) (hasNulls ? 1 : 0)).putShort((short) outliers);
    out.putLong(base).putLong(step);
    BitPacking.pack(packed, rows, width, out);
    if (hasNulls) {
      for (int row = 0; row < rows; row++) {
        packed[row] = column.isNull(row) ? 1 : 0;
      }
      BitPacking.pack(packed, rows, 1, out);
    }
    for (int i = 0; i < outliers; i++) {
      out.putShort((short) outlierRows[i]).putLong(values[outlierRows[i]]);
    }
  }
}

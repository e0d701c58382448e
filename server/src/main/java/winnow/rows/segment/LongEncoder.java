package winnow.rows.segment;

import com.google.common.math.LongMath;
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

  private final long[] packed;
  private final long[] sample = new long[SAMPLES];
  private final int[] outlierRows;
  private int outliers;
  private long min;
  private long max;
  private boolean hasNulls;

  LongEncoder() {
    this(Segment.WINDOW_ROWS);
  }

  /** For blocks of this many rows at most. */
  LongEncoder(int rows) {
    packed = new long[rows];
    outlierRows = new int[Math.min(rows, MAX_OUTLIERS) + 1];
  }

  /** The most that a block takes, with the room that packing needs after it. */
  static int maxBytes(int rows) {
    return LongBlock.HEADER_BYTES + 9 * rows + BitPacking.SLACK_BYTES;
  }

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
    measure(column);
    if (min < max && column.size() >= 2 * SAMPLES) {
      setOutliersApart(column);
    }
  }

  /** Appends a block of dictionary codes. */
  void encodeCodes(LongColumn column, ByteBuffer out) {
    measure(column);
    write(column, 1, out);
  }

  /** Appends a block of lengths, in which a NULL reads as 0. */
  void encodeLengths(LongColumn column, ByteBuffer out) {
    measure(column);
    if (hasNulls) {
      min = 0;
      max = Math.max(0, max);
    }
    write(column, 1, out);
  }

  private void measure(LongColumn column) {
    if (column.nulls() != null || column.size() == 0) {
      measure(column, Long.MIN_VALUE, Long.MAX_VALUE);
      return;
    }
    outliers = 0;
    hasNulls = false;
    long[] values = column.values();
    int rows = column.size();
    min = Math.min(values[0], values[rows - 1]);
    max = Math.max(values[0], values[rows - 1]);
    if (min < max || values[rows / 2] != min || Words.differing(values, rows, min) != 0) {
      for (int row = firstOutside(values, 0, rows, min, max);
          row < rows;
          row = firstOutside(values, row + 1, rows, min, max)) {
        min = Math.min(min, values[row]);
        max = Math.max(max, values[row]);
      }
    }
  }

  /** One comparison that nearly always fails is several times quicker than a running minimum. */
  private static int firstOutside(long[] values, int from, int to, long low, long high) {
    long bias = Long.MIN_VALUE - low;
    long limit = high + bias;
    for (int row = from; row < to; row++) {
      if (values[row] + bias > limit) {
        return row;
      }
    }
    return to;
  }

  /**
   * Finds the range of the values inside the fence, and lists the others as outliers. Past the most
   * that a block may have, they are only counted.
   */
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
        outlierRows[Math.min(outliers++, outlierRows.length - 1)] = row;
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
    Divisor step = Divisor.of(max - min);
    long[] values = column.values();
    for (int row = 0; row < column.size() && step.value() > 1; row++) {
      row = step.firstNotDividing(values, row, column.size(), min);
      if (row < column.size() && !column.isNull(row) && values[row] >= min && values[row] <= max) {
        step = Divisor.of(LongMath.gcd(step.value(), values[row] - min));
      }
    }
    return step.value();
  }

  private void write(LongColumn column, long step, ByteBuffer out) {
    int rows = column.size();
    long[] values = column.values();
    long base = min <= max ? min : 0;
    if (min < max) {
      Divisor.of(step).divideDistances(values, rows, base, packed);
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

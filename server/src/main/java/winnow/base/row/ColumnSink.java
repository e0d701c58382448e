package winnow.base.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The arrays of a column of longs or of bytes, which decoders fill from the front. A decoder writes
 * from {@link #size} on, and then says how many rows it {@link #added}.
 */
public final class ColumnSink {
  private static final int MAX_KEPT_BYTES = 2 << 20;
  private static final int LONGEST_SHORT_BYTES = 512;
  private static final byte[] NO_BYTES = {};
  private static final int[] NO_INTS = {};
  private static final long[] NO_LONGS = {};

  private int capacity;
  private long[] longs = NO_LONGS;
  private int[] offsets = NO_INTS;
  private byte[] data = NO_BYTES;
  private boolean @Nullable [] nulls;
  private boolean isBytes;
  private int size;

  /** For this many rows at most. */
  public ColumnSink(int rows) {
    capacity = rows;
  }

  /** Goes on with a column of bytes that has its first {@code size} values in these arrays. */
  public static ColumnSink continuing(byte[] data, int[] offsets, int size, int rows) {
    ColumnSink sink = new ColumnSink(rows);
    sink.data = data;
    sink.offsets = offsets;
    sink.size = size;
    return sink;
  }

  /**
   * A longer copy of an array of values, once the heap has room for it. For huge values it grows by
   * less than is wanted, since one is seldom followed by another. Short ones get it all: a query's
   * thread waits for memory at each step, and holds that of the step before meanwhile.
   */
  public static byte[] grown(byte[] data, int values, int needed, long wanted) {
    long modest = Math.max(needed + needed / 16L, data.length * 3L / 2);
    boolean areHuge = needed > MAX_KEPT_BYTES && needed / Math.max(1, values) > LONGEST_SHORT_BYTES;
    long length = areHuge ? Math.min(wanted, modest) : wanted;
    Effort.allocating(needed);
    if (length > needed) {
      Effort.copying(length);
    }
    return Arrays.copyOf(data, Math.max(needed, (int) Math.min(length, Integer.MAX_VALUE - 8)));
  }

  /** Begins another column, which overwrites the last one that was built. */
  public void reuse(int rows) {
    capacity = rows;
    size = 0;
    isBytes = false;
    nulls = null;
    data = data.length > MAX_KEPT_BYTES ? NO_BYTES : data;
  }

  public int size() {
    return size;
  }

  /** Of the byte values so far. */
  public int valueBytes() {
    return isBytes ? offsets[size] : 0;
  }

  /** Makes it a column of longs. */
  public long[] longs() {
    isBytes = false;
    if (longs.length < capacity) {
      longs = new long[capacity];
    }
    return longs;
  }

  /** Makes it a column of bytes. */
  public int[] offsets() {
    isBytes = true;
    if (offsets.length <= capacity) {
      offsets = new int[capacity + 1];
    }
    return offsets;
  }

  public boolean[] nulls() {
    if (nulls == null) {
      nulls = new boolean[capacity];
    }
    return nulls;
  }

  public void added(int rows) {
    size += rows;
  }

  /** The array for the values of the rows that were added, with some room after them. */
  public byte[] data(int slackBytes) {
    int end = offsets[size];
    if (end < 0 || end + slackBytes < 0) {
      throw new WinnowException(SqlState.LIMIT_EXCEEDED, "a batch's column exceeds 2 GB");
    }
    if (end + slackBytes > data.length) {
      data = grown(data, size, end + slackBytes, roomFor(end) + slackBytes);
    }
    return data;
  }

  /** At least one decoder, even of no rows, must have shown its form. */
  public Column build() {
    return isBytes
        ? new BytesColumn(data, offsets, nulls, size)
        : new LongColumn(longs, nulls, size);
  }

  /** Room for all rows if the rest are like those so far, which a few big ones must not inflate. */
  private long roomFor(int needed) {
    long expected = (long) needed * capacity / Math.max(1, size);
    long generous = size == capacity ? needed : expected + expected / 16;
    return Math.min(generous, Math.max(2L * needed, 64L * capacity));
  }
}

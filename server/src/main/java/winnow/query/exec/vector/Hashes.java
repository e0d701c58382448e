package winnow.query.exec.vector;

import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.LittleEndian;

/** Hashes of key values. They are the same on every node, whatever form a column has. */
public final class Hashes {
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final long NULL = 0x51ED270B7A3F9D61L;

  private Hashes() {}

  public static long mix(long value) {
    return (Math.multiplyHigh(value, ODD) ^ (value * ODD)) * 0xD6E8FEB86659FD93L;
  }

  static long of(BytesColumn column, int row) {
    byte[] data = column.data();
    int from = column.offsets()[row];
    int to = column.offsets()[row + 1];
    long hash = (to - from) * ODD;
    int at = from;
    for (; to - at > Long.BYTES; at += Long.BYTES) {
      hash = mix(hash ^ LittleEndian.getLong(data, at));
    }
    return mix(hash ^ ByteRanges.word(data, at, to - at));
  }

  static long[] ofEach(BytesColumn column) {
    long[] hashes = new long[column.size()];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = of(column, row);
    }
    return hashes;
  }

  /** Folds one value of each row into the rows' hashes. */
  static void fold(long[] hashes, long[] values, boolean @Nullable [] nulls) {
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = mix(hashes[row] + (nulls != null && nulls[row] ? NULL : values[row]));
    }
  }
}

package winnow.exec.vector;

import org.jspecify.annotations.Nullable;
import winnow.row.BytesColumn;
import winnow.row.LittleEndian;

/** Hashes of key values. They are the same on every node, whatever form a column has. */
public final class Hashes {
  private static final long ODD = 0x9E3779B97F4A7C15L;
  private static final long NULL = 0x51ED270B7A3F9D61L;

  private Hashes() {}

  static long mix(long value) {
    return (Math.multiplyHigh(value, ODD) ^ (value * ODD)) * 0xD6E8FEB86659FD93L;
  }

  /** Up to eight bytes as a little-endian long. */
  static long word(byte[] data, int from, int length) {
    if (from + Long.BYTES <= data.length) {
      return length == 0
          ? 0
          : LittleEndian.getLong(data, from) & (-1L >>> (Long.SIZE - 8 * length));
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (data[from + i] & 0xffL) << (8 * i);
    }
    return word;
  }

  static long of(byte[] data, int from, int to) {
    long hash = (to - from) * ODD;
    int at = from;
    for (; to - at > Long.BYTES; at += Long.BYTES) {
      hash = mix(hash ^ LittleEndian.getLong(data, at));
    }
    return mix(hash ^ word(data, at, to - at));
  }

  static long[] ofEach(BytesColumn column) {
    long[] hashes = new long[column.size()];
    for (int row = 0; row < hashes.length; row++) {
      hashes[row] = of(column.data(), column.offsets()[row], column.offsets()[row + 1]);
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

package winnow.verdict.index;

import java.util.Arrays;
import winnow.base.row.LittleEndian;

/**
 * A filter over some keys' beginnings and endings. It rules out most records of a block for much
 * less than hashing them would cost, and never rules out one of its keys.
 */
final class Outlines {
  private static final int SAMPLED_PAIRS = 9;

  /** Other feeds' neighbours in the log may share this much less than the keys here do. */
  private static final int MARGIN_BYTES = 2;

  /** How long a beginning is, or zero if the keys share too little for beginnings to help. */
  final int beginningBytes;

  private final long[] words;

  /** Bytes {@code [starts[i], ends[i])} of {@code data[i]} are a key. */
  Outlines(byte[][] data, int[] starts, int[] ends) {
    words = new long[Integer.highestOneBit(data.length + 1)];
    int[] shared = new int[data.length < 2 ? 1 : SAMPLED_PAIRS];
    for (int i = 0; data.length > 1 && i < shared.length; i++) {
      int key = (int) ((data.length - 1L) * i / shared.length);
      shared[i] =
          Arrays.mismatch(
              data[key], starts[key], ends[key], data[key + 1], starts[key + 1], ends[key + 1]);
    }
    Arrays.sort(shared);
    int length = shared[shared.length / 2] - MARGIN_BYTES;
    for (int key = 0; key < data.length; key++) {
      // Its record goes on after the identity, and must not be passed over for what follows.
      if (VersionedKeys.is(data[key], starts[key], ends[key])) {
        length = Math.min(length, ends[key] - starts[key]);
      }
    }
    beginningBytes = Math.max(0, length);
    for (int key = 0; key < data.length; key++) {
      set(ending(data[key], starts[key], ends[key]));
      if (beginningBytes > 0 && ends[key] - starts[key] >= beginningBytes) {
        set(beginning(data[key], starts[key]));
      }
    }
  }

  /** False only if no key has this one's beginning. */
  boolean mayBegin(byte[] key, int length) {
    return beginningBytes == 0 || length < beginningBytes || has(beginning(key, 0));
  }

  boolean mayEnd(byte[] key, int length) {
    return has(ending(key, 0, length));
  }

  private void set(long outline) {
    int bit = bit(outline);
    words[(bit >>> 6) & (words.length - 1)] |= 1L << bit;
  }

  private boolean has(long outline) {
    int bit = bit(outline);
    return (words[(bit >>> 6) & (words.length - 1)] & 1L << bit) != 0;
  }

  private long beginning(byte[] data, int from) {
    long first = ending(data, from, from + Math.min(Long.BYTES, beginningBytes));
    return first * 31 + ending(data, from, from + beginningBytes);
  }

  private static long ending(byte[] data, int from, int to) {
    long ending = (long) to - from;
    if (to - from >= Long.BYTES) {
      return ending + LittleEndian.getLong(data, to - Long.BYTES);
    }
    for (int at = from; at < to; at++) {
      ending = ending << Byte.SIZE | (data[at] & 0xFF);
    }
    return ending;
  }

  private static int bit(long outline) {
    return (int) (((outline ^ outline >>> 32) * 0x9E3779B97F4A7C15L) >>> 36);
  }
}

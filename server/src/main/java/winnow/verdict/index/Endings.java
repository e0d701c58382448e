package winnow.verdict.index;

import winnow.base.row.LittleEndian;

/**
 * A filter over some keys' lengths and last bytes. It rules out most records of a block for much
 * less than hashing them would cost, and never rules out one of its keys.
 */
final class Endings {
  private static final int BITS_PER_KEY = 32;

  private final long[] words;

  Endings(int keys) {
    words = new long[Integer.highestOneBit(keys / (Long.SIZE / BITS_PER_KEY) + 1)];
  }

  void add(byte[] data, int from, int to) {
    int bit = bit(data, from, to);
    words[(bit >>> 6) & (words.length - 1)] |= 1L << bit;
  }

  boolean mayHave(byte[] data, int from, int to) {
    int bit = bit(data, from, to);
    return (words[(bit >>> 6) & (words.length - 1)] & 1L << bit) != 0;
  }

  private static int bit(byte[] data, int from, int to) {
    long ending = (long) to - from;
    if (to - from >= Long.BYTES) {
      ending += LittleEndian.getLong(data, to - Long.BYTES);
    } else {
      for (int at = from; at < to; at++) {
        ending = ending << Byte.SIZE | (data[at] & 0xFF);
      }
    }
    return (int) (((ending ^ ending >>> 32) * 0x9E3779B97F4A7C15L) >>> 36);
  }
}

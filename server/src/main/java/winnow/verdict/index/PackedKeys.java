package winnow.verdict.index;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import winnow.base.row.BytesColumn;
import winnow.base.row.KeyEncoding;

/**
 * The form in which keys are hashed, sent and stored. Many ids end in random hexadecimal digits,
 * which share no prefix with their neighbours, so those are packed two to a byte.
 *
 * <p>A key that ends in groups of 16 lower-case digits, or starts with the mark, becomes: the mark,
 * the number of groups, the bytes before them, and 8 bytes a group. Any other key stays as it is.
 * So different keys stay different. The mark is a byte that UTF-8 never has.
 */
public final class PackedKeys {
  static final int MAX_BYTES =
      KeyEncoding.MAX_KEY_BYTES + VersionedKeys.HEADER_BYTES + 2 * VersionedKeys.MAX_NUMBER_BYTES;

  static final byte MARK = (byte) 0xF9;
  private static final int GROUP = 16;
  private static final int MAX_GROUPS = 255;
  private static final int NOT_DIGITS = -1;
  private static final long ONES = 0x0101010101010101L;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private PackedKeys() {}

  /** Packs keys as {@link KeyEncoding} gives them, as {@link VersionedKeys} if they end in one. */
  public static BytesColumn of(BytesColumn keys, boolean versioned) {
    return versioned ? packVersioned(keys) : of(keys);
  }

  /** The same, for a table without a version column. */
  public static BytesColumn of(BytesColumn keys) {
    byte[] data = keys.data();
    int[] starts = keys.offsets();
    for (int row = 0; row < keys.size(); row++) {
      if (groups(data, starts[row], starts[row + 1]) > 0 || isMarked(keys, row)) {
        return pack(keys);
      }
    }
    return keys;
  }

  /**
   * The bytes of packed keys, with each group's digits in the order in which they were written. A
   * long counter then compares as its number does. Different keys stay different.
   */
  static byte[] inDigitOrder(BytesColumn packed) {
    byte[] data = packed.data();
    byte[] ordered = null;
    for (int row = 0; row < packed.size(); row++) {
      if (isMarked(packed, row)) {
        int start = packed.offsets()[row];
        int end = VersionedKeys.baseEnd(data, start, packed.offsets()[row + 1]);
        int groups = data[start + (end < packed.offsets()[row + 1] ? 2 : 1)] & MAX_GROUPS;
        for (int at = end - groups * Long.BYTES; at < end; at += Long.BYTES) {
          ordered = ordered == null ? data.clone() : ordered;
          long pairs = Long.reverseBytes((long) LONGS.get(data, at));
          long digits =
              Long.compress(pairs, 0xF0 * ONES) << Integer.SIZE | Long.compress(pairs, 0x0F * ONES);
          LONGS.set(ordered, at, Long.reverseBytes(digits));
        }
      }
    }
    return ordered == null ? data : ordered;
  }

  /**
   * An array that begins with a key as {@link KeyEncoding} gave it, up to any version: the packed
   * key's own, or {@code scratch}.
   */
  public static byte[] unpack(byte[] key, int length, byte[] scratch) {
    if (length == 0 || key[0] != MARK) {
      return key;
    }
    int header = VersionedKeys.is(key, 0, length) ? VersionedKeys.HEADER_BYTES : 2;
    int end = VersionedKeys.baseEnd(key, 0, length);
    int firstGroup = end - (key[header - 1] & MAX_GROUPS) * Long.BYTES;
    System.arraycopy(key, header, scratch, 0, firstGroup - header);
    for (int from = firstGroup, at = from - header; from < end; from += Long.BYTES, at += GROUP) {
      long pairs = (long) LONGS.get(key, from);
      LONGS.set(scratch, at, digits((pairs >>> 4) & 15 * ONES));
      LONGS.set(scratch, at + Long.BYTES, digits(pairs & 15 * ONES));
    }
    return scratch;
  }

  private static BytesColumn pack(BytesColumn keys) {
    byte[] data = keys.data();
    int[] starts = keys.offsets();
    byte[] packed = new byte[starts[keys.size()] - starts[0] + 2 * keys.size()];
    int[] ends = new int[keys.size() + 1];
    for (int row = 0, groups = 0; row < keys.size(); row++) {
      int start = starts[row];
      int end = starts[row + 1];
      // A key is most likely shaped like the one before, and then its digits are read only once.
      int plainEnd = end - groups * GROUP;
      int at =
          groups > 0 && plainEnd >= start && !endsInGroup(data, start, plainEnd)
              ? putMarked(data, start, end, groups, packed, ends[row])
              : NOT_DIGITS;
      if (at == NOT_DIGITS) {
        groups = groups(data, start, end);
        at =
            groups > 0 || isMarked(keys, row)
                ? putMarked(data, start, end, groups, packed, ends[row])
                : putGroups(data, start, end, 0, packed, ends[row]);
      }
      ends[row + 1] = at;
    }
    return new BytesColumn(packed, ends, null, keys.size());
  }

  private static int putMarked(byte[] data, int start, int end, int groups, byte[] out, int first) {
    out[first] = MARK;
    out[first + 1] = (byte) groups;
    return putGroups(data, start, end, groups, out, first + 2);
  }

  private static BytesColumn packVersioned(BytesColumn keys) {
    byte[] data = keys.data();
    int[] starts = keys.offsets();
    byte[] packed =
        new byte[starts[keys.size()] - starts[0] + (VersionedKeys.HEADER_BYTES + 1) * keys.size()];
    int[] ends = new int[keys.size() + 1];
    for (int row = 0; row < keys.size(); row++) {
      int end = starts[row + 1] - Long.BYTES;
      int groups = Math.min(VersionedKeys.MAX_GROUPS, groups(data, starts[row], end));
      int at = ends[row];
      packed[at] = MARK;
      packed[at + 2] = (byte) groups;
      at = putGroups(data, starts[row], end, groups, packed, at + VersionedKeys.HEADER_BYTES);
      ends[row + 1] =
          VersionedKeys.putVersion(packed, at, Long.reverseBytes((long) LONGS.get(data, end)));
    }
    return new BytesColumn(packed, ends, null, keys.size());
  }

  /**
   * Writes bytes that end in so many groups of digits, and returns where it ended, or {@link
   * #NOT_DIGITS} if they do not.
   */
  private static int putGroups(byte[] data, int start, int end, int groups, byte[] out, int first) {
    int plain = end - start - groups * GROUP;
    if (plain > 0) {
      System.arraycopy(data, start, out, first, plain);
    }
    int at = first + plain;
    long strange = 0;
    for (int from = start + plain; from != end; from += GROUP) {
      long high = (long) LONGS.get(data, from);
      long low = (long) LONGS.get(data, from + Long.BYTES);
      LONGS.set(out, at, values(high) << 4 | values(low));
      strange |= notDigits(high) | notDigits(low);
      at += Long.BYTES;
    }
    return strange == 0 ? at : NOT_DIGITS;
  }

  private static boolean isMarked(BytesColumn keys, int row) {
    return keys.length(row) > 0 && keys.data()[keys.offsets()[row]] == MARK;
  }

  private static int groups(byte[] data, int from, int to) {
    int groups = 0;
    while (groups < MAX_GROUPS && endsInGroup(data, from, to - groups * GROUP)) {
      groups++;
    }
    return groups;
  }

  private static boolean endsInGroup(byte[] data, int from, int to) {
    return to - from >= GROUP
        && notDigits((long) LONGS.get(data, to - GROUP)) == 0
        && notDigits((long) LONGS.get(data, to - Long.BYTES)) == 0;
  }

  /** 0 for eight digits: spelling their values gives the same bytes back. */
  private static long notDigits(long bytes) {
    return digits(values(bytes)) ^ bytes;
  }

  private static long digits(long values) {
    long letters = ((values + 6 * ONES) >>> 4) & ONES;
    return values + '0' * ONES + letters * ('a' - '0' - 10);
  }

  /** Each byte's value as a digit, from 0 to 15. */
  private static long values(long bytes) {
    return ((bytes & 15 * ONES) + ((bytes >>> 6) & ONES) * 9) & 15 * ONES;
  }
}

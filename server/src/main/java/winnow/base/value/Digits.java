package winnow.base.value;

import winnow.base.row.Type;

/**
 * Decimal digits, eight at a time. A loop over single digits mispredicts its end for almost every
 * value, which costs more than the arithmetic.
 */
final class Digits {
  static final long INVALID = -1;
  static final long WORD_BOUND = 100_000_000;
  static final long HIGH_BITS = 0x8080808080808080L;

  private static final long ZEROS = 0x3030303030303030L;

  private Digits() {}

  /** 1 for a minus sign, else 0. Signs come at random, so it has no branch. */
  static int isMinus(byte c) {
    return (((c ^ '-') & 0xff) - 1) >>> (Integer.SIZE - 1);
  }

  /** The value of 1 to 18 digits; INVALID for anything else. */
  static long parse(byte[] bytes, int from, int to) {
    int length = to - from;
    return length > 0 && length <= Long.BYTES && to >= Long.BYTES
        ? word(bytes, to, length)
        : parseLong(bytes, from, to);
  }

  private static long parseLong(byte[] bytes, int from, int to) {
    if (to <= from || to - from > Type.MAX_LONG_DIGITS) {
      return INVALID;
    }
    int head = (to - from - 1) % Long.BYTES + 1;
    int at = from + head;
    long value = at >= Long.BYTES ? word(bytes, at, head) : singly(bytes, from, at);
    for (; at < to && value >= 0; at += Long.BYTES) {
      long next = word(bytes, at + Long.BYTES, Long.BYTES);
      value = next < 0 ? INVALID : value * WORD_BOUND + next;
    }
    return value;
  }

  /** For digits so near the start of their array that no word ends with them. */
  private static long singly(byte[] bytes, int from, int to) {
    long value = 0;
    for (int at = from; at < to; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        return INVALID;
      }
      value = value * 10 + bytes[at] - '0';
    }
    return value;
  }

  /** The last {@code length} of the eight bytes before {@code to}. */
  private static long word(byte[] bytes, int to, int length) {
    long digits = (Bytes.getLong(bytes, to - Long.BYTES) ^ ZEROS) & (-1L >>> (64 - 8 * length));
    if (((digits | (digits + 0x7676767676767676L)) & HIGH_BITS) != 0) {
      return INVALID;
    }
    long pairs = ((digits >>> 8) * 10 + digits) & 0x00ff00ff00ff00ffL;
    long quads = ((pairs >>> 16) * 100 + pairs) & 0x0000ffff0000ffffL;
    return (quads >>> 32) * 10_000 + (quads & 0xffff);
  }

  /** The eight characters of a value below {@link #WORD_BOUND}, big-endian. */
  static long characters(long value) {
    long quads = (value / 10_000) << 32 | (value % 10_000);
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000007f0000007fL;
    long pairs = hundreds << 16 | (quads - hundreds * 100);
    long tens = ((pairs * 103) >>> 10) & 0x000f000f000f000fL;
    return tens << 8 | (pairs - tens * 10) | ZEROS;
  }

  static int trailingZeros(long characters) {
    return Long.numberOfTrailingZeros(characters ^ ZEROS) / Byte.SIZE;
  }

  /** How many of those characters are not leading zeros. */
  static int significant(long characters) {
    return Long.BYTES - Long.numberOfLeadingZeros(characters ^ ZEROS) / Byte.SIZE;
  }
}

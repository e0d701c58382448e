package winnow.base.value;

import winnow.base.row.Type;

/**
 * Decimal digits, eight at a time. A loop over single digits mispredicts its end for almost every
 * value, which costs more than the arithmetic.
 */
final class Digits {
  static final long INVALID = -1;
  static final long WORD_BOUND = 100_000_000;

  private static final long ZEROS = 0x3030303030303030L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private Digits() {}

  /** The value of 1 to 18 digits; INVALID for anything else. */
  static long parse(byte[] bytes, int from, int to) {
    int length = to - from;
    if (length > 0 && length <= Long.BYTES && to >= Long.BYTES) {
      return word(bytes, to, length);
    }
    if (length <= 0 || length > Type.MAX_LONG_DIGITS) {
      return INVALID;
    }
    long value = 0;
    int at = from;
    for (int single = (length - 1) % Long.BYTES + 1; single > 0; single--) {
      int digit = bytes[at++] - '0';
      if (digit < 0 || digit > 9) {
        return INVALID;
      }
      value = value * 10 + digit;
    }
    for (; at < to; at += Long.BYTES) {
      long next = word(bytes, at + Long.BYTES, Long.BYTES);
      if (next < 0) {
        return INVALID;
      }
      value = value * WORD_BOUND + next;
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

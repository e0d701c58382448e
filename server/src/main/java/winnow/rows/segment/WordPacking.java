package winnow.rows.segment;

import java.nio.ByteBuffer;

/**
 * Keeps only the bits that vary among some 8-byte words. A shared prefix, a separator or a date
 * then costs nothing, a digit or a hex digit four bits, and a letter five.
 *
 * @param template any one of the words, with its hex digits as numbers
 * @param varying the bits that are kept
 * @param hex all bits of those bytes that are hex digits in every word
 * @param gap how far the digit ten lies past the character after '9'
 */
record WordPacking(long template, long varying, long hex, int gap) {
  static final int BYTES = 25;

  private static final long ONES = 0x0101010101010101L;
  private static final long NIBBLES = 0x0F * ONES;
  private static final int LOWER_GAP = 'a' - '9' - 1;
  private static final int UPPER_GAP = 'A' - '9' - 1;

  /** The packing for {@code words[0..count)}. */
  static WordPacking of(long[] words, int count) {
    long varying = 0;
    for (int i = 0; i < count; i++) {
      varying |= words[i] ^ words[0];
    }
    long mixed = ((varying >>> 6) & ONES) * 0xFF;
    long notLower = 0;
    long notUpper = 0;
    for (int i = 0, end = mixed == 0 ? 0 : count; i < end; i++) {
      long numbers = numbers(words[i]);
      notLower |= digits(numbers, LOWER_GAP) ^ words[i];
      notUpper |= digits(numbers, UPPER_GAP) ^ words[i];
    }
    long lower = zeroBytes(notLower) & mixed;
    long upper = zeroBytes(notUpper) & mixed;
    boolean isLower = Long.bitCount(lower) >= Long.bitCount(upper);
    long hex = isLower ? lower : upper;
    return new WordPacking(
        fold(words[0], hex),
        (varying & ~hex) | (NIBBLES & hex),
        hex,
        isLower ? LOWER_GAP : UPPER_GAP);
  }

  static WordPacking get(byte[] bytes, int at) {
    ByteBuffer in = BitPacking.view(bytes).position(at);
    return new WordPacking(in.getLong(), in.getLong(), in.getLong(), in.get());
  }

  void put(ByteBuffer out) {
    out.putLong(template).putLong(varying).putLong(hex).put((byte) gap);
  }

  int width() {
    return BitPacking.widthOf(BitPacking.mask(Long.bitCount(varying)));
  }

  long pack(long word) {
    return Long.compress(fold(word, hex), varying);
  }

  /** Ignores the bits above those that it needs. */
  long unpack(long packed) {
    long folded = (template & ~varying) | Long.expand(packed, varying);
    return (folded & ~hex) | (digits(folded & NIBBLES, gap) & hex);
  }

  private static long fold(long word, long hex) {
    return (word & ~hex) | (numbers(word) & hex);
  }

  /** Each byte that is a hex digit becomes its value. */
  private static long numbers(long word) {
    return ((word & NIBBLES) + 9 * ((word >>> 6) & ONES)) & NIBBLES;
  }

  private static long digits(long numbers, int gap) {
    return numbers + '0' * ONES + gap * (((numbers + 6 * ONES) >>> 4) & ONES);
  }

  private static long zeroBytes(long word) {
    long lows = 0x7F * ONES;
    return ((~(((word & lows) + lows) | word) >>> 7) & ONES) * 0xFF;
  }
}

package winnow.base.row;

import static winnow.base.row.LittleEndian.getLong;
import static winnow.base.row.LittleEndian.putLong;

import org.jspecify.annotations.Nullable;

/**
 * Values of any lengths that are nothing but hex digits of one case, as digests and encoded blobs
 * are. They are packed in one pass from end to end, which for long values is several times quicker
 * than {@link WordPlanes}.
 *
 * <pre>
 * u8 how far the digit ten lies past the character after '9'
 * for each 16 digits, 8 bytes: the first 8 digits in their low halves, the rest in their high
 * </pre>
 */
final class HexValues implements ValuePacking {
  private static final int GROUP_DIGITS = 16;
  private static final int SAMPLE_GROUPS = 16;
  private static final int LOWER_GAP = 'a' - '9' - 1;
  private static final int UPPER_GAP = 'A' - '9' - 1;
  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_HALVES = 0x0f * ONES;

  /** How many bytes past the last value {@link #read} may overwrite. */
  static final int SLACK_BYTES = GROUP_DIGITS;

  private final byte[] data;
  private final int start;
  private final int groups;

  /** The last group, filled up with zeros. It may have no digit. */
  private final byte[] rest = new byte[GROUP_DIGITS];

  private int gap = LOWER_GAP;

  private HexValues(byte[] data, int start, int end) {
    this.data = data;
    this.start = start;
    groups = (end - start) / GROUP_DIGITS;
    for (int i = 0, at = start + groups * GROUP_DIGITS; i < GROUP_DIGITS; i++, at++) {
      rest[i] = at < end ? data[at] : (byte) '0';
    }
  }

  static @Nullable HexValues of(BytesColumn column, int from, int to) {
    HexValues hex = new HexValues(column.data(), column.offsets()[from], column.offsets()[to]);
    if (!hex.fits()) {
      hex.gap = UPPER_GAP;
      return hex.fits() ? hex : null;
    }
    return hex;
  }

  @Override
  public int form() {
    return ColumnEncoder.HEX;
  }

  @Override
  public int sizeBytes() {
    return 1 + (groups + 1) * Long.BYTES;
  }

  @Override
  public int write(byte[] out, int at) {
    out[at] = (byte) gap;
    pack(data, start, groups, out, at + 1);
    pack(rest, 0, 1, out, at + 1 + groups * Long.BYTES);
    return at + sizeBytes();
  }

  /** Unpacks {@code length} digits of those at {@code at}, from the digit {@code first} on. */
  static void read(byte[] bytes, int at, int first, int length, byte[] out, int to) {
    int source = at + 1 + first / GROUP_DIGITS * Long.BYTES;
    int skipped = first % GROUP_DIGITS;
    byte[] leading = new byte[GROUP_DIGITS];
    unpack(bytes, source, 1, bytes[at], leading, 0);
    int taken = Math.min(length, GROUP_DIGITS - skipped);
    System.arraycopy(leading, skipped, out, to, taken);
    int groups = Math.ceilDiv(length - taken, GROUP_DIGITS);
    unpack(bytes, source + Long.BYTES, groups, bytes[at], out, to + taken);
  }

  private boolean fits() {
    return areDigits(data, start, 2 * Math.min(groups, SAMPLE_GROUPS), gap)
        && areDigits(rest, 0, 2, gap)
        && areDigits(data, start, 2 * groups, gap);
  }

  private static boolean areDigits(byte[] data, int start, int words, int gap) {
    long differing = 0;
    for (int i = 0; i < words; i++) {
      long word = getLong(data, start + i * Long.BYTES);
      differing |= WordPlanes.digits(WordPlanes.values(word, ONES), gap) ^ word;
    }
    return differing == 0;
  }

  private static void pack(byte[] data, int start, int groups, byte[] out, int at) {
    for (int i = 0; i < groups; i++) {
      long low = WordPlanes.values(getLong(data, start + i * GROUP_DIGITS), ONES);
      long high = WordPlanes.values(getLong(data, start + i * GROUP_DIGITS + Long.BYTES), ONES);
      putLong(out, at + i * Long.BYTES, low | high << 4);
    }
  }

  private static void unpack(byte[] bytes, int start, int groups, int gap, byte[] out, int at) {
    for (int i = 0; i < groups; i++) {
      long both = getLong(bytes, start + i * Long.BYTES);
      int place = at + i * GROUP_DIGITS;
      putLong(out, place, WordPlanes.digits(both & LOW_HALVES, gap));
      putLong(out, place + Long.BYTES, WordPlanes.digits((both >>> 4) & LOW_HALVES, gap));
    }
  }
}

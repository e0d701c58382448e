package winnow.door.copy;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Where a stretch of input has delimiters, quotes or escapes, and control characters. The work is
 * done on a copy in an array of longs, which the optimising compiler turns into vector
 * instructions, and which is quick before it has, unlike a view of the bytes.
 */
final class Marks {
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long LOW_BITS = ~HIGH_BITS;
  private static final long GATHER_HIGH_BITS = 0x0002040810204081L;
  private static final int STEP_BYTES = 2 << 10;
  private static final int USUAL_MARKS = 2 << 10;
  private static final int MOST_MARKS = 32 << 10;

  /** Follows the last place. */
  static final int NO_MORE = Integer.MAX_VALUE;

  private final long delimiters;
  private final long specials;
  private long[] words = {};
  private int limit = USUAL_MARKS;
  private int from;
  private int to;

  int[] places = {};
  int count;

  /** The first place that no row has taken. */
  int next;

  Marks(byte delimiter, byte special) {
    delimiters = ONES * delimiter;
    specials = ONES * special;
  }

  /**
   * Marks as much of a stretch as it has room for. {@link RowSplitter#SLACK_BYTES} lie behind it.
   *
   * @return whether that is known to be ASCII
   */
  boolean find(byte[] bytes, int start, int end) {
    int room = Math.min(limit, end - start) + 2 * Long.SIZE;
    if (places.length < room) {
      places = new int[room];
      words = new long[Math.min(STEP_BYTES, room) / Long.BYTES];
    }
    from = start;
    to = start;
    count = 0;
    next = 0;
    long seen = 0;
    while (to < end && count < limit) {
      int eights = Math.ceilDiv(Math.min(STEP_BYTES, end - to), Long.SIZE);
      ByteBuffer.wrap(bytes, to, eights * Long.SIZE)
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(words, 0, eights * Long.BYTES);
      seen |= mark(words, eights * Long.BYTES, delimiters, specials);
      for (int i = 0; i < eights && count < limit; i++) {
        list(gather(words, i * Long.BYTES), end - to);
      }
    }
    to = Math.min(to, end);
    places[count] = NO_MORE;
    return (seen & HIGH_BITS) == 0;
  }

  /** Whether to {@link #find} again for a row that has run out of places. It makes room for it. */
  boolean canFindMore(int rowStart, int end) {
    if (to == end || (rowStart == from && limit == MOST_MARKS)) {
      return false;
    }
    limit = rowStart == from ? Math.min(MOST_MARKS, limit * 4) : limit;
    return true;
  }

  void skipTo(int at) {
    while (places[next] < at) {
      next++;
    }
  }

  /** Replaces each word by its eight bits, and returns the words or-ed together. */
  private static long mark(long[] words, int count, long delimiters, long specials) {
    long seen = 0;
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long low = word & LOW_BITS;
      // Each sum carries into a byte's high bit unless the byte is the one sought.
      long ordinary =
          ((low ^ delimiters) + LOW_BITS)
              & ((low ^ specials) + LOW_BITS)
              & (low + ONES * (0x80 - '\r' - 1));
      words[i] = ((~(ordinary | word) & HIGH_BITS) * GATHER_HIGH_BITS) >>> 56;
      seen |= word;
    }
    return seen;
  }

  private static long gather(long[] eights, int at) {
    return eights[at]
        | eights[at + 1] << 8
        | eights[at + 2] << 16
        | eights[at + 3] << 24
        | eights[at + 4] << 32
        | eights[at + 5] << 40
        | eights[at + 6] << 48
        | eights[at + 7] << 56;
  }

  /**
   * Lists the places among the next 64 bytes, eight at a time whether there are so many or not. A
   * loop that ended with them would be mispredicted nearly every time.
   */
  private void list(long bits, int bytesLeft) {
    long rest = bytesLeft < Long.SIZE ? bits & ((1L << bytesLeft) - 1) : bits;
    int[] list = places;
    int base = to;
    int at = count;
    count += Long.bitCount(rest);
    to += Long.SIZE;
    for (; rest != 0; at += 8) {
      for (int i = 0; i < 8; i++) {
        list[at + i] = base + Long.numberOfTrailingZeros(rest);
        rest &= rest - 1;
      }
    }
  }
}

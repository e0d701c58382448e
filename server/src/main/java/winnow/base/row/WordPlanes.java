package winnow.base.row;

import static winnow.base.row.LittleEndian.getLong;
import static winnow.base.row.LittleEndian.putLong;

import org.jspecify.annotations.Nullable;

/**
 * Packs byte values that share a pattern, as identifiers do. Plane p is bytes 8p to 8p + 7 of every
 * value. What is the same in all values is stored once, and decimal or hex digits take half a byte.
 * Any row can be read without those before it.
 *
 * <pre>
 * i32 planes, then for each:
 *   u8 code: 0 for bytes, 1 for their low halves, 2 and 3 for lower and upper case hex digits
 *   u8 shift, u8 width, i64 the bits that vary, i64 the other bits
 *   for each row, in width bytes, its coded word from that shift up
 * </pre>
 *
 * Past a value's end, its words hold anything.
 */
final class WordPlanes implements ValuePacking {
  private static final int BYTES = 0;
  private static final int HALVES = 1;
  private static final int LOWER_HEX = 2;
  private static final int UPPER_HEX = 3;
  private static final int PLANE_HEADER_BYTES = 19;
  private static final long ONES = 0x0101010101010101L;
  private static final long LOW_HALVES = 0x0f * ONES;

  /** Measuring takes four times a value's size, which for the largest row is much of a heap. */
  private static final int LONGEST_BYTES = 1 << 20;

  private record Plane(int code, int shift, int width, long varying, long fixed) {}

  private final byte[] data;
  private final int[] offsets;
  private final int from;
  private final int to;
  private final int shortest;
  private final Plane[] planes;

  private WordPlanes(BytesColumn column, int from, int to, int shortest, int longest) {
    this.data = column.data();
    this.offsets = column.offsets();
    this.from = from;
    this.to = to;
    this.shortest = shortest;
    int model = from;
    while (column.length(model) < longest) {
      model++;
    }
    planes = new Plane[Math.ceilDiv(longest, Long.BYTES)];
    for (int plane = 0; plane < planes.length; plane++) {
      planes[plane] = measure(plane * Long.BYTES, blended(model, plane * Long.BYTES, 0));
    }
  }

  /** Null if the lengths differ so much that most words would be padding, or a value is huge. */
  static @Nullable WordPlanes of(BytesColumn column, int from, int to, int shortest, int longest) {
    int bytes = column.offsets()[to] - column.offsets()[from];
    return longest > LONGEST_BYTES || (long) longest * (to - from) > 2L * bytes
        ? null
        : new WordPlanes(column, from, to, shortest, longest);
  }

  @Override
  public int form() {
    return ColumnEncoder.PLANES;
  }

  @Override
  public int sizeBytes() {
    int size = Integer.BYTES;
    for (Plane plane : planes) {
      size = Math.addExact(size, PLANE_HEADER_BYTES + plane.width * (to - from));
    }
    return size;
  }

  @Override
  public int write(byte[] out, int start) {
    LittleEndian.putInt(out, start, planes.length);
    int at = start + Integer.BYTES;
    for (int index = 0; index < planes.length; index++) {
      Plane plane = planes[index];
      out[at] = (byte) plane.code;
      out[at + 1] = (byte) plane.shift;
      out[at + 2] = (byte) plane.width;
      putLong(out, at + 3, plane.varying);
      putLong(out, at + 3 + Long.BYTES, plane.fixed);
      at += PLANE_HEADER_BYTES;
      if (plane.width > 0) {
        at = pack(plane, index * Long.BYTES, out, at);
      }
    }
    return at;
  }

  /** How many bytes past the last value {@link #read} may overwrite. */
  static int slackBytes(byte[] bytes, int at) {
    return Long.BYTES * LittleEndian.getInt(bytes, at);
  }

  /**
   * Unpacks rows {@code [from, to)} of the {@code rows} at {@code at}. The first goes to {@code
   * out[starts[first]]}, and so on.
   */
  static void read(
      byte[] bytes, int at, int rows, int from, int to, byte[] out, int[] starts, int first) {
    int[] places = new int[LittleEndian.getInt(bytes, at)];
    for (int plane = 0, next = at + Integer.BYTES; plane < places.length; plane++) {
      places[plane] = next;
      next += PLANE_HEADER_BYTES + bytes[next + 2] * rows;
    }
    // Backwards, since a word that passes its value's end lands in the next values' first planes.
    for (int index = places.length - 1; index >= 0; index--) {
      int place = places[index];
      Plane plane =
          new Plane(
              bytes[place],
              bytes[place + 1],
              bytes[place + 2],
              getLong(bytes, place + 3),
              getLong(bytes, place + 3 + Long.BYTES));
      int source = place + PLANE_HEADER_BYTES + from * plane.width;
      unpack(plane, bytes, source, out, index * Long.BYTES, starts, first, first + to - from);
    }
  }

  private static void unpack(
      Plane plane, byte[] bytes, int source, byte[] out, int skip, int[] starts, int from, int to) {
    int width = plane.width;
    int shift = plane.shift;
    long varying = plane.varying;
    long fixed = plane.fixed;
    if (width == 0) {
      for (int row = from; row < to; row++) {
        putLong(out, starts[row] + skip, fixed);
      }
    } else if (plane.code == BYTES) {
      for (int row = from, at = source; row < to; row++, at += width) {
        long word = LittleEndian.get(bytes, at, width) << shift;
        putLong(out, starts[row] + skip, (word & varying) | fixed);
      }
    } else {
      int gap = gap(plane.code);
      for (int row = from, at = source; row < to; row++, at += width) {
        long word = digits(spread(LittleEndian.get(bytes, at, width) << shift), gap);
        putLong(out, starts[row] + skip, (word & varying) | fixed);
      }
    }
  }

  private int pack(Plane plane, int skip, byte[] out, int start) {
    int width = plane.width;
    int shift = plane.shift;
    int at = start;
    if (plane.code == BYTES) {
      for (int row = from; row < to; row++, at += width) {
        LittleEndian.put(out, at, width, word(row, skip) >>> shift);
      }
    } else {
      long letters = plane.code == HALVES ? 0 : ONES;
      for (int row = from; row < to; row++, at += width) {
        LittleEndian.put(out, at, width, squeeze(values(word(row, skip), letters)) >>> shift);
      }
    }
    return at;
  }

  private Plane measure(int skip, long model) {
    long differing = differing(skip, model);
    if (differing == 0) {
      return new Plane(BYTES, 0, 0, 0, model);
    }
    int first = Long.numberOfTrailingZeros(differing) / Byte.SIZE;
    int count = Long.BYTES - Long.numberOfLeadingZeros(differing) / Byte.SIZE - first;
    long varying = wholeBytes(differing);
    // Of the hex digits, only the upper case letters lack this bit.
    int hex = ((differing | ~model) & varying & (0x20 * ONES)) == 0 ? LOWER_HEX : UPPER_HEX;
    int code = BYTES;
    if ((differing & ~LOW_HALVES) == 0) {
      code = HALVES;
      varying &= LOW_HALVES;
    } else if (count > 1 && isHex(skip, model, varying, gap(hex))) {
      code = hex;
    }
    int bits = code == BYTES ? Byte.SIZE : Byte.SIZE / 2;
    return new Plane(
        code, first * bits, Math.ceilDiv(count * bits, Byte.SIZE), varying, model & ~varying);
  }

  private long differing(int skip, long model) {
    long differing = 0;
    for (int row = from; row < to; row++) {
      differing |= blended(row, skip, model) ^ model;
    }
    return differing;
  }

  private boolean isHex(int skip, long model, long varying, int gap) {
    for (int row = from; row < to; row++) {
      long word = blended(row, skip, model);
      if (((digits(values(word, ONES), gap) ^ word) & varying) != 0) {
        return false;
      }
    }
    return true;
  }

  /** A value's word, with the model's bytes where the value has none. */
  private long blended(int row, int skip, long model) {
    if (skip + Long.BYTES <= shortest) {
      return getLong(data, offsets[row] + skip);
    }
    int own = Math.clamp(offsets[row + 1] - offsets[row] - skip, 0, Long.BYTES);
    long kept = LittleEndian.mask(own);
    return (word(row, skip) & kept) | (model & ~kept);
  }

  /** A value's word, with anything where the value has no bytes. */
  private long word(int row, int skip) {
    int at = offsets[row] + skip;
    return at <= data.length - Long.BYTES
        ? getLong(data, at)
        : LittleEndian.get(data, at, Math.max(0, data.length - at));
  }

  private static int gap(int code) {
    return code == HALVES ? 0 : (code == LOWER_HEX ? 'a' : 'A') - '9' - 1;
  }

  /** Each hex digit's value, or with no {@code letters} just each byte's low half. */
  static long values(long word, long letters) {
    return ((word & LOW_HALVES) + 9 * ((word >>> 6) & letters)) & LOW_HALVES;
  }

  static long digits(long values, int gap) {
    return values + '0' * ONES + gap * (((values + 6 * ONES) >>> 4) & ONES);
  }

  /** Eight half bytes, side by side. */
  private static long squeeze(long halves) {
    long pairs = (halves | halves >>> 4) & 0x00ff00ff00ff00ffL;
    long quads = (pairs | pairs >>> 8) & 0x0000ffff0000ffffL;
    return (quads | quads >>> 16) & 0xffffffffL;
  }

  private static long spread(long squeezed) {
    long quads = (squeezed & 0xffff) | (squeezed & 0xffff0000L) << 16;
    long pairs = (quads | quads << 8) & 0x00ff00ff00ff00ffL;
    return (pairs | pairs << 4) & LOW_HALVES;
  }

  /** All ones in each byte that is not zero. */
  private static long wholeBytes(long word) {
    long low = 0x7f * ONES;
    return (((((word & low) + low) | word) >>> 7) & ONES) * 0xff;
  }
}

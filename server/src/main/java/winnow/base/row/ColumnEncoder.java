package winnow.base.row;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Writes some rows of a column, quickly rather than tightly. {@link ColumnDecoder} reads them.
 *
 * <pre>
 * column     u8 form, plus 0x80 if a bitmap of NULLs follows; the bitmap; then by form:
 *  LONGS       packed values
 *  BYTES       packed lengths, the values end to end
 *  PLANES      packed lengths, the values as {@link WordPlanes}
 *  HEX         packed lengths, the values as {@link HexValues}
 *  COMPRESSED  packed lengths, the values as {@link CompressedValues}
 *  DICTIONARY  packed codes, i32 entries, a BYTES column of them
 *  OBJECTS     as BYTES; a value is 0, i32 scale, unscaled bytes or 1, months, days, micros
 * packed     u8 width, i64 least value, each value less the least in that many bytes
 * </pre>
 */
public final class ColumnEncoder {
  static final int LONGS = 0;
  static final int BYTES = 1;
  static final int DICTIONARY = 2;
  static final int OBJECTS = 3;
  static final int PLANES = 4;
  static final int COMPRESSED = 5;

  /** Forms 6 to 8 and 10 are those of a log's dense columns. */
  static final int HEX = 9;

  static final int HAS_NULLS = 0x80;
  static final int PACKED_HEADER_BYTES = 9;
  static final byte DECIMAL = 0;
  private static final byte INTERVAL = 1;

  private final int form;
  private final Column column;
  private final int from;
  private final int to;
  private final boolean @Nullable [] nulls;
  private final @Nullable ColumnEncoder dictionary;
  private @Nullable ValuePacking packing;
  private long least;
  private long most;
  private int width;

  private ColumnEncoder(int form, Column column, boolean @Nullable [] nulls, int from, int to) {
    this.form = form;
    this.column = column;
    this.from = from;
    this.to = to;
    this.nulls = anyNull(nulls, from, to) ? nulls : null;
    this.dictionary =
        column instanceof DictColumn coded
            ? of(coded.dictionary(), 0, coded.dictionary().size())
            : null;
    measure();
  }

  /** Prepares to write rows {@code [from, to)}. */
  public static ColumnEncoder of(Column column, int from, int to) {
    return switch (column) {
      case LongColumn longs -> new ColumnEncoder(LONGS, longs, longs.nulls(), from, to);
      case BytesColumn bytes -> new ColumnEncoder(BYTES, bytes, bytes.nulls(), from, to);
      case DictColumn coded when coded.dictionary().size() <= (to - from) / 2 ->
          new ColumnEncoder(DICTIONARY, coded, coded.nulls(), from, to);
      case DictColumn coded -> of(DictColumn.plain(coded), from, to);
      case ObjectColumn objects -> {
        BytesColumn bytes = serialize(objects, from, to);
        yield new ColumnEncoder(OBJECTS, bytes, bytes.nulls(), 0, to - from);
      }
    };
  }

  /** As {@link #of}, for bytes that will be stored or sent several times: it spends more time. */
  public static ColumnEncoder tight(Column column, int from, int to) {
    ColumnEncoder encoder = of(column, from, to);
    if (encoder.form == BYTES && encoder.column instanceof BytesColumn bytes) {
      encoder.packing =
          ValuePacking.choose(bytes, from, to, (int) encoder.least, (int) encoder.most);
    }
    return encoder;
  }

  public int sizeBytes() {
    long size = 1L + nullBytes() + PACKED_HEADER_BYTES + (long) width * (to - from);
    if (packing != null) {
      size += packing.sizeBytes();
    } else if (column instanceof BytesColumn bytes) {
      size += bytes.offsets()[to] - bytes.offsets()[from];
    } else if (dictionary != null) {
      size += Integer.BYTES + dictionary.sizeBytes();
    }
    return Math.toIntExact(size);
  }

  /** Writes the column at {@code start} and returns its end. May overwrite 8 bytes past that. */
  public int write(byte[] out, int start) {
    int at = start;
    out[at++] =
        (byte) ((packing == null ? form : packing.form()) | (nulls == null ? 0 : HAS_NULLS));
    if (nulls != null) {
      for (int first = from; first < to; first += Byte.SIZE) {
        int bits = 0;
        for (int row = first; row < Math.min(to, first + Byte.SIZE); row++) {
          bits |= (nulls[row] ? 1 : 0) << (row - first);
        }
        out[at++] = (byte) bits;
      }
    }
    out[at] = (byte) width;
    LittleEndian.putLong(out, at + 1, least);
    at = pack(out, at + PACKED_HEADER_BYTES);
    if (packing != null) {
      return packing.write(out, at);
    }
    if (column instanceof BytesColumn bytes) {
      int length = bytes.offsets()[to] - bytes.offsets()[from];
      System.arraycopy(bytes.data(), bytes.offsets()[from], out, at, length);
      return at + length;
    }
    if (dictionary != null) {
      LittleEndian.putInt(out, at, dictionary.to);
      return dictionary.write(out, at + Integer.BYTES);
    }
    return at;
  }

  private int pack(byte[] out, int at) {
    if (width == 0) {
      return at;
    }
    if (column instanceof LongColumn longs) {
      packLongs(longs.values(), out, at, width, least);
    } else if (column instanceof BytesColumn bytes) {
      packLengths(bytes.offsets(), out, at, width, least);
    } else if (column instanceof DictColumn coded) {
      packCodes(coded.codes(), out, at, width);
    }
    return at + width * (to - from);
  }

  // Each loop has a method to itself, which the JIT compiles early and once.
  private void packLongs(long[] values, byte[] out, int start, int step, long base) {
    for (int row = from, at = start; row < to; row++, at += step) {
      LittleEndian.put(out, at, step, values[row] - base);
    }
  }

  private void packLengths(int[] offsets, byte[] out, int start, int step, long base) {
    for (int row = from, at = start; row < to; row++, at += step) {
      LittleEndian.put(out, at, step, offsets[row + 1] - offsets[row] - base);
    }
  }

  private void packCodes(int[] codes, byte[] out, int start, int step) {
    for (int row = from, at = start; row < to; row++, at += step) {
      LittleEndian.put(out, at, step, codes[row]);
    }
  }

  private void measure() {
    if (column instanceof LongColumn longs) {
      if (nulls == null) {
        measureLongs(longs.values());
      } else {
        measureLongs(longs.values(), nulls);
      }
    } else if (column instanceof BytesColumn bytes) {
      measureLengths(bytes.offsets());
    } else if (dictionary != null) {
      span(0, dictionary.to - 1L);
    }
  }

  private void measureLongs(long[] values) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = from; row < to; row++) {
      min = Math.min(min, values[row]);
      max = Math.max(max, values[row]);
    }
    span(min, max);
  }

  private void measureLongs(long[] values, boolean[] skipped) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int row = from; row < to; row++) {
      min = Math.min(min, skipped[row] ? min : values[row]);
      max = Math.max(max, skipped[row] ? max : values[row]);
    }
    span(min, max);
  }

  private void measureLengths(int[] offsets) {
    int shortest = Integer.MAX_VALUE;
    int longest = 0;
    for (int row = from; row < to; row++) {
      shortest = Math.min(shortest, offsets[row + 1] - offsets[row]);
      longest = Math.max(longest, offsets[row + 1] - offsets[row]);
    }
    span(shortest, longest);
  }

  private void span(long min, long max) {
    if (min <= max) {
      least = min;
      most = max;
      width = Math.ceilDiv(Long.SIZE - Long.numberOfLeadingZeros(max - min), Byte.SIZE);
    }
  }

  private int nullBytes() {
    return nulls == null ? 0 : Math.ceilDiv(to - from, Byte.SIZE);
  }

  private static boolean anyNull(boolean @Nullable [] nulls, int from, int to) {
    for (int row = from; nulls != null && row < to; row++) {
      if (nulls[row]) {
        return true;
      }
    }
    return false;
  }

  private static BytesColumn serialize(ObjectColumn objects, int from, int to) {
    ColumnBuilder builder = new ColumnBuilder(Type.Form.BYTES, to - from);
    for (int row = from; row < to; row++) {
      Object value = objects.values()[row];
      if (value == null) {
        builder.addNull();
      } else {
        byte[] bytes = serialize(value);
        builder.addBytes(bytes, 0, bytes.length);
      }
    }
    return (BytesColumn) builder.build();
  }

  private static byte[] serialize(Object value) {
    if (value instanceof BigDecimal decimal) {
      byte[] unscaled = decimal.unscaledValue().toByteArray();
      ByteBuffer out = ByteBuffer.allocate(1 + Integer.BYTES + unscaled.length);
      return out.put(DECIMAL).putInt(decimal.scale()).put(unscaled).array();
    }
    Interval span = (Interval) value;
    ByteBuffer out = ByteBuffer.allocate(1 + 2 * Integer.BYTES + Long.BYTES).put(INTERVAL);
    return out.putInt(span.months()).putInt(span.days()).putLong(span.micros()).array();
  }
}

package winnow.base.row;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ColumnEncoder} wrote, which must have passed its checksum. An instance joins
 * rows of several encoded columns of longs, or of bytes, into one column.
 */
public final class ColumnDecoder {
  private final ColumnSink sink;

  /** Where the parts of one encoded column lie. */
  private record Layout(
      int form, int rows, int nullsAt, int width, long least, int packedAt, int restAt) {
    static Layout of(byte[] bytes, int start, int rows) {
      boolean hasNulls = (bytes[start] & ColumnEncoder.HAS_NULLS) != 0;
      int at = start + 1 + (hasNulls ? Math.ceilDiv(rows, Byte.SIZE) : 0);
      int packedAt = at + ColumnEncoder.PACKED_HEADER_BYTES;
      return new Layout(
          bytes[start] & (ColumnEncoder.HAS_NULLS - 1),
          rows,
          hasNulls ? start + 1 : -1,
          bytes[at],
          LittleEndian.getLong(bytes, at + 1),
          packedAt,
          packedAt + bytes[at] * rows);
    }

    long value(byte[] bytes, int row) {
      return least + LittleEndian.get(bytes, packedAt + row * width, width);
    }

    /** The first row, up to {@code to}, whose value cannot be loaded as a whole word. */
    int wordsEnd(byte[] bytes, int to) {
      int room = bytes.length - Long.BYTES - packedAt;
      return room < 0 ? 0 : room >= to * width ? to : room / width;
    }

    int sum(byte[] bytes, int from, int to) {
      long sum = least * (to - from);
      for (int row = from; width > 0 && row < to; row++) {
        sum += LittleEndian.get(bytes, packedAt + row * width, width);
      }
      return (int) sum;
    }

    /** An array that has the byte values end to end, from {@link #valuesAt}. */
    byte[] values(byte[] bytes) {
      return form == ColumnEncoder.COMPRESSED ? CompressedValues.read(bytes, restAt) : bytes;
    }

    int valuesAt() {
      return form == ColumnEncoder.COMPRESSED || form == ColumnEncoder.HEX ? 0 : restAt;
    }

    boolean isNull(byte[] bytes, int row) {
      return nullsAt >= 0 && (bytes[nullsAt + (row >>> 3)] >> (row & 7) & 1) != 0;
    }
  }

  /** A decoder that will be given exactly this many rows. */
  public ColumnDecoder(int rows) {
    this(new ColumnSink(rows));
  }

  public ColumnDecoder(ColumnSink sink) {
    this.sink = sink;
  }

  /** Whether the column that starts at {@code at} has a {@link ValuePacking}. */
  public static boolean isPacked(byte[] bytes, int at) {
    int form = bytes[at] & (ColumnEncoder.HAS_NULLS - 1);
    return form == ColumnEncoder.PLANES
        || form == ColumnEncoder.COMPRESSED
        || form == ColumnEncoder.HEX;
  }

  /** Rows {@code [from, to)} of the column of {@code rows} rows that starts at {@code at}. */
  public static Column decode(byte[] bytes, int at, int rows, int from, int to) {
    Layout layout = Layout.of(bytes, at, rows);
    ColumnDecoder decoder = new ColumnDecoder(to - from);
    if (layout.form == ColumnEncoder.DICTIONARY) {
      int[] codes = new int[to - from];
      for (int row = from; row < to; row++) {
        codes[row - from] = (int) layout.value(bytes, row);
      }
      int entries = LittleEndian.getInt(bytes, layout.restAt);
      Column dictionary = decode(bytes, layout.restAt + Integer.BYTES, entries, 0, entries);
      decoder.addNulls(bytes, layout, from, to);
      boolean[] nulls = layout.nullsAt < 0 ? null : decoder.sink.nulls();
      return new DictColumn(codes, (BytesColumn) dictionary, nulls, to - from);
    }
    decoder.add(bytes, at, rows, from, to);
    Column column = decoder.build();
    return layout.form == ColumnEncoder.OBJECTS ? deserialize((BytesColumn) column) : column;
  }

  /** Adds rows {@code [from, to)} of the column of {@code rows} rows that starts at {@code at}. */
  public void add(byte[] bytes, int at, int rows, int from, int to) {
    Layout layout = open(bytes, at, rows);
    if (layout.form == ColumnEncoder.LONGS) {
      addLongs(bytes, layout, from, to);
    } else {
      addBytes(bytes, layout, from, to);
    }
  }

  /** Adds the rows {@code picked[from..to)}, which ascend, each less {@code base}. */
  public void pick(byte[] bytes, int at, int rows, int[] picked, int from, int to, int base) {
    Layout layout = open(bytes, at, rows);
    if (layout.form == ColumnEncoder.LONGS || layout.form == ColumnEncoder.PLANES) {
      for (int i = from; i < to; i++) {
        int row = picked[i] - base;
        if (layout.form == ColumnEncoder.LONGS) {
          addLongs(bytes, layout, row, row + 1);
        } else {
          addBytes(bytes, layout, row, row + 1);
        }
      }
      return;
    }
    byte[] values = layout.values(bytes);
    for (int i = from, passed = 0, start = layout.valuesAt(); i < to; i++) {
      int row = picked[i] - base;
      start += layout.sum(bytes, passed, row);
      passed = row;
      addPlain(bytes, layout, row, row + 1, values, start);
    }
  }

  /** The column. At least one call, even for no rows, must have shown its form. */
  public Column build() {
    return sink.build();
  }

  private Layout open(byte[] bytes, int at, int rows) {
    Layout layout = Layout.of(bytes, at, rows);
    if (layout.form == ColumnEncoder.DICTIONARY) {
      throw new IllegalArgumentException("a dictionary column cannot be joined to others");
    }
    if (layout.form == ColumnEncoder.LONGS) {
      sink.longs();
    } else {
      sink.offsets();
    }
    return layout;
  }

  private void addLongs(byte[] bytes, Layout layout, int from, int to) {
    long[] out = sink.longs();
    int shift = sink.size() - from;
    long least = layout.least;
    long mask = LittleEndian.mask(layout.width);
    int width = layout.width;
    int row = from;
    for (int end = layout.wordsEnd(bytes, to), at = layout.packedAt + from * width;
        row < end;
        row++, at += width) {
      out[row + shift] = least + (LittleEndian.getLong(bytes, at) & mask);
    }
    for (; row < to; row++) {
      out[row + shift] = layout.value(bytes, row);
    }
    addNulls(bytes, layout, from, to);
  }

  private void addBytes(byte[] bytes, Layout layout, int from, int to) {
    if (layout.form == ColumnEncoder.PLANES) {
      int first = addLengths(bytes, layout, from, to);
      byte[] data = sink.data(WordPlanes.slackBytes(bytes, layout.restAt));
      WordPlanes.read(bytes, layout.restAt, layout.rows, from, to, data, sink.offsets(), first);
    } else if (layout.form == ColumnEncoder.COMPRESSED && from == 0 && to == layout.rows) {
      int start = sink.offsets()[addLengths(bytes, layout, from, to)];
      CompressedValues.read(bytes, layout.restAt, sink.data(HexValues.SLACK_BYTES), start);
    } else if (from < to) {
      int source = layout.valuesAt() + layout.sum(bytes, 0, from);
      addPlain(bytes, layout, from, to, layout.values(bytes), source);
    }
  }

  private void addPlain(byte[] bytes, Layout layout, int from, int to, byte[] values, int source) {
    int start = sink.offsets()[addLengths(bytes, layout, from, to)];
    byte[] data = sink.data(HexValues.SLACK_BYTES);
    int length = sink.valueBytes() - start;
    if (layout.form == ColumnEncoder.HEX) {
      HexValues.read(bytes, layout.restAt, source, length, data, start);
    } else {
      System.arraycopy(values, source, data, start, length);
    }
  }

  /** Adds all of some rows but their bytes, and returns the first's place. */
  private int addLengths(byte[] bytes, Layout layout, int from, int to) {
    int first = sink.size();
    int[] out = sink.offsets();
    int shift = first - from + 1;
    int end = out[first];
    int least = (int) layout.least;
    if (layout.width <= 1) {
      boolean fixed = layout.width == 0;
      int base = layout.packedAt;
      for (int row = from; row < to; row++) {
        end += least + (fixed ? 0 : bytes[base + row] & 0xFF);
        out[row + shift] = end;
      }
    } else {
      for (int row = from; row < to; row++) {
        end += (int) layout.value(bytes, row);
        out[row + shift] = end;
      }
    }
    addNulls(bytes, layout, from, to);
    return first;
  }

  /** Copies the NULLs, and counts the rows as added. */
  private void addNulls(byte[] bytes, Layout layout, int from, int to) {
    if (layout.nullsAt >= 0) {
      boolean[] nulls = sink.nulls();
      for (int row = from, at = sink.size(); row < to; row++, at++) {
        nulls[at] = layout.isNull(bytes, row);
      }
    }
    sink.added(to - from);
  }

  private static ObjectColumn deserialize(BytesColumn column) {
    @Nullable Object[] values = new Object[column.size()];
    for (int row = 0; row < values.length; row++) {
      if (!column.isNull(row)) {
        ByteBuffer in = ByteBuffer.wrap(column.data(), column.offsets()[row], column.length(row));
        if (in.get() == ColumnEncoder.DECIMAL) {
          int scale = in.getInt();
          values[row] =
              new BigDecimal(new BigInteger(column.data(), in.position(), in.remaining()), scale);
        } else {
          values[row] = new Interval(in.getInt(), in.getInt(), in.getLong());
        }
      }
    }
    return new ObjectColumn(values, values.length);
  }
}

package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnEncoder;
import winnow.base.row.LongColumn;

/**
 * Writes the columns of one block of a log, as {@link DenseColumn} reads them. They are as small as
 * in a segment, since each byte goes over a link and to a disk once for every holder.
 */
public final class DenseEncoder {
  /** With fewer, the headers cost more than the packing saves. */
  public static final int LEAST_ROWS = 48;

  private static final int MAX_VALUE_BYTES = 128;
  private static final int MAX_ENTRIES = 256;
  private static final int ROWS_PER_ENTRY = 16;

  /** A dictionary is tried only if this many values have at most half as many distinct ones. */
  private static final int SAMPLE_ROWS = 32;

  private final int from;
  private final int rows;
  private final LongEncoder longs;
  private final long[] numbers;
  private ByteBuffer out;

  /**
   * For rows {@code [from, to)} of each column.
   *
   * @param start how many bytes to leave free before the first column
   */
  public DenseEncoder(int from, int to, int start, int expectedBytes) {
    this.from = from;
    rows = to - from;
    longs = new LongEncoder(rows);
    numbers = new long[rows];
    out = SegmentFormat.buffer(start + expectedBytes).position(start);
  }

  /** Appends a column of longs or plain bytes, and returns its end. */
  public int add(Column column) {
    if (column instanceof LongColumn values) {
      addLongs(values);
    } else {
      addBytes((BytesColumn) column);
    }
    return out.position();
  }

  /** All that was added, after the free bytes. */
  public byte[] bytes() {
    return Arrays.copyOfRange(out.array(), out.arrayOffset(), out.arrayOffset() + out.position());
  }

  private void addLongs(LongColumn column) {
    long[] values = column.values();
    if (from > 0) {
      System.arraycopy(values, from, numbers, 0, rows);
      values = numbers;
    }
    boolean[] nulls = nullsOf(column.nulls());
    Trend trend = Trend.of(values, rows);
    room(1 + LongEncoder.maxBytes(rows) + Trend.BYTES);
    if (trend == null) {
      longs.encodeValues(new LongColumn(values, nulls, rows), out.put(DenseColumn.NUMBERS));
    } else {
      trend.subtract(values, rows, numbers);
      longs.encodeValues(new LongColumn(numbers, nulls, rows), out.put(DenseColumn.TRENDING));
      trend.put(out);
    }
  }

  private void addBytes(BytesColumn column) {
    int[] offsets =
        from == 0 ? column.offsets() : Arrays.copyOfRange(column.offsets(), from, from + rows + 1);
    BytesColumn values = new BytesColumn(column.data(), offsets, nullsOf(column.nulls()), rows);
    int longest = longestOf(offsets, rows);
    if (longest > MAX_VALUE_BYTES || !(addCoded(values) || addWords(values, longest))) {
      addPlain(ColumnEncoder.tight(values, 0, rows));
    }
  }

  private static int longestOf(int[] offsets, int rows) {
    int longest = 0;
    for (int row = 0; row < rows; row++) {
      longest = Math.max(longest, offsets[row + 1] - offsets[row]);
    }
    return longest;
  }

  private boolean addCoded(BytesColumn values) {
    int most = Math.min(MAX_ENTRIES, rows / ROWS_PER_ENTRY);
    DictionaryBuilder dictionary = new DictionaryBuilder();
    dictionary.limit(Math.min(most, SAMPLE_ROWS / 2));
    BytesColumn sample =
        new BytesColumn(values.data(), values.offsets(), values.nulls(), SAMPLE_ROWS);
    if (!dictionary.add(sample, numbers)) {
      return false;
    }
    dictionary.limit(most);
    if (!dictionary.add(values, numbers) || dictionary.size() == 0) {
      return false;
    }
    room(1 + LongEncoder.maxBytes(rows)).put(DenseColumn.CODED);
    longs.encodeCodes(new LongColumn(numbers, values.nulls(), rows), out);
    out.putShort((short) dictionary.size());
    addPlain(ColumnEncoder.of(dictionary.entries(0, dictionary.size()), 0, dictionary.size()));
    return true;
  }

  /** Words have to save a quarter. */
  private boolean addWords(BytesColumn values, int longest) {
    int bytes = values.offsets()[rows] - values.offsets()[0];
    if (longest * rows > 2 * bytes) {
      return false;
    }
    Words.lengths(values, numbers);
    int start = out.position();
    room(2 + LongEncoder.maxBytes(rows)).put(DenseColumn.WORDS);
    longs.encodeLengths(new LongColumn(numbers, values.nulls(), rows), out);
    int shortest = (int) longs.min();
    int limit = out.position() + bytes * 3 / 4;
    out.put((byte) Math.ceilDiv(longest, Long.BYTES));
    for (int position = 0; position < longest && out.position() < limit; position += Long.BYTES) {
      Words.load(values, position, shortest, longest, numbers);
      Words.reverseBytes(numbers, rows);
      WordPacking packing = WordPacking.of(numbers, rows);
      packing.put(room(WordPacking.BYTES + LongEncoder.maxBytes(rows)));
      packing.packAll(numbers, rows);
      longs.encodeValues(new LongColumn(numbers, null, rows), out);
    }
    boolean pays = out.position() < limit;
    out.position(pays ? out.position() : start);
    return pays;
  }

  private void addPlain(ColumnEncoder encoder) {
    room(encoder.sizeBytes());
    int first = out.arrayOffset();
    out.position(encoder.write(out.array(), first + out.position()) - first);
  }

  private boolean @Nullable [] nullsOf(boolean @Nullable [] nulls) {
    return nulls == null || from == 0 ? nulls : Arrays.copyOfRange(nulls, from, from + rows);
  }

  private ByteBuffer room(int bytes) {
    if (out.remaining() < bytes) {
      out = SegmentFormat.buffer(out.capacity() / 2 + out.position() + bytes).put(out.flip());
    }
    return out;
  }
}

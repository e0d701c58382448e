package winnow.door.parquet;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.bytes.BytesUtils;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.values.bitpacking.BytePacker;
import org.apache.parquet.column.values.bitpacking.Packer;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.Vectors;
import winnow.rows.segment.DictionaryBuilder;

/**
 * One column of a row group, made a page at a time: Parquet's own writers take a value at a time,
 * which costs several times as much. Pages refer to a dictionary until values repeat too rarely.
 */
final class ColumnPages {
  /** With more, a number's code would save little. */
  private static final int MOST_CODED_NUMBERS = 1 << 14;

  /** A value of this length is not copied on its way into a page. */
  private static final int LONG_BYTES = 256 << 10;

  private final PrimitiveType stored;
  private final PrimitiveTypeName form;
  private final PageWriter pages;
  private final DictionaryBuilder dictionary = new DictionaryBuilder();
  private final Statistics<?> dictionaryBounds;
  private boolean isCoded;

  ColumnPages(PrimitiveType stored, PageWriter pages) {
    this.stored = stored;
    this.pages = pages;
    form = stored.getPrimitiveTypeName();
    dictionaryBounds = Statistics.createStats(stored);
    isCoded = form != PrimitiveTypeName.BOOLEAN;
    if (form != PrimitiveTypeName.BINARY) {
      dictionary.limit(MOST_CODED_NUMBERS);
    }
  }

  @SuppressWarnings("deprecation") // Pages of Parquet's first version name a dictionary so.
  void addPage(Column column, int rows) throws IOException {
    Column present = withoutNulls(column, rows);
    int count = present.size();
    Statistics<?> bounds = Statistics.createStats(stored);
    BytesColumn values =
        present instanceof LongColumn longs ? asBytes(longs, bounds) : DictColumn.plain(present);
    int known = dictionary.size();
    long[] codes = new long[isCoded ? count : 0];
    isCoded = isCoded && (count == 0 || dictionary.add(values, codes));
    boolean pageIsCoded = isCoded && count > 0;
    if (!(present instanceof LongColumn) && pageIsCoded) {
      // A page's bounds may be wider than its values.
      addBounds(dictionary.entries(known, dictionary.size()), dictionaryBounds);
      bounds = dictionaryBounds.copy();
    } else if (!(present instanceof LongColumn)) {
      addBounds(values, bounds);
    }
    bounds.incrementNumNulls(rows - count);
    BytesInput levels = levels(column, rows, count);
    pages.writePage(
        BytesInput.concat(
            BytesInput.fromInt((int) levels.size()),
            levels,
            pageIsCoded ? coded(codes) : plain(values)),
        rows,
        rows,
        bounds,
        Encoding.RLE,
        Encoding.RLE,
        pageIsCoded ? Encoding.PLAIN_DICTIONARY : Encoding.PLAIN);
  }

  @SuppressWarnings("deprecation") // As above.
  void finish() throws IOException {
    int size = dictionary.size();
    if (size > 0) {
      pages.writeDictionaryPage(
          new DictionaryPage(plain(dictionary.entries(0, size)), size, Encoding.PLAIN_DICTIONARY));
    }
  }

  private static Column withoutNulls(Column column, int rows) {
    if (Vectors.nulls(column) == null && column.size() == rows) {
      return column;
    }
    int[] present = IntStream.range(0, rows).filter(row -> !column.isNull(row)).toArray();
    return column.gather(present, present.length);
  }

  private BytesColumn asBytes(LongColumn column, Statistics<?> bounds) {
    int width = form == PrimitiveTypeName.INT64 || form == PrimitiveTypeName.DOUBLE ? 8 : 4;
    int count = column.size();
    byte[] data = new byte[count * width + Long.BYTES];
    int[] offsets = new int[count + 1];
    for (int row = 0; row < count; row++) {
      long value = column.values()[row];
      switch (form) {
        case BOOLEAN -> bounds.updateStats(value != 0);
        case INT32 -> {
          // Only an infinite date lies outside.
          int narrow = Math.clamp(value, Integer.MIN_VALUE, Integer.MAX_VALUE);
          bounds.updateStats(narrow);
          value = narrow;
        }
        case DOUBLE -> bounds.updateStats(Double.longBitsToDouble(value));
        case FLOAT -> {
          float narrow = (float) Double.longBitsToDouble(value);
          bounds.updateStats(narrow);
          value = Float.floatToRawIntBits(narrow);
        }
        default -> bounds.updateStats(value);
      }
      LittleEndian.putLong(data, row * width, value);
      offsets[row + 1] = (row + 1) * width;
    }
    return new BytesColumn(data, offsets, null, count);
  }

  /** The bounds copy a short value that they keep, so as not to keep its whole array. */
  private static void addBounds(BytesColumn values, Statistics<?> bounds) {
    for (int row = 0; row < values.size(); row++) {
      int from = values.offsets()[row];
      int length = values.length(row);
      bounds.updateStats(
          length < LONG_BYTES
              ? Binary.fromReusedByteArray(values.data(), from, length)
              : Binary.fromConstantByteArray(values.data(), from, length));
    }
  }

  /** 1 for a value and 0 for NULL. */
  private static BytesInput levels(Column column, int rows, int present) {
    if (present == rows) {
      return BytesInput.concat(
          BytesInput.fromUnsignedVarInt(rows << 1), BytesInput.from(new byte[] {1}));
    }
    int[] levels = new int[rows];
    Arrays.setAll(levels, row -> column.isNull(row) ? 0 : 1);
    return run(levels, 1);
  }

  private BytesInput coded(long[] codes) {
    int bits = Math.max(1, BytesUtils.getWidthFromMaxInt(dictionary.size() - 1));
    int[] narrow = new int[codes.length];
    for (int row = 0; row < narrow.length; row++) {
      narrow[row] = (int) codes[row];
    }
    return BytesInput.concat(BytesInput.from(new byte[] {(byte) bits}), run(narrow, bits));
  }

  /** One bit-packed run of Parquet's encoding RLE. */
  private static BytesInput run(int[] values, int bits) {
    int groups = Math.ceilDiv(values.length, Byte.SIZE);
    return BytesInput.concat(BytesInput.fromUnsignedVarInt(groups << 1 | 1), packed(values, bits));
  }

  @SuppressWarnings("deprecation") // Only its readers have a successor.
  private static BytesInput packed(int[] values, int bits) {
    int groups = Math.ceilDiv(values.length, Byte.SIZE);
    int[] padded = Arrays.copyOf(values, groups * Byte.SIZE);
    byte[] bytes = new byte[groups * bits];
    BytePacker packer = Packer.LITTLE_ENDIAN.newBytePacker(bits);
    for (int group = 0; group < groups; group++) {
      packer.pack8Values(padded, group * Byte.SIZE, bytes, group * bits);
    }
    return BytesInput.from(bytes);
  }

  private BytesInput plain(BytesColumn values) {
    int count = values.size();
    int[] offsets = values.offsets();
    if (form == PrimitiveTypeName.BOOLEAN) {
      return packed(IntStream.range(0, count).map(row -> values.data()[offsets[row]]).toArray(), 1);
    }
    int length = offsets[count] - offsets[0];
    if (form != PrimitiveTypeName.BINARY) {
      return BytesInput.from(values.data(), offsets[0], length);
    }
    if (count == 1 && length >= LONG_BYTES) {
      return BytesInput.concat(
          BytesInput.fromInt(length), BytesInput.from(values.data(), offsets[0], length));
    }
    byte[] bytes = new byte[length + Integer.BYTES * count];
    for (int row = 0, at = 0; row < count; row++) {
      LittleEndian.putInt(bytes, at, values.length(row));
      System.arraycopy(values.data(), offsets[row], bytes, at + Integer.BYTES, values.length(row));
      at += Integer.BYTES + values.length(row);
    }
    return BytesInput.from(bytes);
  }
}

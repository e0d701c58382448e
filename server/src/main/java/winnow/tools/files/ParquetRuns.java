package winnow.tools.files;

import dev.hardwood.internal.compression.Decompressor;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;

/**
 * Checks the runs in which the pages of one column chunk mark their NULLs, or give booleans or
 * places in a dictionary. The library cuts a run's value down to its width, and reads a run that
 * ends early as far as it goes. Either moves values to other rows.
 */
final class ParquetRuns {
  /** Differences come in blocks, and those in parts, of multiples of so many values. */
  private static final int DELTA_BLOCK = 128;

  private static final int DELTA_PART = 32;

  private final int presentLevel;
  private final Decompressor codec;
  private int dictionarySize;

  /** The column lies in no list. */
  ParquetRuns(int presentLevel, Decompressor codec) {
    this.presentLevel = presentLevel;
    this.codec = codec;
  }

  /** Takes the chunk's pages in their order. */
  boolean areWhole(PageHeader page, ByteBuffer body) throws IOException {
    try {
      if (page.isSetDictionary_page_header()) {
        dictionarySize = page.getDictionary_page_header().getNum_values();
      } else if (page.isSetData_page_header()) {
        checkFirstVersion(page, body);
      } else if (page.isSetData_page_header_v2()) {
        checkSecondVersion(page, body);
      }
      return true;
    } catch (BufferUnderflowException | IndexOutOfBoundsException broken) {
      return false;
    }
  }

  private void checkFirstVersion(PageHeader page, ByteBuffer body) throws IOException {
    Encoding encoding = page.getData_page_header().getEncoding();
    if (presentLevel > 0 || hasRuns(encoding)) {
      ByteBuffer plain = unpacked(body, page.getUncompressed_page_size());
      int rows = page.getData_page_header().getNum_values();
      checkValues(encoding, plain, presentLevel == 0 ? rows : present(counted(plain), rows));
    }
  }

  private void checkSecondVersion(PageHeader page, ByteBuffer body) throws IOException {
    DataPageHeaderV2 header = page.getData_page_header_v2();
    take(body, header.getRepetition_levels_byte_length());
    ByteBuffer levels = take(body, header.getDefinition_levels_byte_length());
    int rows = header.getNum_values();
    if (presentLevel == 0 && header.getNum_nulls() > 0) {
      throw new IndexOutOfBoundsException("NULLs in a column that can have none");
    }
    int values = presentLevel == 0 ? rows : present(levels, rows);
    if (hasRuns(header.getEncoding()) && values > 0) {
      boolean isPacked = !header.isSetIs_compressed() || header.isIs_compressed();
      int length = page.getUncompressed_page_size() - body.position();
      checkValues(header.getEncoding(), isPacked ? unpacked(body, length) : body, values);
    }
  }

  private static boolean hasRuns(Encoding encoding) {
    return encoding == Encoding.RLE
        || encoding == Encoding.RLE_DICTIONARY
        || encoding == Encoding.PLAIN_DICTIONARY
        || isDelta(encoding);
  }

  private static boolean isDelta(Encoding encoding) {
    return encoding == Encoding.DELTA_BINARY_PACKED
        || encoding == Encoding.DELTA_LENGTH_BYTE_ARRAY
        || encoding == Encoding.DELTA_BYTE_ARRAY;
  }

  private void checkValues(Encoding encoding, ByteBuffer in, int values) {
    if (values > 0 && encoding == Encoding.RLE) {
      walk(counted(in), 1, values, 1, false);
    } else if (values > 0 && isDelta(encoding)) {
      int block = varint(in);
      int parts = varint(in);
      if (block % DELTA_BLOCK != 0 || parts <= 0 || block % ((long) parts * DELTA_PART) != 0) {
        throw new IndexOutOfBoundsException("blocks of " + block + " in " + parts + " parts");
      }
    } else if (values > 0 && hasRuns(encoding)) {
      walk(in, Byte.toUnsignedInt(in.get()), values, dictionarySize - 1, false);
    }
  }

  private int present(ByteBuffer levels, int rows) {
    int width = Integer.SIZE - Integer.numberOfLeadingZeros(presentLevel);
    return walk(levels, width, rows, presentLevel, true);
  }

  /**
   * Passes so many values, none of which may be above the highest. The library checks packed places
   * in a dictionary itself.
   *
   * @return if it counts, how many are the highest
   */
  private static int walk(ByteBuffer in, int width, int values, int highest, boolean counts) {
    int found = 0;
    for (int left = values; left > 0; ) {
      long header = Integer.toUnsignedLong(varint(in));
      boolean isPacked = (header & 1) == 1;
      int run = (int) Math.min(left, isPacked ? (header >>> 1) * Byte.SIZE : header >>> 1);
      Objects.checkIndex(0, run);
      if (isPacked) {
        // Some writers do not fill up the last group of eight.
        long bytes = (header >>> 1) * width;
        long needed = Math.max(bytes - width + 1, Math.ceilDiv((long) run * width, Byte.SIZE));
        ByteBuffer bits = take(in, Math.min(bytes, Math.max(needed, in.remaining())));
        for (int at = 0; counts && at < run; at++) {
          found += valueAt(bits, at, width, highest) == highest ? 1 : 0;
        }
      } else {
        int bytes = Math.ceilDiv(width, Byte.SIZE);
        found += valueAt(take(in, bytes), 0, bytes * Byte.SIZE, highest) == highest ? run : 0;
      }
      left -= run;
    }
    return found;
  }

  private static long valueAt(ByteBuffer bits, int index, int width, int highest) {
    long value = 0;
    for (int bit = 0; bit < width; bit++) {
      long at = (long) index * width + bit;
      value |= (long) (bits.get((int) (at / Byte.SIZE)) >> (at % Byte.SIZE) & 1) << bit;
    }
    return Objects.checkIndex(value, highest + 1L);
  }

  private static int varint(ByteBuffer in) {
    int value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7F) << Objects.checkIndex(shift, Integer.SIZE);
      if (next >= 0) {
        return value;
      }
    }
  }

  private ByteBuffer unpacked(ByteBuffer packed, int length) throws IOException {
    return ByteBuffer.wrap(codec.decompress(packed, length));
  }

  /** The bytes that follow their length. */
  private static ByteBuffer counted(ByteBuffer in) {
    return take(in, in.order(ByteOrder.LITTLE_ENDIAN).getInt());
  }

  private static ByteBuffer take(ByteBuffer in, long length) {
    ByteBuffer taken = in.slice(in.position(), (int) Math.min(length, Integer.MAX_VALUE));
    in.position(in.position() + taken.limit());
    return taken;
  }
}

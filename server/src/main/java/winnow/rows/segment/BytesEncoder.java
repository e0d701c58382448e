package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.base.row.BytesColumn;
import winnow.base.row.ColumnEncoder;
import winnow.base.row.LongColumn;

/** Writes the blocks that {@link BytesBlock} reads. A NULL must have no bytes. */
final class BytesEncoder {
  private static final int MAX_WORDS = 32;

  /** Packing takes two more copies, which one huge value must not cost. */
  private static final int MAX_PACKED_BYTES = 1 << 20;

  private static final int LEAST_ADOPTED_BYTES = 64 << 10;

  private final LongEncoder lengthEncoder;
  private final long[] numbers = new long[Segment.WINDOW_ROWS];

  BytesEncoder(LongEncoder lengthEncoder) {
    this.lengthEncoder = lengthEncoder;
  }

  /** Room for the raw form, and for the word that shows the packed form to be larger. */
  static int maxBytes(BytesColumn column) {
    return 2 * LongEncoder.MAX_BYTES + payloadBytes(column);
  }

  void encodeRaw(BytesColumn column, ByteBuffer out) {
    encodeLengths(column, out);
    putRaw(column, out);
  }

  /** Appends the smaller form. Words decode more slowly, so they have to save a quarter. */
  void encode(BytesColumn column, ByteBuffer out) {
    int words = Math.ceilDiv((int) encodeLengths(column, out), Long.BYTES);
    int start = out.position();
    long limit = start + payloadBytes(column) * 3L / 4;
    if (words <= MAX_WORDS) {
      out.put(BytesBlock.WORDS).put((byte) words);
      for (int word = 0; word < words && out.position() < limit; word++) {
        putWords(column, word * Long.BYTES, out);
      }
    }
    if (words > MAX_WORDS ? !putPacked(column, limit, out) : out.position() >= limit) {
      putRaw(column, out.position(start));
    }
  }

  /** Appends long values that a log has packed already. */
  void encodePacked(BytesColumn column, byte[] packed, ByteBuffer out) {
    encodeLengths(column, out);
    out.put(BytesBlock.PACKED).put(packed);
  }

  /** Whether {@link #encode} would pack them as a log does, and they fill a fair block. */
  static boolean areLong(BytesColumn column) {
    int bytes = payloadBytes(column);
    return bytes >= LEAST_ADOPTED_BYTES && bytes / column.size() > MAX_WORDS * Long.BYTES;
  }

  /** Packs long values as a log does, if they then end before the limit. */
  private static boolean putPacked(BytesColumn column, long limit, ByteBuffer out) {
    if (payloadBytes(column) > MAX_PACKED_BYTES) {
      return false;
    }
    // A packing may store bytes from past the last value, which must not differ for equal rows.
    int[] offsets = new int[column.size() + 1];
    Arrays.setAll(offsets, row -> column.offsets()[row] - column.offsets()[0]);
    byte[] data =
        Arrays.copyOfRange(column.data(), column.offsets()[0], column.offsets()[column.size()]);
    ColumnEncoder packed =
        ColumnEncoder.tight(new BytesColumn(data, offsets, null, column.size()), 0, column.size());
    if (out.position() + 1L + packed.sizeBytes() >= limit) {
      return false;
    }
    out.put(BytesBlock.PACKED);
    out.position(packed.write(out.array(), out.arrayOffset() + out.position()) - out.arrayOffset());
    return true;
  }

  private static int payloadBytes(BytesColumn column) {
    return column.offsets()[column.size()] - column.offsets()[0];
  }

  private static void putRaw(BytesColumn column, ByteBuffer out) {
    out.put(BytesBlock.RAW).put(column.data(), column.offsets()[0], payloadBytes(column));
  }

  /** A NULL's length is stored as 0, since raw bytes are found by adding lengths up. */
  private long encodeLengths(BytesColumn column, ByteBuffer out) {
    Words.lengths(column, numbers);
    lengthEncoder.encodeLengths(new LongColumn(numbers, column.nulls(), column.size()), out);
    return lengthEncoder.max();
  }

  private void putWords(BytesColumn column, int position, ByteBuffer out) {
    int rows = column.size();
    Words.load(column, position, (int) lengthEncoder.min(), (int) lengthEncoder.max(), numbers);
    WordPacking packing = WordPacking.of(numbers, rows);
    packing.put(out);
    packing.packAll(numbers, rows);
    BitPacking.pack(numbers, rows, packing.width(), out);
  }
}

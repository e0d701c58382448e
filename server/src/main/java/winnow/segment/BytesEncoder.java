package winnow.segment;

import java.nio.ByteBuffer;
import java.util.Arrays;
import winnow.row.BytesColumn;
import winnow.row.LongColumn;

/** Writes the blocks that {@link BytesBlock} reads. A NULL must have no bytes. */
final class BytesEncoder {
  private static final int MAX_PLANES = 255;
  private static final int SYMBOLS = 256;

  private final LongEncoder lengthEncoder;
  private final long[] numbers = new long[Segment.WINDOW_ROWS];

  /** By position and byte: first whether it occurs, then its place in the alphabet. */
  private final byte[] symbols = new byte[MAX_PLANES * SYMBOLS];

  private final int[] widths = new int[MAX_PLANES];

  BytesEncoder(LongEncoder lengthEncoder) {
    this.lengthEncoder = lengthEncoder;
  }

  static int maxBytes(BytesColumn column) {
    return LongEncoder.MAX_BYTES + 2 + payloadBytes(column);
  }

  void encodeRaw(BytesColumn column, ByteBuffer out) {
    encodeLengths(column, out);
    putRaw(column, out);
  }

  /** Appends the smaller form. Planes decode more slowly, so they have to save a quarter. */
  void encode(BytesColumn column, ByteBuffer out) {
    long longest = encodeLengths(column, out);
    if (longest <= MAX_PLANES
        && measurePlanes(column, (int) longest) < payloadBytes(column) * 3L / 4) {
      out.put(BytesBlock.PLANES).put((byte) longest);
      for (int position = 0; position < longest; position++) {
        putPlane(column, position, out);
      }
    } else {
      putRaw(column, out);
    }
  }

  private static int payloadBytes(BytesColumn column) {
    return column.offsets()[column.size()] - column.offsets()[0];
  }

  private static void putRaw(BytesColumn column, ByteBuffer out) {
    out.put(BytesBlock.RAW).put(column.data(), column.offsets()[0], payloadBytes(column));
  }

  /** A NULL's length is stored as 0, since raw bytes are found by adding lengths up. */
  private long encodeLengths(BytesColumn column, ByteBuffer out) {
    for (int row = 0; row < column.size(); row++) {
      numbers[row] = column.length(row);
    }
    lengthEncoder.encodeLengths(new LongColumn(numbers, column.nulls(), column.size()), out);
    return lengthEncoder.max();
  }

  private int measurePlanes(BytesColumn column, int longest) {
    byte[] data = column.data();
    int[] offsets = column.offsets();
    Arrays.fill(symbols, 0, longest * SYMBOLS, (byte) 0);
    for (int row = 0; row < column.size(); row++) {
      int start = offsets[row];
      for (int position = 0, length = offsets[row + 1] - start; position < length; position++) {
        symbols[position * SYMBOLS + (data[start + position] & 0xFF)] = 1;
      }
    }
    int bytes = 0;
    for (int position = 0; position < longest; position++) {
      int distinct = 0;
      for (int symbol = 0; symbol < SYMBOLS; symbol++) {
        distinct += symbols[position * SYMBOLS + symbol];
      }
      int width = BitPacking.widthOf(distinct - 1L);
      widths[position] = width;
      bytes += 1 + (width < Byte.SIZE ? 1 << width : 0) + BitPacking.bytesFor(column.size(), width);
    }
    return bytes;
  }

  private void putPlane(BytesColumn column, int position, ByteBuffer out) {
    int width = widths[position];
    int table = position * SYMBOLS;
    out.put((byte) width);
    int distinct = 0;
    for (int symbol = 0; symbol < SYMBOLS; symbol++) {
      if (width == Byte.SIZE) {
        symbols[table + symbol] = (byte) symbol;
      } else if (symbols[table + symbol] != 0) {
        out.put((byte) symbol);
        symbols[table + symbol] = (byte) distinct++;
      }
    }
    for (; width < Byte.SIZE && distinct < 1 << width; distinct++) {
      out.put((byte) 0);
    }
    byte[] data = column.data();
    int[] offsets = column.offsets();
    for (int row = 0; row < column.size() && width > 0; row++) {
      int at = offsets[row] + position;
      numbers[row] = at < offsets[row + 1] ? symbols[table + (data[at] & 0xFF)] & 0xFF : 0;
    }
    BitPacking.pack(numbers, column.size(), width, out);
  }
}

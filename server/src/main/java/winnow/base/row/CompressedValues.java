package winnow.base.row;

import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Long values that repeat themselves or each other, as prose and JSON do.
 *
 * <pre>
 * i32 size of the values end to end, i32 size of the rest, one LZ4 block of them
 * </pre>
 */
final class CompressedValues implements ValuePacking {
  private static final int HEADER_BYTES = 8;
  private static final int LEAST_MEAN_BYTES = 24;
  private static final int SAMPLE_BYTES = 8 << 10;

  private final int plainBytes;
  private final byte[] compressed;
  private final int length;

  private CompressedValues(byte[] data, int start, int plainBytes) {
    LZ4Compressor compressor = Library.LZ4.fastCompressor();
    this.plainBytes = plainBytes;
    this.compressed = new byte[compressor.maxCompressedLength(plainBytes)];
    this.length = compressor.compress(data, start, plainBytes, compressed, 0);
  }

  /** Loaded only by nodes that meet such values. */
  private static final class Library {
    static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();
  }

  /** Null unless it saves a third. A sample spares the values that do not compress. */
  static @Nullable CompressedValues of(BytesColumn column, int from, int to) {
    int start = column.offsets()[from];
    int bytes = column.offsets()[to] - start;
    if (bytes < SAMPLE_BYTES || bytes / (to - from) < LEAST_MEAN_BYTES) {
      return null;
    }
    if (bytes > 4 * SAMPLE_BYTES && lookRandom(column, from, to)) {
      return null;
    }
    CompressedValues all = new CompressedValues(column.data(), start, bytes);
    return all.pays() ? all : null;
  }

  /** Whether a sample of the values keeps over two thirds of its size. */
  static boolean lookRandom(BytesColumn column, int from, int to) {
    int start = column.offsets()[from];
    int bytes = Math.min(SAMPLE_BYTES, column.offsets()[to] - start);
    return !new CompressedValues(column.data(), start, bytes).pays();
  }

  /** All the values at {@code at}, end to end. */
  static byte[] read(byte[] bytes, int at) {
    Effort.allocating(LittleEndian.getInt(bytes, at));
    byte[] values = new byte[LittleEndian.getInt(bytes, at)];
    read(bytes, at, values, 0);
    return values;
  }

  /** The same into an array, from {@code start} on. */
  static void read(byte[] bytes, int at, byte[] into, int start) {
    int plainBytes = LittleEndian.getInt(bytes, at);
    int length = LittleEndian.getInt(bytes, at + Integer.BYTES);
    Library.LZ4
        .safeDecompressor()
        .decompress(bytes, at + HEADER_BYTES, length, into, start, plainBytes);
  }

  private boolean pays() {
    return length <= plainBytes - plainBytes / 3;
  }

  @Override
  public int form() {
    return ColumnEncoder.COMPRESSED;
  }

  @Override
  public int sizeBytes() {
    return HEADER_BYTES + length;
  }

  @Override
  public int write(byte[] out, int start) {
    LittleEndian.putInt(out, start, plainBytes);
    LittleEndian.putInt(out, start + Integer.BYTES, length);
    System.arraycopy(compressed, 0, out, start + HEADER_BYTES, length);
    return start + sizeBytes();
  }
}

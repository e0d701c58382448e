package winnow.rows.segment;

import java.nio.ByteBuffer;
import winnow.base.row.Checksum;

/**
 * Where one part of a segment lies, and the CRC that it must have.
 *
 * @param sliced whether a checksum for each of its slices comes just before it, so that a few of
 *     its bytes can be read and checked without the rest
 */
record Chunk(long position, int length, int crc, boolean sliced) {
  static final int BYTES = 16;
  static final int SLICE_BYTES = 512;

  /** With its place in a list. */
  static final long HEAP_BYTES = 40;

  static Chunk get(ByteBuffer in) {
    long position = in.getLong();
    int length = in.getInt();
    return new Chunk(position, Math.abs(length), in.getInt(), length < 0);
  }

  void put(ByteBuffer out) {
    out.putLong(position).putInt(sliced ? -length : length).putInt(crc);
  }

  static int slicesOf(int length) {
    return Math.ceilDiv(length, SLICE_BYTES);
  }

  long end() {
    return position + length;
  }

  int slices() {
    return sliced ? slicesOf(length) : 0;
  }

  long checksumPosition(int slice) {
    return position - (long) (slices() - slice) * Integer.BYTES;
  }

  /**
   * A slice's checksum, from an array that has the slice at its place in the chunk. It is bound to
   * that place and to the chunk's CRC, so sound bytes from elsewhere fail it.
   */
  int checksum(byte[] bytes, int slice) {
    int from = slice * SLICE_BYTES;
    return Checksum.of(bytes, from, Math.min(SLICE_BYTES, length - from)) ^ (crc + slice);
  }
}

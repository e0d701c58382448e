package winnow.rows.segment;

import java.nio.ByteBuffer;

/** Where one part of a segment lies, and the CRC that it must have. */
record Chunk(long position, int length, int crc) {
  static final int BYTES = 16;

  /** With its place in a list. */
  static final long HEAP_BYTES = 40;

  static Chunk get(ByteBuffer in) {
    return new Chunk(in.getLong(), in.getInt(), in.getInt());
  }

  void put(ByteBuffer out) {
    out.putLong(position).putInt(length).putInt(crc);
  }
}

package winnow.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import winnow.host.Advice;
import winnow.row.Checksum;

/**
 * Reads the chunks of a mapped file. Each is copied out and then checked, every time, so bytes that
 * go bad after an earlier read, or during this one, are never used.
 *
 * <p>The kernel's read-ahead is off for the mapping: it takes megabytes of other columns around
 * each miss, and thrashes a cache that is smaller than the table. This class reads ahead instead.
 */
final class ChunkReader {
  private static final int SCRATCH_BYTES = 96 << 10;
  private static final int READ_AHEAD_BYTES = 128 << 10;

  /** A copy that takes longer probably waited for the disk. A wrong guess costs a system call. */
  private static final long MISS_NANOS = 50_000;

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

  private final MemorySegment file;

  ChunkReader(MemorySegment file) {
    this.file = file;
  }

  long size() {
    return file.byteSize();
  }

  /** The chunk's bytes, from index 0 of an array that this thread's next read overwrites. */
  byte[] borrow(Chunk chunk) {
    int needed = chunk.length() + BitPacking.SLACK_BYTES;
    boolean own = needed > SCRATCH_BYTES || Thread.currentThread().isVirtual();
    byte[] bytes = own ? new byte[needed] : SCRATCH.get();
    copy(chunk.position(), chunk.length(), bytes);
    if (Checksum.of(ByteBuffer.wrap(bytes, 0, chunk.length())) != chunk.crc()) {
      throw SegmentFormat.damaged("the bytes at " + chunk.position() + " fail their checksum");
    }
    return bytes;
  }

  /** As {@link #borrow}. */
  ByteBuffer borrowBuffer(Chunk chunk) {
    return BitPacking.view(borrow(chunk)).limit(chunk.length());
  }

  byte[] unchecked(long position, int length) {
    requireInside(position, length);
    byte[] bytes = new byte[length];
    copy(position, length, bytes);
    return bytes;
  }

  private void copy(long position, int length, byte[] into) {
    requireInside(position, length);
    if (length > READ_AHEAD_BYTES / 4) {
      Advice.prefetch(file, position, length);
    }
    try {
      long began = System.nanoTime();
      MemorySegment.copy(file, ValueLayout.JAVA_BYTE, position, into, 0, length);
      if (System.nanoTime() - began > MISS_NANOS) {
        Advice.prefetch(file, position + length, READ_AHEAD_BYTES);
      }
    } catch (InternalError fault) {
      // How the JVM reports a mapped page that the disk cannot supply.
      throw SegmentFormat.damaged("the bytes at " + position + " cannot be read: " + fault);
    }
  }

  private void requireInside(long position, int length) {
    if (position < 0 || length < 0 || position + length > size()) {
      throw SegmentFormat.damaged("it is cut short");
    }
  }
}

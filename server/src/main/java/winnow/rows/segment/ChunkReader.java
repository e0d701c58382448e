package winnow.rows.segment;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Advice;
import winnow.base.host.DiskFile;
import winnow.base.host.MappedFaults;
import winnow.base.host.Shortage;
import winnow.base.row.Checksum;
import winnow.base.row.Effort;
import winnow.base.row.WinnowException;

/**
 * Reads the chunks of a file, which is mapped unless it is small. Each is copied out and then
 * checked, every time, so bytes that go bad after an earlier read, or during this one, are never
 * used.
 *
 * <p>The kernel's read-ahead is off for the mapping: it takes megabytes of other columns around
 * each miss, and thrashes a cache that is smaller than the table. This class reads ahead instead.
 *
 * <p>A thread that waits for a mapped page holds up any collection, and so every other thread. For
 * a while after a miss, chunks that are not in the cache are therefore read from the file.
 */
final class ChunkReader {
  private static final int SCRATCH_BYTES = 96 << 10;
  private static final int READ_AHEAD_BYTES = 128 << 10;

  /**
   * A process may have only so many mappings, and closing one waits until each of its running
   * threads has had a turn on a core. A few reads of a small file cost less.
   */
  private static final long MIN_MAPPED_BYTES = 128 << 10;

  private static final int NEAR_BYTES = 32 << 10;

  /** A copy that takes longer probably waited for the disk. A wrong guess costs a system call. */
  private static final long MISS_NANOS = 50_000;

  private static final long WARY_NANOS = 10_000_000_000L;

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

  /** For all files, since they share the page cache. */
  private static volatile long lastMissNanos = System.nanoTime() - WARY_NANOS;

  private final DiskFile file;
  private final long size;
  private final @Nullable MemorySegment mapping;
  private final long[] missEnds = new long[16];
  private int misses;

  /** Reads the file as long as it is now, until it is closed. */
  ChunkReader(DiskFile file) {
    this(file, file.size() >= MIN_MAPPED_BYTES);
  }

  ChunkReader(DiskFile file, boolean mapped) {
    this.file = file;
    this.mapping = mapped ? file.mapForProbes() : null;
    this.size = mapping == null ? file.size() : mapping.byteSize();
  }

  long size() {
    return size;
  }

  /** The chunk's bytes, from index 0 of an array that this thread's next read overwrites. */
  byte[] borrow(Chunk chunk) {
    int needed = chunk.length() + BitPacking.SLACK_BYTES;
    boolean own = needed > SCRATCH_BYTES || Thread.currentThread().isVirtual();
    Effort.loading(needed);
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
    try {
      if (mapping == null) {
        file.read(position, into, 0, length);
        return;
      }
      long began = System.nanoTime();
      if (began - lastMissNanos < WARY_NANOS && isCold(mapping, position, length)) {
        lastMissNanos = began;
        readCold(mapping, position, length, into);
        return;
      }
      if (length > READ_AHEAD_BYTES / 4) {
        Advice.prefetch(mapping, position, length);
      }
      MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, position, into, 0, length);
      MappedFaults.raisePending();
      if (System.nanoTime() - began > MISS_NANOS
          && isCold(mapping, position + length, READ_AHEAD_BYTES)) {
        lastMissNanos = began;
      }
    } catch (Shortage shortage) {
      throw WinnowException.of(shortage);
    } catch (InternalError | UncheckedIOException fault) {
      // The first is how the JVM reports a mapped page that the disk cannot supply.
      throw SegmentFormat.damaged("the bytes at " + position + " cannot be read: " + fault);
    }
  }

  private boolean isCold(MemorySegment mapping, long position, int length) {
    return mapping.isMapped()
        && !mapping.asSlice(position, Math.min(length, size() - position)).isLoaded();
  }

  /** Reads ahead only just past an earlier miss, so that fetching one row reads only its blocks. */
  private void readCold(MemorySegment mapping, long position, int length, byte[] into) {
    int ahead = 0;
    synchronized (missEnds) {
      for (long end : missEnds) {
        ahead = Math.abs(position - end) < NEAR_BYTES ? READ_AHEAD_BYTES : ahead;
      }
      missEnds[misses++ & (missEnds.length - 1)] = position + length + ahead;
    }
    Advice.prefetch(mapping, position, length + ahead);
    file.read(position, into, 0, length);
  }

  private void requireInside(long position, int length) {
    if (position < 0 || length < 0 || position + length > size()) {
      throw SegmentFormat.damaged("it is cut short");
    }
  }
}

package winnow.rows.segment;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Advice;
import winnow.base.host.DiskFile;
import winnow.base.host.MappedFaults;
import winnow.base.host.Shortage;
import winnow.base.row.Checksum;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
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

  /** A slice that is read alone costs as much as this many of a chunk that is read whole. */
  private static final int SLICE_COST = 3;

  private static final ValueLayout.OfInt CHECKSUM =
      ValueLayout.JAVA_INT_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  /** A copy that takes longer probably waited for the disk. A wrong guess costs a system call. */
  private static final long MISS_NANOS = 50_000;

  private static final long WARY_NANOS = 10_000_000_000L;

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[SCRATCH_BYTES]);

  private static final ScopedValue<byte[]> LENT = ScopedValue.newInstance();
  private static final BlockingDeque<byte[]> SPARE =
      new LinkedBlockingDeque<>(2 * Runtime.getRuntime().availableProcessors());

  /** For all files, since they share the page cache. */
  private static volatile long lastMissNanos = System.nanoTime() - WARY_NANOS;

  private final DiskFile file;
  private final long size;
  private final @Nullable StubFormat stub;
  private final @Nullable ColdBytes cold;
  private final @Nullable MemorySegment mapping;
  private final long[] missEnds = new long[16];
  private int misses;

  /** Reads the file as long as it is now, until it is closed. */
  ChunkReader(DiskFile file) {
    this(file, file.size() >= MIN_MAPPED_BYTES);
  }

  ChunkReader(DiskFile file, boolean mapped) {
    this.stub = null;
    this.cold = null;
    this.file = file;
    this.mapping = mapped ? file.mapForProbes() : null;
    this.size = mapping == null ? file.size() : mapping.byteSize();
  }

  /** Reads a stub by the positions of its segment. Stubs are seldom read, so none is mapped. */
  ChunkReader(DiskFile file, StubFormat stub, @Nullable ColdBytes cold) {
    this.stub = stub;
    this.cold = cold;
    this.file = file;
    this.mapping = null;
    this.size = stub.segmentBytes();
  }

  /** Reads this stub as the whole segment. */
  ChunkReader with(ColdBytes rest) {
    return new ChunkReader(file, Objects.requireNonNull(stub), rest);
  }

  boolean isStub() {
    return stub != null && cold == null;
  }

  @Nullable ColdBytes cold() {
    return cold;
  }

  /** False for a chunk that a stub has left out. */
  boolean has(Chunk chunk) {
    return stub == null || stub.find(chunk.position(), chunk.length()) >= 0;
  }

  long size() {
    return size;
  }

  /** The chunk's bytes, from index 0 of an array that this thread's next read overwrites. */
  byte[] borrow(Chunk chunk) {
    byte[] bytes = arrayFor(chunk);
    copy(chunk.position(), chunk.length(), bytes);
    requireChecksum(chunk, Checksum.of(bytes, 0, chunk.length()), chunk.crc());
    return bytes;
  }

  /**
   * As {@link #borrow(Chunk)}, for a caller that will need about this many slices. A chunk that has
   * to come from the disk is read whole, which is one wait and not several.
   */
  Slices borrow(Chunk chunk, int slices) {
    requireInside(chunk.position(), chunk.length());
    long start = chunk.checksumPosition(0);
    int length = (int) (chunk.position() - start) + chunk.length();
    MemorySegment pages = mapping;
    if (pages == null || slices * SLICE_COST > chunk.slices()) {
      return new Slices(borrow(chunk));
    }
    if (isLikelyCold(pages, start, length)) {
      Advice.prefetch(pages, start, length);
      return new Slices(borrow(chunk));
    }
    byte[] bytes = arrayFor(chunk);
    return new Slices(bytes, chunk.slices(), (first, end) -> load(pages, chunk, first, end, bytes));
  }

  /** Checks a chunk, and the checksums of its slices. */
  void verify(Chunk chunk) {
    if (!chunk.sliced()) {
      borrow(chunk);
      return;
    }
    // In the file's order, since no page cache makes up for a step back.
    ByteBuffer stored =
        BitPacking.view(unchecked(chunk.checksumPosition(0), chunk.slices() * Integer.BYTES));
    byte[] bytes = borrow(chunk);
    for (int slice = 0; slice < chunk.slices(); slice++) {
      requireChecksum(chunk, chunk.checksum(bytes, slice), stored.getInt());
    }
  }

  /**
   * Lends a virtual thread one array for all the chunks that it borrows meanwhile. There are too
   * many such threads for each to keep its own.
   */
  static <T> T withScratch(Supplier<T> reading) {
    if (!Thread.currentThread().isVirtual()) {
      return reading.get();
    }
    byte[] spare = SPARE.pollFirst();
    byte[] lent = spare == null ? new byte[SCRATCH_BYTES] : spare;
    try {
      return ScopedValue.where(LENT, lent).call(reading::get);
    } finally {
      boolean _ = SPARE.offerFirst(lent);
    }
  }

  /** As {@link #borrow(Chunk)}. */
  ByteBuffer borrowBuffer(Chunk chunk) {
    return BitPacking.view(borrow(chunk)).limit(chunk.length());
  }

  byte[] unchecked(long position, int length) {
    requireInside(position, length);
    byte[] bytes = new byte[length];
    copy(position, length, bytes);
    return bytes;
  }

  private static byte[] arrayFor(Chunk chunk) {
    int needed = chunk.length() + BitPacking.SLACK_BYTES;
    Effort.loading(needed);
    if (needed <= SCRATCH_BYTES && !Thread.currentThread().isVirtual()) {
      return SCRATCH.get();
    }
    return needed <= SCRATCH_BYTES && LENT.isBound() ? LENT.get() : new byte[needed];
  }

  private void load(MemorySegment pages, Chunk chunk, int first, int end, byte[] into) {
    int from = first * Chunk.SLICE_BYTES;
    int length = Math.min(chunk.length(), end * Chunk.SLICE_BYTES) - from;
    int wrong = 0;
    try {
      // The clock costs a third as much as a slice. A chunk's first stands for the others.
      long began = first == 0 ? System.nanoTime() : 0;
      MemorySegment.copy(pages, ValueLayout.JAVA_BYTE, chunk.position() + from, into, from, length);
      for (int slice = first; slice < end; slice++) {
        wrong |= pages.get(CHECKSUM, chunk.checksumPosition(slice)) ^ chunk.checksum(into, slice);
      }
      MappedFaults.raisePending();
      if (first == 0) {
        noteIfMissed(pages, began, chunk.position() + length);
      }
    } catch (InternalError fault) {
      throw unreadable(chunk.position(), fault);
    }
    requireChecksum(chunk, wrong, 0);
  }

  private void copy(long position, int length, byte[] into) {
    requireInside(position, length);
    if (cold != null && length > 0 && Objects.requireNonNull(stub).find(position, length) < 0) {
      cold.read(position, into, length);
      return;
    }
    try {
      if (mapping == null) {
        file.read(inFile(position, length), into, 0, length);
      } else if (isLikelyCold(mapping, position, length)) {
        readCold(mapping, position, length, into);
      } else {
        long began = System.nanoTime();
        if (length > READ_AHEAD_BYTES / 4) {
          Advice.prefetch(mapping, position, length);
        }
        MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, position, into, 0, length);
        MappedFaults.raisePending();
        noteIfMissed(mapping, began, position + length);
      }
    } catch (Shortage shortage) {
      throw WinnowException.of(shortage);
    } catch (InternalError | UncheckedIOException fault) {
      throw unreadable(position, fault);
    }
  }

  private long inFile(long position, int length) {
    long found = stub == null ? position : length == 0 ? 0 : stub.find(position, length);
    if (found < 0) {
      throw new WinnowException(SqlState.UNAVAILABLE, "its rows have expired, or are cold");
    }
    return found;
  }

  private void noteIfMissed(MemorySegment pages, long beganNanos, long end) {
    if (System.nanoTime() - beganNanos > MISS_NANOS && isCold(pages, end, READ_AHEAD_BYTES)) {
      lastMissNanos = beganNanos;
    }
  }

  /** An InternalError is how the JVM reports a mapped page that the disk cannot supply. */
  private static WinnowException unreadable(long position, Throwable fault) {
    return SegmentFormat.damaged("the bytes at " + position + " cannot be read: " + fault);
  }

  private void requireChecksum(Chunk chunk, int found, int expected) {
    if (found != expected) {
      throw cold != null && !has(chunk)
          ? cold.reject(chunk.position(), chunk.end())
          : SegmentFormat.damaged("the bytes at " + chunk.position() + " fail their checksum");
    }
  }

  /** It asks the kernel only for a while after a miss. */
  private boolean isLikelyCold(MemorySegment pages, long position, int length) {
    long now = System.nanoTime();
    boolean cold = now - lastMissNanos < WARY_NANOS && isCold(pages, position, length);
    if (cold) {
      lastMissNanos = now;
    }
    return cold;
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

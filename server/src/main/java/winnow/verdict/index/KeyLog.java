package winnow.verdict.index;

import static winnow.verdict.index.KeyBytes.putNumber;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Advice;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.row.WinnowException;

/**
 * The winners' full keys, in sequence order. Changed only under its index's lock, and read by any
 * {@link KeyCursor}.
 *
 * <p>The file is pages of 1 KiB, counted from 1. A block is one page, or as many as its only record
 * needs, and is read on its own. The manifest holds the version, the {@link PageSalts} and the
 * length.
 *
 * <pre>
 * block  = CRC32C of the rest, xor salt and page (4 bytes)   length with header (2 bytes)   record...
 * record = row   bytes shared with the key before   bytes that follow   those bytes
 * row    = offset less the offset before  |  0  table  extent  seq  offset
 * </pre>
 *
 * The header is little-endian, and the other numbers are unsigned LEB128.
 */
final class KeyLog implements AutoCloseable {
  /** A block that was copied from memory, and may still be growing. */
  record Unwritten(int length, boolean sealed) {}

  static final int FIRST_PAGE = 1;

  static final int PAGE_BYTES = 1024;
  private static final int LENGTH_AT = 4;
  static final int HEADER_BYTES = 6;
  private static final int MAX_ROW_BYTES = 1 + 10 + 10 + 10 + 5;
  static final int MAX_BLOCK_PAGES =
      pagesOf(HEADER_BYTES + MAX_ROW_BYTES + 4 + PackedKeys.MAX_BYTES);
  private static final int MAX_BLOCK_BYTES = MAX_BLOCK_PAGES * PAGE_BYTES;
  private static final int BUFFER_BYTES = 64 * PAGE_BYTES;
  private static final int MIN_MAPPED_BYTES = 1 << 20;

  /** Processors fetch cache lines in pairs. */
  private static final int TOUCH_STRIDE = 128;

  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private final Guard guard;
  private final String name;
  private final DiskFile file;
  private final PageSalts salts;
  private final CRC32C sealing = new CRC32C();

  /** Of the open block's records, taken as they are added. */
  private final CRC32C openRecords = new CRC32C();

  /** Pages from {@code bufferedPage} on. The open block is {@code [blockStart, end)} of it. */
  private final byte[] buffer = new byte[BUFFER_BYTES + 2 * MAX_BLOCK_BYTES];

  /** Most of the file, mapped for hints to the kernel and for many reads at once. */
  private volatile MemorySegment mapped = MemorySegment.NULL;

  private final Warmth warmth = new Warmth();
  private volatile int bufferedPage;
  private int blockStart;
  private int end = HEADER_BYTES;

  private byte[] lastKey = new byte[0];
  private int lastKeyLength;
  private long lastExtent = -1;
  private long lastSeqBase;
  private int lastOffset;

  private KeyLog(Guard guard, String name, DiskFile file, PageSalts salts, int endPage) {
    this.guard = guard;
    this.name = name;
    this.file = file;
    this.salts = salts;
    this.bufferedPage = endPage;
  }

  static KeyLog create(Guard guard, Disk disk, String name, PageSalts salts) {
    return new KeyLog(guard, name, disk.create(name, DiskClaim.UNLIMITED), salts, FIRST_PAGE);
  }

  /** Opens the pages below {@code endPage}, and drops any after them. */
  static KeyLog open(Guard guard, Disk disk, String name, PageSalts salts, int endPage) {
    if (!disk.exists(name)) {
      throw Damage.in(name, "it is missing");
    }
    DiskFile file = disk.open(name);
    if (file.size() < position(endPage)) {
      file.close();
      throw Damage.in(name, "it is cut short");
    }
    file.truncate(position(endPage));
    return new KeyLog(guard, name, file, salts, endPage);
  }

  /** The page of the block that is being filled. All before it are sealed. */
  int openPage() {
    return bufferedPage + blockStart / PAGE_BYTES;
  }

  PageSalts salts() {
    return salts;
  }

  long sizeBytes() {
    return position(openPage());
  }

  /**
   * Appends the rows {@code rows[from..to)} of a batch, which are of one piece.
   *
   * @param pages takes the page of each one's block, at its place in {@code rows}
   */
  void append(KeyBatch batch, HeldKeys piece, int[] rows, int from, int to, int[] pages) {
    for (int i = from; i < to; ) {
      int page = openPage();
      int next = fill(batch, piece, rows, i, to);
      Arrays.fill(pages, i, next, page);
      if (next < to || end - blockStart >= PAGE_BYTES) {
        seal();
      }
      i = next;
    }
  }

  /** Ends the open block, unless it is empty. */
  void seal() {
    int length = end - blockStart;
    if (length == HEADER_BYTES) {
      return;
    }
    int page = openPage();
    if (page >= RunEntry.MAX_PAGE - 2 * MAX_BLOCK_PAGES) {
      throw new IllegalStateException("key log " + name + " has reached 128 GiB");
    }
    CHARS.set(buffer, blockStart + LENGTH_AT, (char) length);
    INTS.set(buffer, blockStart, checksum(sealing, buffer, blockStart, length, page));
    checkOpenBlock(buffer, blockStart);
    openRecords.reset();
    blockStart += pagesOf(length) * PAGE_BYTES;
    Arrays.fill(buffer, end, blockStart, (byte) 0);
    end = blockStart + HEADER_BYTES;
    lastExtent = -1;
    lastKeyLength = 0;
    if (blockStart >= BUFFER_BYTES) {
      drain();
    }
  }

  /** Seals and writes everything, so that {@link #sync} makes all below the open page durable. */
  void flush() {
    seal();
    drain();
  }

  /** The pages below this one are in the file, and never change. */
  int writtenPages() {
    return bufferedPage;
  }

  /**
   * @param cached whether to spare the system call, at the risk of a page fault
   */
  void read(int firstPage, int endPage, boolean cached, byte[] into) {
    MemorySegment written = mapped;
    int bytes = (endPage - firstPage) * PAGE_BYTES;
    if (cached && position(endPage) <= written.byteSize()) {
      MemorySegment.copy(written, ValueLayout.JAVA_BYTE, position(firstPage), into, 0, bytes);
    } else {
      file.read(position(firstPage), into, 0, bytes);
    }
  }

  /** Copies the block at this page, unless it has to be read from the file. */
  @Nullable Unwritten copyIfUnwritten(int page, byte[] into) {
    return page < bufferedPage
        ? null
        : guard.get(() -> Optional.ofNullable(copyBuffered(page, into))).orElse(null);
  }

  static int blockLength(byte[] bytes, int start) {
    return (char) CHARS.get(bytes, start + LENGTH_AT);
  }

  boolean isIntact(CRC32C crc, byte[] bytes, int start, int length, int page) {
    return (int) INTS.get(bytes, start) == checksum(crc, bytes, start, length, page);
  }

  WinnowException damaged(int page) {
    return Damage.in(name, "page " + page + " fails its checksum");
  }

  /** Whether reads of these blocks are likely to wait for the disk. */
  boolean isCold(Nominations nominated, int blocks) {
    return warmth.isCold(written(), blocks, i -> position(nominated.page(i)));
  }

  /** Reads into a cached page, so that many cache misses can overlap. */
  long touch(int page) {
    MemorySegment written = mapped;
    long read = 0;
    long end = Math.min(written.byteSize(), position(page + 1));
    for (long at = position(page); at < end; at += TOUCH_STRIDE) {
      read += written.get(ValueLayout.JAVA_BYTE, at);
    }
    return read;
  }

  /** Asks the disk for some pages and no others, without waiting for them. */
  void willRead(int firstPage, int lastPage) {
    MemorySegment written = mapped;
    if (position(firstPage) < written.byteSize()) {
      long from = position(firstPage);
      Advice.prefetch(written, from, position(lastPage + 1) - from);
    }
  }

  /** See {@link DiskFile#readOnce}. */
  void readOnce(int firstPage, int endPage, Runnable reading) {
    file.readOnce(position(firstPage), position(endPage), reading);
  }

  void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  /** Mappings last until the file is closed, so a new one is made only for a sixteenth more. */
  private MemorySegment written() {
    if (position(bufferedPage) > mapped.byteSize() * 17 / 16 + MIN_MAPPED_BYTES) {
      mapped = file.mapForProbes();
    }
    return mapped;
  }

  private @Nullable Unwritten copyBuffered(int page, byte[] into) {
    if (page < bufferedPage) {
      return null;
    }
    int from = (page - bufferedPage) * PAGE_BYTES;
    boolean sealed = page < openPage();
    int length = sealed ? blockLength(buffer, from) : end - blockStart;
    System.arraycopy(buffer, from, into, 0, length);
    if (!sealed) {
      checkOpenBlock(into, 0);
    } else if (length < HEADER_BYTES || !isIntact(sealing, into, 0, length, page)) {
      throw Damage.inMemory("block of new keys");
    }
    return new Unwritten(length, sealed);
  }

  private void checkOpenBlock(byte[] bytes, int start) {
    sealing.reset();
    sealing.update(bytes, start + HEADER_BYTES, end - blockStart - HEADER_BYTES);
    if (sealing.getValue() != openRecords.getValue()) {
      throw Damage.inMemory("block of new keys");
    }
  }

  private void drain() {
    file.writeDeferrably(position(bufferedPage), ByteBuffer.wrap(buffer, 0, blockStart));
    bufferedPage = openPage();
    blockStart = 0;
    end = HEADER_BYTES;
  }

  /** Adds records to the open block while they fit, or one if it has none. Says where it ended. */
  private int fill(KeyBatch batch, HeldKeys piece, int[] rows, int from, int to) {
    byte[] keys = batch.keys.data();
    int[] starts = batch.keys.offsets();
    byte[] before = lastKey;
    int beforeFrom = 0;
    int beforeLength = lastKeyLength;
    int beforeOffset = lastOffset;
    boolean continues = piece.extent() == lastExtent && piece.seqBase() == lastSeqBase;
    int full = blockStart + PAGE_BYTES;
    int first = blockStart + HEADER_BYTES;
    int filled = end;
    int i = from;
    for (; i < to; i++) {
      int row = rows[i];
      int offset = batch.offsets[row];
      int start = starts[row];
      int length = starts[row + 1] - start;
      int at =
          continues
              ? putNumber(buffer, filled, offset - beforeOffset)
              : putRow(filled, piece, offset);
      int shared =
          i > from && rows[i - 1] == row - 1
              ? batch.shared[row]
              : KeyBytes.shared(keys, start, before, beforeFrom, Math.min(length, beforeLength));
      at = putNumber(buffer, putNumber(buffer, at, shared), length - shared);
      if (at + length - shared > full && filled > first) {
        break;
      }
      KeyBytes.copy(keys, start + shared, buffer, at, length - shared);
      filled = at + length - shared;
      continues = true;
      before = keys;
      beforeFrom = start;
      beforeLength = length;
      beforeOffset = offset;
    }
    if (i > from) {
      openRecords.update(buffer, end, filled - end);
      end = filled;
      // A copy, or every shard would keep its last batch's keys.
      lastKey = Arrays.copyOfRange(before, beforeFrom, beforeFrom + beforeLength);
      lastKeyLength = beforeLength;
      lastOffset = beforeOffset;
      lastExtent = piece.extent();
      lastSeqBase = piece.seqBase();
    }
    return i;
  }

  private int putRow(int from, HeldKeys piece, int offset) {
    buffer[from] = 0;
    int at = putNumber(buffer, putNumber(buffer, from + 1, piece.table()), piece.extent());
    return putNumber(buffer, putNumber(buffer, at, piece.seqBase() + offset), offset);
  }

  private int checksum(CRC32C crc, byte[] bytes, int from, int length, int page) {
    crc.reset();
    crc.update(bytes, from + LENGTH_AT, length - LENGTH_AT);
    return (int) crc.getValue() ^ salts.of(page) ^ page;
  }

  static int pagesOf(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES);
  }

  private static long position(int page) {
    return (long) (page - FIRST_PAGE) * PAGE_BYTES;
  }
}

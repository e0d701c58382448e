package winnow.index;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32C;
import winnow.host.Advice;
import winnow.host.Disk;
import winnow.host.DiskFile;

/**
 * The winners' full keys, in sequence order. Not safe from several threads, except {@link #sync}.
 *
 * <p>The file is pages of 1 KiB, counted from 1. A block is one page, or as many as its only record
 * needs, and is read on its own. The manifest holds the version, the salt and the length.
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
  static final int FIRST_PAGE = 1;

  private static final int PAGE_BYTES = 1024;
  private static final int LENGTH_AT = 4;
  private static final int HEADER_BYTES = 6;
  private static final int MAX_ROW_BYTES = 1 + 10 + 10 + 10 + 5;
  private static final int MAX_BLOCK_PAGES =
      pagesOf(HEADER_BYTES + MAX_ROW_BYTES + 4 + PackedKeys.MAX_BYTES);
  private static final int MAX_BLOCK_BYTES = MAX_BLOCK_PAGES * PAGE_BYTES;
  private static final int BUFFER_BYTES = 64 * PAGE_BYTES;
  private static final int MIN_MAPPED_BYTES = 1 << 20;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  private final String name;
  private final DiskFile file;
  private final int salt;
  private final CRC32C crc = new CRC32C();

  /** Pages from {@code bufferedPage} on. The open block is {@code [blockStart, end)} of it. */
  private final byte[] buffer = new byte[BUFFER_BYTES + 2 * MAX_BLOCK_BYTES];

  /** Most of the file, mapped only to give the kernel hints. */
  private MemorySegment mapped = MemorySegment.NULL;

  private int bufferedPage;
  private int blockStart;
  private int end = HEADER_BYTES;

  private byte[] lastKeys = new byte[0];
  private int lastKeyFrom;
  private int lastKeyLength;
  private long lastExtent = -1;
  private long lastSeqBase;
  private int lastOffset;

  private KeyLog(String name, DiskFile file, long salt, int endPage) {
    this.name = name;
    this.file = file;
    this.salt = (int) salt;
    this.bufferedPage = endPage;
  }

  static KeyLog create(Disk disk, String name, long salt) {
    return new KeyLog(name, disk.create(name), salt, FIRST_PAGE);
  }

  /** Opens the pages below {@code endPage}, and drops any after them. */
  static KeyLog open(Disk disk, String name, long salt, int endPage) {
    if (!disk.exists(name)) {
      throw Damage.in(name, "it is missing");
    }
    DiskFile file = disk.open(name);
    if (file.size() < position(endPage)) {
      file.close();
      throw Damage.in(name, "it is cut short");
    }
    file.truncate(position(endPage));
    return new KeyLog(name, file, salt, endPage);
  }

  /** The page of the block that is being filled. All before it are sealed. */
  int openPage() {
    return bufferedPage + blockStart / PAGE_BYTES;
  }

  long sizeBytes() {
    return position(openPage());
  }

  /** Appends one row of a piece, and returns the page of its block. */
  int append(Piece piece, int row) {
    byte[] keys = piece.keys().data();
    int from = piece.keys().offsets()[row];
    int length = piece.keys().length(row);
    int recordEnd = put(piece, row, keys, from, length);
    if (recordEnd - blockStart > PAGE_BYTES && end > blockStart + HEADER_BYTES) {
      seal();
      recordEnd = put(piece, row, keys, from, length);
    }
    int page = openPage();
    end = recordEnd;
    if (lastKeys != keys) {
      lastKeys = keys;
    }
    lastKeyFrom = from;
    lastKeyLength = length;
    lastExtent = piece.extent();
    lastSeqBase = piece.seqBase();
    lastOffset = piece.offsets()[row];
    if (end - blockStart >= PAGE_BYTES) {
      seal();
    }
    return page;
  }

  /** Ends the open block, unless it is empty. */
  void seal() {
    int length = end - blockStart;
    if (length == HEADER_BYTES) {
      return;
    }
    int page = openPage();
    if (page >= Entry.MAX_PAGE - 2 * MAX_BLOCK_PAGES) {
      throw new IllegalStateException("key log " + name + " has reached 128 GiB");
    }
    CHARS.set(buffer, blockStart + LENGTH_AT, (char) length);
    INTS.set(buffer, blockStart, checksum(buffer, blockStart, length, page));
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

  /** Whether the page that this fingerprint picks, as any random number would, is in memory. */
  boolean isCached(long fingerprint) {
    MemorySegment written = written();
    return !written.isMapped()
        || written.asSlice(Entry.home(fingerprint, written.byteSize()), 1).isLoaded();
  }

  /** Asks the disk for a block, without waiting for it. */
  void willRead(int page) {
    if (position(page) < mapped.byteSize()) {
      Advice.prefetch(mapped, position(page));
    }
  }

  void sync() {
    file.sync();
  }

  @Override
  public void close() {
    file.close();
  }

  /** Mappings last until the file is closed, so a new one is made only for a quarter more. */
  private MemorySegment written() {
    if (position(bufferedPage) > mapped.byteSize() * 5 / 4 + MIN_MAPPED_BYTES) {
      mapped = file.mapForProbes();
    }
    return mapped;
  }

  private void drain() {
    file.write(position(bufferedPage), buffer, 0, blockStart);
    bufferedPage = openPage();
    blockStart = 0;
    end = HEADER_BYTES;
  }

  /** Writes a record after the open block's last, and returns where it ends. */
  private int put(Piece piece, int row, byte[] keys, int from, int length) {
    int offset = piece.offsets()[row];
    int at = end;
    if (piece.extent() == lastExtent && piece.seqBase() == lastSeqBase) {
      at = putNumber(at, offset - lastOffset);
    } else {
      buffer[at] = 0;
      at = putNumber(putNumber(at + 1, piece.table()), piece.extent());
      at = putNumber(putNumber(at, piece.seq(row)), offset);
    }
    int shared = sharedBytes(keys, from, Math.min(length, lastKeyLength));
    at = putNumber(putNumber(at, shared), length - shared);
    if (length - shared <= Long.BYTES && from + shared + Long.BYTES <= keys.length) {
      LONGS.set(buffer, at, (long) LONGS.get(keys, from + shared));
    } else {
      System.arraycopy(keys, from + shared, buffer, at, length - shared);
    }
    return at + length - shared;
  }

  /** Compares a word at a time, which for short keys is cheaper than the library's call. */
  private int sharedBytes(byte[] keys, int from, int limit) {
    int shared = 0;
    for (; shared + Long.BYTES <= limit; shared += Long.BYTES) {
      long difference =
          (long) LONGS.get(keys, from + shared) ^ (long) LONGS.get(lastKeys, lastKeyFrom + shared);
      if (difference != 0) {
        return shared + Long.numberOfTrailingZeros(difference) / Byte.SIZE;
      }
    }
    while (shared < limit && keys[from + shared] == lastKeys[lastKeyFrom + shared]) {
      shared++;
    }
    return shared;
  }

  private int putNumber(int from, long number) {
    int at = from;
    long rest = number;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      buffer[at++] = (byte) (rest | 0x80);
    }
    buffer[at] = (byte) rest;
    return at + 1;
  }

  private int checksum(byte[] bytes, int from, int length, int page) {
    crc.reset();
    crc.update(bytes, from + LENGTH_AT, length - LENGTH_AT);
    return (int) crc.getValue() ^ salt ^ page;
  }

  private static int pagesOf(int bytes) {
    return Math.ceilDiv(bytes, PAGE_BYTES);
  }

  private static long position(int page) {
    return (long) (page - FIRST_PAGE) * PAGE_BYTES;
  }

  /** Reads records, a block at a time. Its fields describe the record that it is on. */
  final class Cursor {
    final byte[] key = new byte[PackedKeys.MAX_BYTES];
    int keyLength;
    long table;
    long extent;
    long seqBase;
    int offset;

    private final byte[] block = new byte[MAX_BLOCK_BYTES];
    private int page;
    private boolean sealed;
    private int length;
    private int at;

    long seq() {
      return seqBase + offset;
    }

    int page() {
      return page;
    }

    /** Moves to before the first record of the block at this page. */
    void load(int blockPage) {
      if (!tryLoad(blockPage)) {
        throw Damage.in(name, "page " + blockPage + " fails its checksum");
      }
    }

    /** Reads a sealed block afresh, and returns the page after it. */
    int verify(int blockPage) {
      page = 0;
      load(blockPage);
      return blockPage + pagesOf(length);
    }

    /** Moves to the start of a block before which every record is numbered below {@code seq}. */
    void seek(long seq) {
      int low = FIRST_PAGE;
      int high = openPage();
      while (high - low > MAX_BLOCK_PAGES * 2) {
        int middle = (low + high) >>> 1;
        int earliest = middle - MAX_BLOCK_PAGES + 1;
        while (middle > earliest && !tryLoad(middle)) {
          middle--;
        }
        load(middle);
        if (nextInBlock() && seq() <= seq) {
          low = middle;
        } else {
          high = middle;
        }
      }
      load(low);
    }

    /** Moves to the next record of the log. Returns false at the end of what it has loaded. */
    boolean next() {
      while (!nextInBlock()) {
        if (!sealed) {
          return false;
        }
        load(page + pagesOf(length));
      }
      return true;
    }

    boolean isOn(long wantedTable, byte[] keys, int from, int to) {
      return table == wantedTable && Arrays.equals(key, 0, keyLength, keys, from, to);
    }

    /**
     * Moves to the record of the loaded block that has this key. If there is none, the cursor has
     * to be loaded again.
     *
     * <p>Keys are not put together on the way: it is enough to know how many leading bytes of each
     * equal the wanted key's.
     */
    boolean find(long wantedTable, byte[] keys, int from, int to) {
      int matched = 0;
      while (at < length) {
        readRow();
        int shared = (int) readNumber();
        int rest = (int) readNumber();
        if (shared <= matched) {
          int limit = Math.min(rest, to - from - shared);
          int same = 0;
          while (same < limit && block[at + same] == keys[from + shared + same]) {
            same++;
          }
          matched = shared + same;
        }
        at += rest;
        if (matched == to - from && matched == shared + rest && table == wantedTable) {
          System.arraycopy(keys, from, key, 0, matched);
          keyLength = matched;
          return true;
        }
      }
      return false;
    }

    private boolean nextInBlock() {
      if (at >= length) {
        return false;
      }
      readRow();
      int shared = (int) readNumber();
      int rest = (int) readNumber();
      System.arraycopy(block, at, key, shared, rest);
      keyLength = shared + rest;
      at += rest;
      return true;
    }

    private boolean tryLoad(int blockPage) {
      at = HEADER_BYTES;
      if (blockPage == page && sealed) {
        return true;
      }
      page = 0;
      sealed = blockPage < openPage();
      if (blockPage >= bufferedPage) {
        int from = (blockPage - bufferedPage) * PAGE_BYTES;
        length = sealed ? (char) CHARS.get(buffer, from + LENGTH_AT) : end - blockStart;
        if (blockPage + pagesOf(length) > openPage() + 1 || length > MAX_BLOCK_BYTES) {
          return false;
        }
        System.arraycopy(buffer, from, block, 0, length);
      } else {
        file.read(position(blockPage), block, 0, PAGE_BYTES);
        length = (char) CHARS.get(block, LENGTH_AT);
        if (blockPage + pagesOf(length) > bufferedPage || length > MAX_BLOCK_BYTES) {
          return false;
        }
        if (length > PAGE_BYTES) {
          file.read(position(blockPage + 1), block, PAGE_BYTES, length - PAGE_BYTES);
        }
      }
      if (sealed
          && (length <= HEADER_BYTES
              || (int) INTS.get(block, 0) != checksum(block, 0, length, blockPage))) {
        return false;
      }
      page = blockPage;
      return true;
    }

    private void readRow() {
      int step = (int) readNumber();
      if (step != 0) {
        offset += step;
        return;
      }
      table = readNumber();
      extent = readNumber();
      long seq = readNumber();
      offset = (int) readNumber();
      seqBase = seq - offset;
    }

    private long readNumber() {
      byte next = block[at++];
      long number = next & 0x7F;
      for (int shift = 7; next < 0; shift += 7) {
        next = block[at++];
        number |= (long) (next & 0x7F) << shift;
      }
      return number;
    }
  }
}

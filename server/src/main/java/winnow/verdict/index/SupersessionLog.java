package winnow.verdict.index;

import static winnow.verdict.index.KeyBytes.putNumber;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;

/**
 * Which row each of an index's winners superseded, in the order of those winners, the
 * <i>causes</i>. One thread at a time appends, and any may read. An index without any has no such
 * file.
 *
 * <p>The file is pages of 1 KiB, none empty. The manifest holds the version, the {@link PageSalts}
 * and the length.
 *
 * <pre>
 * page   = CRC32C of the rest, xor salt and page (4 bytes)   length with header (2 bytes)   record...   zeros
 * record = cause less the page's one before   table   cause less the row's number   extent   offset
 * </pre>
 *
 * The header is big-endian, and the other numbers are unsigned LEB128.
 *
 * <p>Copies compare their records only once, with the verdict, and a read then asks one copy. So a
 * record is under a checksum from before it enters the buffer: a running one while its page is
 * open, and then the page's.
 */
final class SupersessionLog implements AutoCloseable {
  private static final int PAGE_BYTES = 1024;
  private static final int LENGTH_AT = 4;
  private static final int HEADER_BYTES = 6;
  private static final int MAX_RECORD_BYTES = 45;
  private static final int BUFFER_PAGES = 16;

  /** One read passes at most so many records, and so holds up others for a few milliseconds. */
  private static final int MAX_SCANNED_RECORDS = 1 << 18;

  private final Disk disk;
  private final String name;
  private final PageSalts salts;
  private volatile @Nullable DiskFile file;

  /** No cause is as high. */
  private volatile long causesEnd;

  // Guarded by this. The buffer has the pages from writtenPages on, and the last ends at end.
  private byte[] buffer = {};
  private int writtenPages;
  private int end;
  private long lastCause;
  private final byte[] record = new byte[MAX_RECORD_BYTES];
  private final CRC32C openRecords = new CRC32C();

  SupersessionLog(Disk disk, String name, PageSalts salts) {
    this.disk = disk;
    this.name = name;
    this.salts = salts;
  }

  /** Opens so many pages, whose causes are below {@code judged}, and drops any after them. */
  synchronized void recover(int pages, long judged) {
    if (pages == 0) {
      disk.delete(name);
      return;
    } else if (!disk.exists(name)) {
      throw Damage.in(name, "it is missing");
    }
    DiskFile opened = disk.open(name);
    file = opened;
    if (opened.size() < position(pages)) {
      throw Damage.in(name, "it is cut short");
    }
    opened.truncate(position(pages));
    writtenPages = pages;
    causesEnd = judged;
  }

  /** Whether a row from this number on may have superseded any. */
  boolean mayHaveCausesFrom(long seq) {
    return seq < causesEnd;
  }

  synchronized void append(long table, long cause, Winner superseded) {
    if (end == 0 || end % PAGE_BYTES + MAX_RECORD_BYTES >= PAGE_BYTES) {
      beginPage();
    }
    int at = putNumber(record, putNumber(record, 0, cause - lastCause), table);
    at = putNumber(record, putNumber(record, at, cause - superseded.seq()), superseded.extent());
    int length = putNumber(record, at, superseded.offset());
    openRecords.update(record, 0, length);
    System.arraycopy(record, 0, buffer, end, length);
    end += length;
    lastCause = cause;
    causesEnd = cause + 1;
  }

  /** Writes everything, so that {@link #sync} makes it durable, and returns the number of pages. */
  synchronized int flush() {
    int pages = bufferedPages();
    if (pages > 0) {
      sealOpenPage(buffer, pages - 1);
      DiskFile open =
          Objects.requireNonNullElseGet(file, () -> disk.create(name, DiskClaim.UNLIMITED));
      file = open;
      open.write(position(writtenPages), buffer, 0, pages * PAGE_BYTES);
      writtenPages += pages;
      Arrays.fill(buffer, 0, end, (byte) 0);
      end = 0;
    }
    return writtenPages;
  }

  PageSalts salts() {
    return salts;
  }

  void sync() {
    DiskFile open = file;
    if (open != null) {
      open.sync();
    }
  }

  /**
   * Adds the wanted ones, or at least {@code most} of them, and says below which cause it ended.
   */
  long read(Supersessions.Selector wanted, int most, Supersessions.Builder into) {
    if (mayHaveCausesFrom(wanted.fromSeq())) {
      int full = into.size() + most;
      Cursor at = new Cursor(wanted.fromSeq(), wanted.untilSeq());
      for (int scanned = 0; at.next(); scanned++) {
        if (into.size() == full || scanned == MAX_SCANNED_RECORDS) {
          return at.cause;
        } else if (wanted.has(at.table, at.extent)) {
          into.add(at.cause, at.seq, at.extent, at.offset);
        }
      }
    }
    return wanted.untilSeq();
  }

  /** A hash of those with causes in {@code [fromSeq, untilSeq)}, which is 0 for none. */
  long digest(long fromSeq, long untilSeq) {
    long digest = 0;
    if (mayHaveCausesFrom(fromSeq)) {
      for (Cursor at = new Cursor(fromSeq, untilSeq); at.next(); ) {
        digest = RunEntry.scatter(RunEntry.scatter(digest + at.cause) + at.seq);
        digest = RunEntry.scatter(digest + at.extent) + at.offset;
      }
    }
    return digest;
  }

  @Override
  public void close() {
    DiskFile open = file;
    if (open != null) {
      open.close();
    }
  }

  private void beginPage() {
    if (buffer.length == 0) {
      buffer = new byte[BUFFER_PAGES * PAGE_BYTES];
    } else if (bufferedPages() == BUFFER_PAGES) {
      flush();
    } else if (end > 0) {
      sealOpenPage(buffer, bufferedPages() - 1);
    }
    end = bufferedPages() * PAGE_BYTES + HEADER_BYTES;
    lastCause = 0;
    openRecords.reset();
  }

  /**
   * Gives the open page, or a copy of it, its header. The records are checked after their new
   * checksum is taken, so that there is no moment at which neither checksum covers them.
   */
  private void sealOpenPage(byte[] pages, int place) {
    int start = place * PAGE_BYTES;
    int length = end % PAGE_BYTES;
    ByteBuffer header = ByteBuffer.wrap(pages).putChar(start + LENGTH_AT, (char) length);
    header.putInt(start, checksum(pages, place, pages() - 1));
    CRC32C found = new CRC32C();
    found.update(pages, start + HEADER_BYTES, length - HEADER_BYTES);
    if (found.getValue() != openRecords.getValue() || header.getChar(start + LENGTH_AT) != length) {
      throw Damage.inMemory("record of superseded rows");
    }
  }

  private int bufferedPages() {
    return Math.ceilDiv(end, PAGE_BYTES);
  }

  private synchronized int pages() {
    return writtenPages + bufferedPages();
  }

  /** Copies and checks one page or more, of so many that exist, and counts them. */
  private int load(int first, int most, byte[] into) {
    int count = most;
    boolean isWritten;
    synchronized (this) {
      isWritten = first < writtenPages;
      if (isWritten) {
        count = Math.min(most, writtenPages - first);
      } else {
        System.arraycopy(buffer, (first - writtenPages) * PAGE_BYTES, into, 0, most * PAGE_BYTES);
        if (first + most == pages()) {
          sealOpenPage(into, most - 1);
        }
      }
    }
    if (isWritten) {
      Objects.requireNonNull(file).read(position(first), into, 0, count * PAGE_BYTES);
    }
    for (int i = 0; i < count; i++) {
      if (ByteBuffer.wrap(into).getInt(i * PAGE_BYTES) != checksum(into, i, first + i)) {
        throw Damage.in(name, "page " + (first + i) + " fails its checksum");
      }
    }
    return count;
  }

  private int checksum(byte[] pages, int place, int page) {
    CRC32C crc = new CRC32C();
    crc.update(pages, place * PAGE_BYTES + LENGTH_AT, PAGE_BYTES - LENGTH_AT);
    return (int) crc.getValue() ^ salts.of(page) ^ page;
  }

  private static long position(int page) {
    return (long) page * PAGE_BYTES;
  }

  /** Reads the records with causes in a stretch, all of which were appended before it was made. */
  private final class Cursor extends KeyBytes.Reader {
    private final int endPage = pages();
    private final long fromSeq;
    private final long untilSeq;
    private int nextPage;
    private int loadedPage;
    private int loadedEndPage;
    private int pageEnd;
    long cause;
    long table;
    long seq;
    long extent;
    int offset;

    /** It searches from the end, near which most stretches lie. */
    Cursor(long fromSeq, long untilSeq) {
      super(new byte[BUFFER_PAGES * PAGE_BYTES], 0);
      this.fromSeq = fromSeq;
      this.untilSeq = untilSeq;
      long stride = 1;
      for (int high = endPage; high - nextPage > 1; stride = Math.min(2 * stride, endPage)) {
        int middle = (int) Math.max(high - stride, (nextPage + high) >>> 1);
        load(middle, 1, bytes);
        at = HEADER_BYTES;
        if (readNumber() <= fromSeq) {
          nextPage = middle;
        } else {
          high = middle;
        }
      }
    }

    boolean next() {
      do {
        if (at >= pageEnd && !turnPage()) {
          return false;
        }
        cause += readNumber();
        table = readNumber();
        seq = cause - readNumber();
        extent = readNumber();
        offset = (int) readNumber();
      } while (cause < fromSeq);
      return cause < untilSeq;
    }

    private boolean turnPage() {
      if (nextPage == endPage) {
        return false;
      } else if (nextPage >= loadedEndPage) {
        loadedPage = nextPage;
        loadedEndPage =
            nextPage + load(nextPage, Math.min(BUFFER_PAGES, endPage - nextPage), bytes);
      }
      int start = (nextPage++ - loadedPage) * PAGE_BYTES;
      at = start + HEADER_BYTES;
      pageEnd = start + ByteBuffer.wrap(bytes).getChar(start + LENGTH_AT);
      cause = 0;
      return true;
    }
  }
}

package winnow.verdict.index;

import static winnow.verdict.index.KeyLog.FIRST_PAGE;
import static winnow.verdict.index.KeyLog.HEADER_BYTES;
import static winnow.verdict.index.KeyLog.MAX_BLOCK_PAGES;
import static winnow.verdict.index.KeyLog.PAGE_BYTES;
import static winnow.verdict.index.KeyLog.pagesOf;

import java.util.Arrays;
import java.util.zip.CRC32C;
import winnow.base.row.LittleEndian;

/**
 * Reads a key log's records, a block at a time, for one thread that need not hold the index's lock.
 * Its fields describe the record that it is on.
 */
final class KeyCursor extends KeyBytes.Reader {
  static final int WINDOW_PAGES = 32;

  final byte[] key = new byte[PackedKeys.MAX_BYTES + KeyBytes.SLACK];
  int keyLength;
  long table;
  long extent;
  long seqBase;
  int offset;

  /** Whether to read through the log's mapping. */
  boolean cached;

  private final KeyLog log;
  private final CRC32C crc = new CRC32C();

  /** The bytes are the file's pages {@code [windowPage, windowEndPage)}, or an unwritten block. */
  private int windowPage;

  private int windowEndPage;
  private int page;
  private int nextPage;
  private boolean sealed;
  private int end;

  KeyCursor(KeyLog log) {
    super(new byte[WINDOW_PAGES * PAGE_BYTES + KeyBytes.SLACK], 0);
    this.log = log;
  }

  long seq() {
    return seqBase + offset;
  }

  long version() {
    return VersionedKeys.version(key, 0, keyLength);
  }

  long identityHash(KeyHash hash) {
    return hash.of(table, key, 0, keyLength);
  }

  long baseHash(KeyHash hash) {
    return hash.ofBase(table, key, keyLength);
  }

  /** What the record adds to a {@link KeySums sum}. */
  int term(long baseHash) {
    return KeySums.origin(extent, seqBase) + KeySums.term(KeySums.tag(baseHash, version(), offset));
  }

  int page() {
    return page;
  }

  /** The page of the block after this one. */
  int nextPage() {
    return nextPage;
  }

  /**
   * Moves to before the first record of the block at this page.
   *
   * @param lastPage the last that is worth reading along with it
   */
  void load(int blockPage, int lastPage) {
    if (!tryLoad(blockPage, lastPage)) {
      throw log.damaged(blockPage);
    }
  }

  /** Checks the sealed blocks that start in {@code [from, to)}, and returns the page after them. */
  int verify(int from, int to) {
    windowEndPage = 0;
    for (nextPage = from; nextPage < to; ) {
      load(nextPage, to - 1);
    }
    return nextPage;
  }

  /** Moves to the start of a block before which every record is numbered below {@code seq}. */
  void seek(long seq) {
    int low = FIRST_PAGE;
    int high = log.writtenPages();
    while (high - low > MAX_BLOCK_PAGES * 2) {
      int middle = (low + high) >>> 1;
      int earliest = middle - MAX_BLOCK_PAGES + 1;
      while (middle > earliest && !tryLoad(middle, middle)) {
        middle--;
      }
      load(middle, middle);
      if (nextInBlock() && seq() <= seq) {
        low = middle;
      } else {
        high = middle;
      }
    }
    load(low, RunEntry.MAX_PAGE);
  }

  /** Moves to the next record of the log. Returns false at the end of what it has loaded. */
  boolean next() {
    while (!nextInBlock()) {
      if (!sealed) {
        return false;
      }
      load(nextPage, RunEntry.MAX_PAGE);
    }
    return true;
  }

  boolean nextInBlock() {
    if (at >= end) {
      return false;
    }
    readRow();
    int shared = (int) readNumber();
    int rest = (int) readNumber();
    KeyBytes.copy(bytes, at, key, shared, rest);
    keyLength = shared + rest;
    at += rest;
    return true;
  }

  /**
   * Moves to the record of the loaded block that has this key's identity. Afterwards only the row's
   * fields and version hold, and the cursor has to be loaded again.
   *
   * <p>Keys are not put together on the way: it is enough to know how many leading bytes of each
   * equal the wanted key's.
   */
  boolean find(long wantedTable, byte[] keys, int from, int keyEnd) {
    int to = VersionedKeys.identityEnd(keys, from, keyEnd);
    keyLength = 0;
    int matched = 0;
    while (skipSharing(matched + 1)) {
      readRow();
      int shared = (int) readNumber();
      int rest = (int) readNumber();
      if (shared <= matched) {
        int limit = Math.min(rest, to - from - shared);
        int same = 0;
        while (same < limit && bytes[at + same] == keys[from + shared + same]) {
          same++;
        }
        matched = shared + same;
      }
      at += rest;
      if (matched == to - from && to < keyEnd) {
        System.arraycopy(keys, from, key, 0, shared);
        System.arraycopy(bytes, at - rest, key, shared, rest);
        keyLength = shared + rest;
        return findIdentity(wantedTable, keys, from, to);
      } else if (matched == to - from && matched == shared + rest && table == wantedTable) {
        return true;
      }
    }
    return false;
  }

  /** From this record on. Only a whole key tells where its identity ends. */
  private boolean findIdentity(long wantedTable, byte[] keys, int from, int to) {
    while (table != wantedTable
        || !Arrays.equals(key, 0, VersionedKeys.identityEnd(key, 0, keyLength), keys, from, to)) {
      if (!nextInBlock()) {
        return false;
      }
    }
    return true;
  }

  /** Passes the next records of the block for as long as they begin with this much of the key. */
  void skipAllSharing(int least) {
    while (skipSharing(least)) {
      int start = at;
      int offsetBefore = offset;
      readRow();
      if (readNumber() < least) {
        // A row that is written in full is read again, and sets the same fields.
        at = start;
        offset = offsetBefore;
        return;
      }
      int rest = (int) readNumber();
      at += rest;
    }
  }

  /**
   * Passes the records that share this many bytes or more with the key before, while their three
   * numbers are a byte each. Returns whether the block has more.
   */
  private boolean skipSharing(int least) {
    int next = at;
    int skippedRows = 0;
    while (next < end) {
      int numbers = (int) LittleEndian.getLong(bytes, next);
      int step = numbers & 0xFF;
      if ((numbers & 0x808080) != 0 || step == 0 || (numbers >>> 8 & 0xFF) < least) {
        break;
      }
      skippedRows += step;
      next += 4;
      // Where keys count up this branch is predicted, so the next load need not wait for this one.
      if ((numbers & 0xFF0000) != 1 << 16) {
        next += (numbers >>> 16 & 0xFF) - 1;
      }
    }
    offset += skippedRows;
    at = next;
    return next < end;
  }

  private boolean tryLoad(int blockPage, int lastPage) {
    if (blockPage < windowPage || blockPage >= windowEndPage) {
      windowEndPage = 0;
      KeyLog.Unwritten unwritten = log.copyIfUnwritten(blockPage, bytes);
      if (unwritten != null) {
        enter(blockPage, 0, unwritten.length(), unwritten.sealed());
        return true;
      }
      fill(blockPage, lastPage);
    }
    int length = KeyLog.blockLength(bytes, (blockPage - windowPage) * PAGE_BYTES);
    int endPage = blockPage + pagesOf(length);
    if (length <= HEADER_BYTES || pagesOf(length) > MAX_BLOCK_PAGES) {
      return false;
    }
    if (endPage > windowEndPage) {
      fill(blockPage, Math.max(lastPage, endPage - 1));
    }
    int start = (blockPage - windowPage) * PAGE_BYTES;
    if (endPage > windowEndPage || !log.isIntact(crc, bytes, start, length, blockPage)) {
      return false;
    }
    enter(blockPage, start, length, true);
    return true;
  }

  private void fill(int firstPage, int lastPage) {
    int endPage = Math.min(Math.min(lastPage + 1, firstPage + WINDOW_PAGES), log.writtenPages());
    windowEndPage = 0;
    log.read(firstPage, endPage, cached, bytes);
    windowPage = firstPage;
    windowEndPage = endPage;
  }

  private void enter(int blockPage, int start, int length, boolean isSealed) {
    page = blockPage;
    nextPage = blockPage + pagesOf(length);
    sealed = isSealed;
    at = start + HEADER_BYTES;
    end = start + length;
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
}

package winnow.rows.store;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.rows.segment.Rows;

/** One extent's log of {@link LogBlock}s. One thread appends; any may read. */
final class ExtentLog implements Rows, AutoCloseable {
  private static final int RECOVERY_WINDOW_BYTES = 32 << 10;

  /** Past this, writing the bytes twice costs more than the file system's journal does. */
  private static final int MAX_SMALL_SYNC_BYTES = 16 << 10;

  private static final ByteBuffer ZEROS = ByteBuffer.allocate(256 << 10).asReadOnlyBuffer();

  private final long extent;
  private final DiskFile file;
  private volatile LogIndex index;
  private boolean appendable;
  private long syncedSize;

  /** The file is known to be at least this long. */
  private long writtenSize;

  private ExtentLog(long extent, DiskFile file, LogIndex index, boolean appendable) {
    this.extent = extent;
    this.file = file;
    this.index = index;
    this.appendable = appendable;
  }

  /** Starts a log at the beginning of a file, over whatever that holds. */
  static ExtentLog create(long extent, DiskFile file) {
    return new ExtentLog(extent, file, LogIndex.EMPTY, true);
  }

  /**
   * Opens a log up to its first torn or damaged header. It takes no more rows: after a crash or a
   * failed fsync, the file may show bytes that are not on the disk, and only the ledger knows how
   * many are.
   */
  static ExtentLog recover(long extent, DiskFile file) {
    long fileSize = file.size();
    LogIndex index = LogIndex.EMPTY;
    byte[] window = {};
    long windowStart = 0;
    while (fileSize - index.size() >= LogBlock.FIXED_BYTES) {
      long position = index.size();
      int needed = LogBlock.headerBytes(index.columns());
      if (position + needed > windowStart + window.length) {
        windowStart = position;
        window = readUpTo(file, position, Math.max(needed, RECOVERY_WINDOW_BYTES), fileSize);
        int claimed = new LogBlock(window, 0).claimedHeaderBytes();
        if (claimed > window.length) {
          window = readUpTo(file, position, claimed, fileSize);
        }
      }
      LogBlock block = new LogBlock(window, (int) (position - windowStart));
      if (!block.hasSoundHeader(extent, window.length)
          || !index.continuesWith(block)
          || block.size() > fileSize - position) {
        break;
      }
      index = index.plus(block);
    }
    return new ExtentLog(extent, file, index, false);
  }

  /** Writes the blocks that continue the log, and skips those it has or that lie past a gap. */
  void append(List<byte[]> blocks) {
    requireAppendable();
    for (byte[] bytes : blocks) {
      LogBlock block = LogBlock.checked(extent, bytes);
      if (index.continuesWith(block)) {
        change(() -> file.writeLazily(index.size(), ByteBuffer.wrap(bytes)));
        index = index.plus(block);
      }
    }
  }

  void sync() {
    requireAppendable();
    if (syncedSize > 0 && syncedSize == index.size()) {
      // A repeated append must cost a slow disk nothing.
      return;
    }
    change(
        () -> {
          writeAhead();
          file.sync();
        });
    syncedSize = index.size();
  }

  /**
   * A sync that lengthens the file also commits the file system's journal, which nearly doubles its
   * time. So a log that takes small appends is lengthened with zeros, by a quarter at a time.
   */
  private void writeAhead() {
    long end = index.size();
    long ahead = Math.min(ZEROS.capacity(), end / 4);
    long added = end - syncedSize;
    if (end > writtenSize && added <= MAX_SMALL_SYNC_BYTES && ahead >= 4 * added) {
      writtenSize = file.size();
      if (writtenSize == end) {
        file.writeLazily(end, ZEROS.slice(0, (int) ahead));
        writtenSize += ahead;
      }
    }
  }

  /** Refuses all further rows. */
  void seal() {
    appendable = false;
  }

  /** Checks every byte of the first rows. */
  void verify(int rows) {
    LogCursor cursor = cursor();
    for (int row = 0; row < rows; ) {
      row = cursor.seek(row).endRow();
      for (int column = 0; column < columnCount(); column++) {
        cursor.load(column);
      }
    }
  }

  /** Checked blocks from the one that holds row {@code from}, until about {@code maxBytes}. */
  List<byte[]> blocks(int from, int to, int maxBytes) {
    LogCursor cursor = cursor();
    List<byte[]> blocks = new ArrayList<>();
    long bytes = 0;
    for (int row = from; row < to && bytes < maxBytes; ) {
      try {
        row = cursor.seek(row).endRow();
        blocks.add(cursor.copy());
      } catch (WinnowException damage) {
        if (blocks.isEmpty()) {
          throw damage;
        }
        break;
      }
      bytes += blocks.getLast().length;
    }
    return blocks;
  }

  /** Where the next block will start. */
  long sizeBytes() {
    return index.size();
  }

  @Override
  public int rows() {
    return index.rows();
  }

  @Override
  public int columnCount() {
    return index.columns();
  }

  @Override
  public Batch read(int[] columns, int from, int to) {
    return new LogReader(this).read(columns, from, to);
  }

  @Override
  public Batch fetch(int[] columns, int[] offsets, int count) {
    return new LogReader(this).fetch(columns, offsets, count);
  }

  LogCursor cursor() {
    return new LogCursor(file, extent, index);
  }

  @Override
  public void close() {
    file.close();
  }

  /** A write or fsync that throws ends the log for good: a second try could falsely succeed. */
  private void change(Runnable write) {
    appendable = false;
    write.run();
    appendable = true;
  }

  private void requireAppendable() {
    if (!appendable) {
      throw new WinnowException(
          SqlState.WRONG_STATE, "the log of extent " + extent + " takes no more rows");
    }
  }

  private static byte[] readUpTo(DiskFile file, long position, int length, long fileSize) {
    byte[] bytes = new byte[(int) Math.min(length, fileSize - position)];
    file.read(position, bytes, 0, bytes.length);
    return bytes;
  }
}

package winnow.store;

import java.io.UncheckedIOException;
import java.util.Arrays;
import winnow.host.DiskFile;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/** Moves forward through a log's blocks, and checks all that it hands out. For one thread. */
final class LogCursor {
  private static final byte[] NOTHING = {};

  private final DiskFile file;
  private final long extent;
  private final LogIndex index;
  private byte[] head = NOTHING;
  private byte[] body = NOTHING;
  private int span = -1;
  private int loaded;
  private LogBlock block = new LogBlock(NOTHING, 0);

  LogCursor(DiskFile file, long extent, LogIndex index) {
    this.file = file;
    this.extent = extent;
    this.index = index;
  }

  /** Moves to the block that holds this row. */
  LogBlock seek(int row) {
    if (row < 0 || row >= index.rows()) {
      throw LogBlock.damaged(extent);
    }
    if (span < 0 || (span + 1 < index.spans() && row >= index.firstRows()[span + 1])) {
      span = index.spanOf(row);
      loaded = isRun() ? index.spanBytes(span) : LogBlock.headerBytes(index.columns());
      head = read(head, 0, loaded);
      enter(0, index.firstRows()[span]);
    }
    while (row >= block.endRow()) {
      enter(block.at() + block.size(), block.endRow());
    }
    return block;
  }

  /** Brings a column of this block into {@link #bytes}, and returns its start there. */
  int load(int column) {
    if (column < 0 || column >= index.columns()) {
      throw new IllegalArgumentException("extent " + extent + " has no column " + column);
    }
    int start = block.at() + block.columnStart(column);
    if (!isRun()) {
      body = read(body, start, block.columnEnd(column) - start);
      start = 0;
    }
    if (!block.isSoundColumn(column, bytes(), start)) {
      throw LogBlock.damaged(extent);
    }
    return start;
  }

  byte[] bytes() {
    return isRun() ? head : body;
  }

  /** This block, in an array of its own. */
  byte[] copy() {
    byte[] whole =
        isRun()
            ? Arrays.copyOfRange(head, block.at(), block.at() + block.size())
            : read(NOTHING, 0, block.size());
    return LogBlock.checked(extent, whole).bytes();
  }

  private boolean isRun() {
    return index.spanBytes(span) <= LogIndex.MAX_RUN_BYTES;
  }

  private void enter(int at, int firstRow) {
    block = new LogBlock(head, at);
    if (!block.hasSoundHeader(extent, loaded) || block.firstRow() != firstRow) {
      throw LogBlock.damaged(extent);
    }
  }

  private byte[] read(byte[] reusable, int fromSpanStart, int length) {
    byte[] into = reusable.length >= length ? reusable : new byte[length];
    try {
      file.read(index.positions()[span] + fromSpanStart, into, 0, length);
    } catch (UncheckedIOException failure) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "cannot read the log of extent " + extent, null, failure);
    }
    return into;
  }
}

package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskFile;
import winnow.base.host.Shortage;
import winnow.base.row.ColumnDecoder;
import winnow.base.row.ColumnSink;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.rows.segment.DenseColumn;

/**
 * Moves through a log's blocks, and checks all that it hands out. It keeps the last bytes of each
 * column, since reads in windows cut across blocks. For one thread at a time, and not to be used
 * again after a failure.
 */
final class LogCursor {
  private static final byte[] NOTHING = {};
  private static final int MAX_KEPT_BYTES = 1 << 20;

  /** What a decoder needs, and a vector more, so that its wide loop can finish the column. */
  private static final int SLACK_BYTES = DenseColumn.SLACK_BYTES + 128;

  private final DiskFile file;
  private final long extent;
  private final LogIndex index;
  private final byte[][] bodies;
  private final int[] bodySpans;
  private final DenseColumn decoder = new DenseColumn();
  private byte[] head = NOTHING;
  private byte[] current = NOTHING;
  private int span = -1;
  private boolean run;
  private int loaded;
  private LogBlock block = new LogBlock(NOTHING, 0);

  LogCursor(DiskFile file, long extent, LogIndex index) {
    this.file = file;
    this.extent = extent;
    this.index = index;
    this.bodies = new byte[index.columns()][];
    this.bodySpans = new int[index.columns()];
    Arrays.fill(bodies, NOTHING);
    Arrays.fill(bodySpans, -1);
  }

  /** How many rows the log had when this cursor was made. */
  int rows() {
    return index.rows();
  }

  /** Moves to the block that holds this row. */
  LogBlock seek(int row) {
    if (row < 0 || row >= index.rows()) {
      throw LogBlock.damaged(extent);
    }
    if (span < 0
        || row < block.firstRow()
        || (span + 1 < index.spans() && row >= index.firstRows()[span + 1])) {
      span = index.spanOf(row);
      run = index.spanBytes(span) <= LogIndex.MAX_RUN_BYTES;
      loaded = run ? index.spanBytes(span) : LogBlock.headerBytes(index.columns());
      head = read(head, 0, loaded);
      enter(0, index.firstRows()[span]);
    }
    while (row >= block.endRow()) {
      enter(block.at() + block.size(), block.endRow());
    }
    return block;
  }

  /** Brings a column of this block into {@link #current}, and returns its start there. */
  int load(int column) {
    if (column < 0 || column >= index.columns()) {
      throw new IllegalArgumentException("extent " + extent + " has no column " + column);
    }
    int start = block.at() + block.columnStart(column);
    if (run) {
      current = head;
      return checked(column, start);
    }
    if (bodySpans[column] == span) {
      current = bodies[column];
      return 0;
    }
    current = read(bodies[column], start, block.columnEnd(column) - start);
    if (current.length <= MAX_KEPT_BYTES) {
      bodies[column] = current;
      bodySpans[column] = span;
    }
    return checked(column, 0);
  }

  /** Adds this block's rows {@code [from, to)} of a column. */
  void decode(int column, int from, int to, ColumnSink sink) {
    int start = load(column);
    decoder.add(sink, current, start, block.rows(), from - block.firstRow(), to - block.firstRow());
    current = NOTHING;
  }

  /** Adds the rows {@code offsets[from..to)}, which ascend within this block. */
  void pick(int column, int[] offsets, int from, int to, ColumnSink sink) {
    int start = load(column);
    decoder.pick(sink, current, start, block.rows(), offsets, from, to, block.firstRow());
    current = NOTHING;
  }

  /** A column of this block, unless its values lie there as they are, or are huge. */
  byte @Nullable [] copyIfPacked(int column) {
    int length = block.columnEnd(column) - block.columnStart(column);
    if (length > LogBlock.MAX_BYTES) {
      return null;
    }
    int start = load(column);
    return ColumnDecoder.isPacked(current, start)
        ? Arrays.copyOfRange(current, start, start + length)
        : null;
  }

  /** This block, in an array of its own. */
  byte[] copy() {
    Effort.copying(block.size());
    byte[] whole =
        run
            ? Arrays.copyOfRange(head, block.at(), block.at() + block.size())
            : fill(new byte[block.size()], 0, block.size());
    return LogBlock.checked(extent, whole).bytes();
  }

  private int checked(int column, int start) {
    if (!block.isSoundColumn(column, current, start)) {
      throw LogBlock.damaged(extent);
    }
    return start;
  }

  private void enter(int at, int firstRow) {
    block = new LogBlock(head, at);
    if (!block.hasSoundHeader(extent, loaded) || block.firstRow() != firstRow) {
      throw LogBlock.damaged(extent);
    }
  }

  private byte[] read(byte[] reusable, int fromSpanStart, int length) {
    if (reusable.length >= length + SLACK_BYTES) {
      return fill(reusable, fromSpanStart, length);
    }
    Effort.loading(length);
    return fill(new byte[length + SLACK_BYTES], fromSpanStart, length);
  }

  private byte[] fill(byte[] into, int fromSpanStart, int length) {
    try {
      file.read(index.positions()[span] + fromSpanStart, into, 0, length);
    } catch (Shortage shortage) {
      throw WinnowException.of(shortage);
    } catch (UncheckedIOException failure) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "cannot read the log of extent " + extent, null, failure);
    }
    return into;
  }
}

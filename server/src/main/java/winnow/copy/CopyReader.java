package winnow.copy;

import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.SqlState;
import winnow.row.Table;
import winnow.row.WinnowException;

/** Reads COPY data into checked batches that have every column of the table. */
public final class CopyReader implements Batches {
  private static final byte[] BYTE_ORDER_MARK = {(byte) 0xef, (byte) 0xbb, (byte) 0xbf};
  private static final int FIRST_BUFFER_BYTES = 2 << 10;
  private static final int UNCOUNTED_BYTES = 8 << 10;
  private static final int USUAL_BUFFER_BYTES = 128 << 10;
  private static final int CELLS_PER_BATCH = 8 << 10;

  /** A bytea's hex digits double it. */
  private static final int MAX_LINE_BYTES = 2 * Target.MAX_ROW_BYTES;

  private final ByteSource source;
  private final CopyOptions options;
  private final ZoneId zone;
  private final MemoryPool.Claim usualBuffer;
  private final MemoryPool.Claim longRow;
  private Target target;
  private @Nullable Stages stages;
  private byte[] buffer = new byte[FIRST_BUFFER_BYTES + Splitter.SLACK_BYTES];
  private int start;
  private int end;
  private boolean last;

  private record Stages(Splitter splitter, Cells cells, CellConverter converter) {}

  public CopyReader(
      ByteSource source, Target target, CopyOptions options, ZoneId zone, ClientMemory memory) {
    this.source = source;
    this.target = target;
    this.options = options;
    this.zone = zone;
    usualBuffer = memory.waiting().claim(UNCOUNTED_BYTES);
    longRow = memory.statements().claim(USUAL_BUFFER_BYTES);
  }

  @Override
  public @Nullable Batch next() {
    if (stages == null) {
      stages = begin();
    }
    Splitter splitter = stages.splitter();
    Cells cells = stages.cells();
    cells.clear();
    while (true) {
      try {
        start = splitter.split(buffer, start, end, last, cells);
      } catch (WinnowException malformed) {
        throw target.locate(malformed, splitter.line(), null);
      }
      if (cells.rows > 0) {
        return stages.converter().convert(buffer, cells);
      }
      if (last) {
        return null;
      }
      fill(splitter.line());
    }
  }

  private Stages begin() {
    fill(1);
    boolean binary = options.format() == CopyOptions.Format.BINARY;
    Splitter splitter = binary ? new BinarySplitter() : beginLines();
    long rows =
        Math.min(CELLS_PER_BATCH / target.width(), USUAL_BUFFER_BYTES / target.overheadBytes());
    return new Stages(
        splitter,
        new Cells(target.width(), Math.clamp(rows, 1, CELLS_PER_BATCH)),
        new CellConverter(target, binary, zone));
  }

  private Splitter beginLines() {
    int mark = BYTE_ORDER_MARK.length;
    if (end >= mark && Arrays.equals(buffer, 0, mark, BYTE_ORDER_MARK, 0, mark)) {
      start = mark;
    }
    LineSplitter splitter = new LineSplitter(options, target.names(), 1);
    if (options.header() == CopyOptions.Header.NONE || start == end) {
      return splitter;
    }
    List<String> names = new ArrayList<>();
    int next;
    while ((next = splitter.header(buffer, start, end, last, names)) < 0) {
      fill(1);
    }
    start = next;
    if (options.header() == CopyOptions.Header.NAMES) {
      Table table = target.table();
      target = target.withColumns(names.stream().map(n -> columnFor(table, n)).toList());
      return new LineSplitter(options, target.names(), splitter.line());
    }
    if (options.header() == CopyOptions.Header.MATCH && !names.equals(target.names())) {
      String message = "the header line names " + names + ", expected " + target.names();
      throw target.locate(new WinnowException(SqlState.BAD_FILE, message), 1, null);
    }
    return splitter;
  }

  /** The column that a name in a file means: itself, or as SQL would read it without quotes. */
  public static String columnFor(Table table, String name) {
    return table.indexOf(name) >= 0 ? name : name.strip().toLowerCase(Locale.ROOT);
  }

  /**
   * Moves what is left to the front, and reads until the buffer is full or the input ends. A small
   * buffer grows meanwhile, so that a short statement makes one batch.
   */
  private void fill(long line) {
    if (end - start == capacity()) {
      if (capacity() >= MAX_LINE_BYTES) {
        throw target.locate(Target.tooLarge("row", Target.MAX_ROW_BYTES), line, null);
      }
      longRow.resize(capacity() * 2L);
      moveInto(new byte[capacity() * 2 + Splitter.SLACK_BYTES]);
    } else {
      moveInto(buffer);
    }
    while (!last && (end < capacity() || grow())) {
      int count = source.read(buffer, end, capacity() - end);
      last = count < 0;
      end += Math.max(0, count);
    }
  }

  private boolean grow() {
    boolean grows = capacity() < USUAL_BUFFER_BYTES && usualBuffer.tryResize(capacity() * 4L);
    if (grows) {
      moveInto(new byte[capacity() * 4 + Splitter.SLACK_BYTES]);
    }
    return grows;
  }

  private void moveInto(byte[] next) {
    System.arraycopy(buffer, start, next, 0, end - start);
    buffer = next;
    end -= start;
    start = 0;
  }

  private int capacity() {
    return buffer.length - Splitter.SLACK_BYTES;
  }

  @Override
  public void close() {
    usualBuffer.close();
    longRow.close();
  }
}

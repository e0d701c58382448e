package winnow.rows.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Chore;
import winnow.base.host.DiskFile;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.ColumnSink;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Selection;

/** One user's view of a log. Each read goes on from where the last one left its cursor. */
public final class LogReader implements Rows {
  private final ExtentLog log;
  private final AtomicReference<@Nullable LogCursor> idle = new AtomicReference<>();

  /** Those of the last read, if this is for {@link #onePass}. */
  private final @Nullable List<ColumnSink> reused;

  LogReader(ExtentLog log) {
    this(log, null);
  }

  private LogReader(ExtentLog log, @Nullable List<ColumnSink> reused) {
    this.log = log;
    this.reused = reused;
  }

  /** A log of no extent, made of these blocks in an empty file. It is not synced. */
  public static LogReader over(List<byte[]> blocks, DiskFile file) {
    ExtentLog log = ExtentLog.create(0, file);
    for (byte[] block : blocks) {
      new LogBlock(block, 0).place(0, log.rows());
      log.append(List.of(block));
    }
    return new LogReader(log);
  }

  /** The log for one thread, which uses the columns of a read only until its next. */
  public LogReader onePass() {
    return new LogReader(log, new ArrayList<>());
  }

  @Override
  public int rows() {
    return log.rows();
  }

  @Override
  public int columnCount() {
    return log.columnCount();
  }

  @Override
  public Batch read(int[] columns, int from, int to) {
    return readWithin(columns, from, to, Long.MAX_VALUE);
  }

  /** It stops after the block that brings the values to this size. */
  @Override
  public Batch readWithin(int[] columns, int from, int to, long bytes) {
    return Chore.briefly(() -> decode(columns, from, to, bytes));
  }

  private Batch decode(int[] columns, int from, int to, long bytes) {
    LogCursor cursor = take(Math.max(1, to));
    ColumnSink[] sinks = sinks(columns.length, to - from);
    // Even a read of no rows visits a block, which shows the columns' forms.
    int start = from == to ? 0 : from;
    int end = from == to ? 0 : to;
    int row = start;
    long taken;
    do {
      int stop = Math.min(end, cursor.seek(row).endRow());
      taken = 0;
      for (int i = 0; i < columns.length; i++) {
        cursor.decode(columns[i], row, stop, sinks[i]);
        taken += sinks[i].valueBytes();
      }
      row = stop;
    } while (row < end && taken < bytes);
    idle.set(cursor);
    return batch(sinks, row - start);
  }

  /** Each block counts whole, with all its columns. */
  @Override
  public int fitting(int[] columns, Selection rows, int most, long bytes) {
    LogCursor cursor = take(rows.end());
    // Where most rows are selected, those between them are read as well.
    boolean dense = rows.end() - rows.first() <= 2 * rows.count();
    long left = bytes;
    int count = 0;
    for (int row = rows.first(); count < most; ) {
      LogBlock block = cursor.seek(row);
      left -= block.plainBytes();
      if (left < 0 && count > 0) {
        break;
      }
      count = rows.countBelow(block.endRow());
      row = dense || count >= most ? block.endRow() : rows.offsets()[count];
    }
    idle.set(cursor);
    return Math.min(count, most);
  }

  @Override
  public Batch fetch(int[] columns, int[] offsets, int count) {
    return count == 0 ? read(columns, 0, 0) : Chore.briefly(() -> pick(columns, offsets, count));
  }

  private Batch pick(int[] columns, int[] offsets, int count) {
    LogCursor cursor = take(offsets[count - 1] + 1);
    ColumnSink[] sinks = sinks(columns.length, count);
    for (int next = 0; next < count; ) {
      LogBlock block = cursor.seek(offsets[next]);
      int stop = next;
      while (stop < count && offsets[stop] < block.endRow()) {
        stop++;
      }
      for (int i = 0; i < columns.length; i++) {
        cursor.pick(columns[i], offsets, next, stop, sinks[i]);
      }
      next = stop;
    }
    idle.set(cursor);
    return batch(sinks, count);
  }

  @Override
  public @Nullable Packed packedFrom(int column, int from) {
    LogCursor cursor = take(from + 1);
    LogBlock block = cursor.seek(from);
    byte[] bytes = block.firstRow() == from ? cursor.copyIfPacked(column) : null;
    idle.set(cursor);
    return bytes == null ? null : new Packed(block.endRow(), bytes);
  }

  private LogCursor take(int rows) {
    LogCursor cursor = idle.getAndSet(null);
    return cursor != null && cursor.rows() >= rows ? cursor : log.cursor();
  }

  private ColumnSink[] sinks(int columns, int rows) {
    List<ColumnSink> all = reused == null ? new ArrayList<>(columns) : reused;
    ColumnSink[] sinks = new ColumnSink[columns];
    for (int i = 0; i < columns; i++) {
      if (i == all.size()) {
        all.add(new ColumnSink(rows));
      }
      sinks[i] = all.get(i);
      sinks[i].reuse(rows);
    }
    return sinks;
  }

  private static Batch batch(ColumnSink[] sinks, int rows) {
    List<Column> columns = new ArrayList<>(sinks.length);
    for (ColumnSink sink : sinks) {
      columns.add(sink.build());
    }
    return new Batch(rows, columns);
  }
}

package winnow.rows.store;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.ColumnDecoder;
import winnow.rows.segment.Rows;

/** One user's view of a log. Each read goes on from where the last one left its cursor. */
public final class LogReader implements Rows {
  private final ExtentLog log;
  private final AtomicReference<@Nullable LogCursor> idle = new AtomicReference<>();

  LogReader(ExtentLog log) {
    this.log = log;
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
    LogCursor cursor = take(Math.max(1, to));
    ColumnDecoder[] decoders = decoders(columns.length, to - from);
    // Even a read of no rows visits a block, which shows the columns' forms.
    int row = from == to ? 0 : from;
    int end = from == to ? 0 : to;
    do {
      LogBlock block = cursor.seek(row);
      int first = block.firstRow();
      int stop = Math.min(end, block.endRow());
      for (int i = 0; i < columns.length; i++) {
        int start = cursor.load(columns[i]);
        decoders[i].add(cursor.bytes(), start, block.rows(), row - first, stop - first);
      }
      row = stop;
    } while (row < end);
    idle.set(cursor);
    return batch(decoders, to - from);
  }

  @Override
  public Batch fetch(int[] columns, int[] offsets, int count) {
    if (count == 0) {
      return read(columns, 0, 0);
    }
    LogCursor cursor = take(offsets[count - 1] + 1);
    ColumnDecoder[] decoders = decoders(columns.length, count);
    for (int next = 0; next < count; ) {
      LogBlock block = cursor.seek(offsets[next]);
      int stop = next;
      while (stop < count && offsets[stop] < block.endRow()) {
        stop++;
      }
      for (int i = 0; i < columns.length; i++) {
        int start = cursor.load(columns[i]);
        decoders[i].pick(
            cursor.bytes(), start, block.rows(), offsets, next, stop, block.firstRow());
      }
      next = stop;
    }
    idle.set(cursor);
    return batch(decoders, count);
  }

  /** Where to end a read from this row for it to take about this many bytes, or just one block. */
  public int endWithin(int from, long bytes) {
    return log.endWithin(from, bytes);
  }

  private LogCursor take(int rows) {
    LogCursor cursor = idle.getAndSet(null);
    return cursor != null && cursor.rows() >= rows ? cursor : log.cursor();
  }

  private static ColumnDecoder[] decoders(int columns, int rows) {
    ColumnDecoder[] decoders = new ColumnDecoder[columns];
    for (int i = 0; i < columns; i++) {
      decoders[i] = new ColumnDecoder(rows);
    }
    return decoders;
  }

  private static Batch batch(ColumnDecoder[] decoders, int rows) {
    List<Column> columns = new ArrayList<>(decoders.length);
    for (ColumnDecoder decoder : decoders) {
      columns.add(decoder.build());
    }
    return new Batch(rows, columns);
  }
}

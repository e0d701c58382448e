package winnow.rows.store;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.rows.segment.Rows;

/** Some columns of these rows, with zeros in the others. */
record PaddedRows(Rows source, IntPredicate isRead) implements Rows {
  @Override
  public int rows() {
    return source.rows();
  }

  @Override
  public int columnCount() {
    return source.columnCount();
  }

  @Override
  public Batch read(int[] columns, int from, int to) {
    return pad(columns, source.read(readAmong(columns), from, to));
  }

  @Override
  public Batch readWithin(int[] columns, int from, int to, long bytes) {
    return pad(columns, source.readWithin(readAmong(columns), from, to, bytes));
  }

  @Override
  public Batch fetch(int[] columns, int[] offsets, int count) {
    return pad(columns, source.fetch(readAmong(columns), offsets, count));
  }

  private int[] readAmong(int[] columns) {
    return Arrays.stream(columns).filter(isRead).toArray();
  }

  private Batch pad(int[] columns, Batch keys) {
    var next = keys.columns().iterator();
    List<Column> all =
        Arrays.stream(columns)
            .mapToObj(at -> isRead.test(at) ? next.next() : LongColumn.of(new long[keys.rows()]))
            .toList();
    return new Batch(keys.rows(), all);
  }
}

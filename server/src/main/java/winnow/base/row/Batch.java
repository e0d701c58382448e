package winnow.base.row;

import java.util.ArrayList;
import java.util.List;

/** Some rows, column by column. It may have rows and no columns, as for {@code count(*)}. */
public record Batch(int rows, List<Column> columns) {
  public static Batch of(Column... columns) {
    return new Batch(columns[0].size(), List.of(columns));
  }

  public Column column(int position) {
    return columns.get(position);
  }

  /** The rows at {@code picked[0..count)}, in that order. */
  public Batch gather(int[] picked, int count) {
    List<Column> gathered = new ArrayList<>(columns.size());
    for (Column column : columns) {
      gathered.add(column.gather(picked, count));
    }
    return new Batch(count, gathered);
  }

  /** Rows {@code [from, to)}. */
  public Batch slice(int from, int to) {
    if (from == 0 && to == rows) {
      return this;
    }
    int[] picked = new int[to - from];
    for (int i = 0; i < picked.length; i++) {
      picked[i] = from + i;
    }
    return gather(picked, picked.length);
  }

  public Batch project(int[] positions) {
    List<Column> projected = new ArrayList<>(positions.length);
    for (int position : positions) {
      projected.add(columns.get(position));
    }
    return new Batch(rows, projected);
  }

  public long sizeBytes() {
    long bytes = 0;
    for (Column column : columns) {
      bytes += column.sizeBytes();
    }
    return bytes;
  }
}

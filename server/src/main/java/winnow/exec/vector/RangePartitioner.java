package winnow.exec.vector;

import java.util.ArrayList;
import java.util.List;
import winnow.plan.SortKey;
import winnow.plan.Spread;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.Type;

/** Splits batches into parts that follow one another in an order. */
public final class RangePartitioner {
  private final Order order;
  private final Batch bounds;

  public RangePartitioner(Spread.ByRange ranges) {
    List<Column> columns = new ArrayList<>();
    for (SortKey key : ranges.order()) {
      Type type = key.value().type();
      Appender values = new Appender(type, ranges.bounds().size());
      ranges
          .bounds()
          .forEach(bound -> values.add(Vectors.constant(bound.get(columns.size()), type, 1), 0));
      columns.add(values.build());
    }
    this.order = new Order(ranges.order());
    this.bounds = new Batch(ranges.bounds().size(), columns);
  }

  /** The rows of each part, ascending, given the values of their keys. */
  public int[][] split(Batch keys) {
    long[] parts = new long[keys.rows()];
    for (int row = 0; row < parts.length; row++) {
      int low = 0;
      for (int high = bounds.rows(); low < high; ) {
        int middle = (low + high) >>> 1;
        if (order.compare(keys, row, bounds, middle) < 0) {
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      parts[row] = low;
    }
    return Partitioner.rowsByPart(parts, bounds.rows() + 1);
  }
}

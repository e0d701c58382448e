package winnow.query.exec.vector;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.plan.SortKey;
import winnow.query.plan.Spread;

/** Splits batches into parts that follow one another in an order. */
public final class RangePartitioner {
  private final RowOrder order;
  private final Batch bounds;
  private final long flip;

  /** The bounds' first keys in ascending form, if they are plain longs. */
  private final long @Nullable [] firstBounds;

  public RangePartitioner(Spread.ByRange ranges) {
    List<Column> columns = new ArrayList<>();
    for (SortKey key : ranges.order()) {
      Type type = key.value().type();
      VectorAppender values = new VectorAppender(type, ranges.bounds().size());
      ranges
          .bounds()
          .forEach(bound -> values.add(Vectors.constant(bound.get(columns.size()), type, 1), 0));
      columns.add(values.build());
    }
    this.order = new RowOrder(ranges.order());
    this.bounds = new Batch(ranges.bounds().size(), columns);
    SortKey first = ranges.order().getFirst();
    this.flip = first.descending() ? -1 : 0;
    this.firstBounds =
        columns.getFirst() instanceof LongColumn longs
                && longs.size() > 0
                && longs.nulls() == null
                && !first.value().type().kind().isFloat()
            ? Arrays.stream(longs.values(), 0, longs.size()).map(value -> value ^ flip).toArray()
            : null;
  }

  /** The part of each row, given the values of its keys. */
  public int[] partsOf(Batch keys) {
    int[] parts = new int[keys.rows()];
    LongColumn first =
        firstBounds != null && keys.column(0) instanceof LongColumn longs ? longs : null;
    for (int row = 0; row < parts.length; row++) {
      int part = first == null || first.isNull(row) ? -1 : byFirstKey(first.values()[row] ^ flip);
      parts[row] = part >= 0 ? part : byAllKeys(keys, row);
    }
    return parts;
  }

  /** Negative if the value equals a bound's, so that later keys decide. */
  private int byFirstKey(long value) {
    long[] starts = requireNonNull(firstBounds);
    int at = 0;
    for (int left = starts.length; left > 1; left -= left / 2) {
      at = starts[at + left / 2] <= value ? at + left / 2 : at;
    }
    return starts[at] == value ? -1 : starts[at] < value ? at + 1 : at;
  }

  private int byAllKeys(Batch keys, int row) {
    int low = 0;
    for (int high = bounds.rows(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (order.compare(keys, row, bounds, middle) < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}

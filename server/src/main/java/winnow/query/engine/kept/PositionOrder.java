package winnow.query.engine.kept;

import java.util.Arrays;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Sorter;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;

/** Rows in the order of their positions, and those positions. Ties keep their order. */
record PositionOrder(long[] positions, int[] rows) {
  static final List<SortKey> BY_POSITION = List.of(SortKey.ascending(new Expr.Ref(0, Type.INT8)));

  /** More stretches that are each in order are sorted rather than merged. */
  private static final int MOST_STRETCHES = 64;

  static PositionOrder of(LongColumn column) {
    long[] positions = column.values();
    int count = column.size();
    int[] starts = new int[MOST_STRETCHES + 2];
    int stretches = 1;
    for (int row = 1; row < count && stretches <= MOST_STRETCHES; row++) {
      if (positions[row] < positions[row - 1]) {
        starts[stretches++] = row;
      }
    }
    if (stretches > MOST_STRETCHES) {
      int[] rows = Sorter.sort(BY_POSITION, Batch.of(column));
      return new PositionOrder(column.gather(rows, count).values(), rows);
    }
    starts[stretches] = count;
    PositionOrder order = unsorted(positions, count);
    if (stretches > 1) {
      order.mergeFrom(unsorted(positions, count), starts, 0, stretches);
    }
    return order;
  }

  private static PositionOrder unsorted(long[] positions, int count) {
    return new PositionOrder(
        Arrays.copyOf(positions, count), Arrays.copyOf(Vectors.ascending(count), count));
  }

  /** Sorts stretches {@code [first, end)}, which the other order has too, and spoils them there. */
  private void mergeFrom(PositionOrder other, int[] starts, int first, int end) {
    if (end - first < 2) {
      return;
    }
    // Halving the rows, and not the stretches, moves a large stretch only once.
    int middle = first + 1;
    while (middle + 1 < end && starts[middle] + starts[middle + 1] < starts[first] + starts[end]) {
      middle++;
    }
    other.mergeFrom(this, starts, first, middle);
    other.mergeFrom(this, starts, middle, end);
    merge(other.positions, other.rows, starts[first], starts[middle], starts[end]);
  }

  // No branch depends on a position, since none could be predicted.
  private void merge(long[] sourcePositions, int[] sourceRows, int from, int middle, int to) {
    int left = from;
    int right = middle;
    int at = from;
    for (; left < middle && right < to; at++) {
      long difference = sourcePositions[right] - sourcePositions[left];
      int takesRight = (int) (difference >> 63);
      positions[at] = sourcePositions[left] + (difference & takesRight);
      rows[at] = sourceRows[left + ((right - left) & takesRight)];
      right -= takesRight;
      left += 1 + takesRight;
    }
    int rest = left < middle ? left : right;
    System.arraycopy(sourcePositions, rest, positions, at, to - at);
    System.arraycopy(sourceRows, rest, rows, at, to - at);
  }
}

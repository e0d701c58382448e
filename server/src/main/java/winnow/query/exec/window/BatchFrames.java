package winnow.query.exec.window;

import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Effort;
import winnow.query.exec.aggregate.Calculator;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;

/**
 * Adds up frames {@code [from[i], to[i])} of one batch, each into its own group. Small ones are
 * added row by row, growing ones from the one before, and any others from a tree of partial states.
 * Earlier rows always come first, which decides between equal values in min and max.
 */
final class BatchFrames {
  private static final int DIRECT_ROWS_PER_ROW = 16;

  private final Batch rows;
  private final int[] from;
  private final int[] to;
  private final Calculator calculator;
  private final Reservation memory;

  BatchFrames(Batch rows, int[] from, int[] to, Calculator calculator, Reservation memory) {
    this.rows = rows;
    this.from = from;
    this.to = to;
    this.calculator = calculator;
    this.memory = memory;
  }

  void addUp() {
    long direct = 0;
    long growing = 0;
    for (int frame = 0; frame < from.length; frame++) {
      direct += to[frame] - from[frame];
      growing += to[frame] - firstNew(frame);
    }
    int size = rows.rows();
    if (!calculator.hasBoundedState()
        || direct <= size
        || (growing > size && direct <= (long) DIRECT_ROWS_PER_ROW * size)) {
      addRows(frame -> from[frame], 0);
    } else if (growing <= size) {
      calculator.ensure(2 * from.length);
      addRows(this::firstNew, from.length);
      for (int frame = 0; frame < from.length; frame++) {
        if (extendsLast(frame)) {
          calculator.combine(frame, frame - 1);
        }
        calculator.combine(frame, from.length + frame);
      }
    } else {
      fromTree();
    }
  }

  private boolean extendsLast(int frame) {
    return frame > 0 && from[frame] == from[frame - 1] && to[frame] >= to[frame - 1];
  }

  private int firstNew(int frame) {
    return extendsLast(frame) ? to[frame - 1] : from[frame];
  }

  private void addRows(IntUnaryOperator firstRow, int firstGroup) {
    int[] picked = new int[Vectors.rowsPerBatch(Vectors.widestRow(rows))];
    int[] groups = new int[picked.length];
    int count = 0;
    for (int frame = 0; frame < from.length; frame++) {
      for (int row = firstRow.applyAsInt(frame); row < to[frame]; row++) {
        picked[count] = row;
        groups[count++] = firstGroup + frame;
        if (count == picked.length) {
          add(picked, groups, count);
          count = 0;
        }
      }
    }
    add(picked, groups, count);
  }

  private void add(int[] picked, int[] groups, int count) {
    Effort.check();
    calculator.add(rows.gather(picked, count), Vectors.ascending(count), groups, count);
    memory.require(calculator.sizeBytes(), "a window's aggregate");
  }

  private void fromTree() {
    int size = rows.rows();
    StateTree tree = new StateTree(calculator, from.length, size);
    calculator.ensure(tree.leaf(size));
    memory.require(calculator.sizeBytes(), "a window's aggregate");
    calculator.add(
        rows,
        Vectors.ascending(size),
        IntStream.range(tree.leaf(0), tree.leaf(size)).toArray(),
        size);
    tree.build();
    for (int frame = 0; frame < from.length; frame++) {
      tree.addTo(frame, from[frame], to[frame]);
    }
  }
}

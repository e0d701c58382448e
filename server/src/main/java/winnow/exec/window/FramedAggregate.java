package winnow.exec.window;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import winnow.exec.aggregate.Calculator;
import winnow.exec.function.Compiler;
import winnow.exec.memory.Reservation;
import winnow.exec.vector.Vectors;
import winnow.plan.AggregateCall;
import winnow.row.Column;

/**
 * An aggregate over each row's frame. Equal frames are computed once. Small ones are added up row
 * by row, growing ones from the one before, and any others from a tree of partial states.
 */
final class FramedAggregate {
  private static final int DIRECT_ROWS_PER_ROW = 16;

  private final Layout layout;
  private final Calculator calculator;
  private final Reservation memory;
  private final int[] from;
  private final int[] to;
  private final int[] frameOf;
  private int frames;

  FramedAggregate(
      AggregateCall call, Frames all, Layout layout, Compiler compiler, Reservation memory) {
    this.layout = layout;
    this.calculator = new Calculator(List.of(call), compiler);
    this.memory = memory;
    this.from = new int[layout.size()];
    this.to = new int[layout.size()];
    this.frameOf = new int[layout.size()];
    for (int row = 0; row < frameOf.length; row++) {
      if (row == 0 || all.from()[row] != from[frames - 1] || all.to()[row] != to[frames - 1]) {
        from[frames] = all.from()[row];
        to[frames++] = all.to()[row];
      }
      frameOf[row] = frames - 1;
    }
  }

  Column compute() {
    calculator.ensure(frames);
    long direct = IntStream.range(0, frames).mapToLong(frame -> to[frame] - from[frame]).sum();
    long growing =
        IntStream.range(0, frames)
            .mapToLong(frame -> to[frame] - (extendsLast(frame) ? to[frame - 1] : from[frame]))
            .sum();
    if (!calculator.hasBoundedState()
        || direct <= layout.size()
        || (growing > layout.size() && direct <= (long) DIRECT_ROWS_PER_ROW * layout.size())) {
      addRows(frame -> from[frame]);
    } else if (growing <= layout.size()) {
      addRows(frame -> extendsLast(frame) ? to[frame - 1] : from[frame]);
      IntStream.range(0, frames)
          .filter(this::extendsLast)
          .forEach(frame -> calculator.combine(frame, frame - 1));
    } else {
      fromTree();
    }
    return Vectors.view(calculator.results(0, frames).getFirst(), frameOf, frameOf.length);
  }

  private boolean extendsLast(int frame) {
    return frame > 0 && from[frame] == from[frame - 1] && to[frame] >= to[frame - 1];
  }

  private void addRows(IntUnaryOperator firstRow) {
    int[] rows = new int[Vectors.rowsPerBatch(Vectors.widestRow(layout.rows))];
    int[] groups = new int[rows.length];
    int count = 0;
    for (int frame = 0; frame < frames; frame++) {
      for (int row = firstRow.applyAsInt(frame); row < to[frame]; row++) {
        rows[count] = row;
        groups[count++] = frame;
        if (count == rows.length) {
          add(rows, groups, count);
          count = 0;
        }
      }
    }
    add(rows, groups, count);
  }

  private void add(int[] rows, int[] groups, int count) {
    Vectors.checkCanceled();
    calculator.add(layout.rows.gather(rows, count), Vectors.ascending(count), groups, count);
    memory.require(calculator.sizeBytes(), "a window's aggregate");
  }

  /** Node {@code i} of the tree is group {@code frames + i}, and row r is node {@code size + r}. */
  private void fromTree() {
    int size = layout.size();
    calculator.ensure(frames + 2 * size);
    memory.require(calculator.sizeBytes(), "a window's aggregate");
    calculator.add(
        layout.rows,
        Vectors.ascending(size),
        IntStream.range(frames + size, frames + 2 * size).toArray(),
        size);
    for (int node = 2 * size - 1; node > 1; node--) {
      calculator.combine(frames + node / 2, frames + node);
    }
    for (int frame = 0; frame < frames; frame++) {
      Vectors.checkCanceled();
      for (int low = from[frame] + size, high = to[frame] + size; low < high; low /= 2, high /= 2) {
        if (low % 2 == 1) {
          calculator.combine(frame, frames + low++);
        }
        if (high % 2 == 1) {
          calculator.combine(frame, frames + --high);
        }
      }
    }
  }
}

package winnow.query.exec;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.RowWidths;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;

/** Merges sorted streams. */
final class Merge implements Batches {
  /** A batch grows from this, since nothing counts the room that its arrays have to spare. */
  private static final int FIRST_ROWS = 16;

  private final List<Batches> inputs;
  private final List<Type> types;
  private final UnaryOperator<Batch> keysOf;
  private final PriorityQueue<Cursor> cursors;

  /** Those whose next batch is due. It is read only once the last one has been let go of. */
  private final Queue<Batches> due;

  private static final class Cursor {
    final Batches source;
    final Batch batch;
    final Batch keys;
    final RowWidths widths;
    int row;

    Cursor(Batches source, Batch batch, Batch keys) {
      this.source = source;
      this.batch = batch;
      this.keys = keys;
      this.widths = new RowWidths(batch);
    }
  }

  Merge(List<Batches> inputs, List<Type> types, RowOrder order, UnaryOperator<Batch> keysOf) {
    this.inputs = inputs;
    this.due = new ArrayDeque<>(inputs);
    this.types = types;
    this.keysOf = keysOf;
    this.cursors = new PriorityQueue<>((a, b) -> order.compare(a.keys, a.row, b.keys, b.row));
  }

  /** False if no row is left. */
  private boolean refill() {
    while (!due.isEmpty()) {
      advance(due.remove());
    }
    return !cursors.isEmpty();
  }

  private void advance(Batches source) {
    for (Batch batch; (batch = source.next()) != null; ) {
      if (batch.rows() > 0) {
        cursors.add(new Cursor(source, batch, keysOf.apply(batch)));
        return;
      }
    }
  }

  @Override
  public @Nullable Batch next() {
    refill();
    VectorAppender[] out =
        types.stream()
            .map(type -> new VectorAppender(type, FIRST_ROWS))
            .toArray(VectorAppender[]::new);
    int rows = 0;
    long roomBytes = Vectors.BATCH_BYTES;
    for (; rows < Vectors.BATCH_ROWS && roomBytes > 0 && refill(); rows++) {
      Cursor least = cursors.element();
      roomBytes -= least.widths.of(least.row);
      if (roomBytes < 0 && rows > 0) {
        break;
      }
      cursors.remove();
      for (int column = 0; column < out.length; column++) {
        out[column].add(least.batch.column(column), least.row);
      }
      if (++least.row < least.batch.rows()) {
        cursors.add(least);
      } else {
        due.add(least.source);
      }
    }
    return rows == 0
        ? null
        : new Batch(rows, Arrays.stream(out).map(VectorAppender::build).toList());
  }

  @Override
  public void close() {
    inputs.forEach(Batches::close);
  }
}

package winnow.exec.window;

import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.exec.function.Compiler;
import winnow.exec.memory.Reservation;
import winnow.exec.memory.Scratch;
import winnow.exec.vector.Held;
import winnow.exec.vector.Order;
import winnow.exec.vector.Vectors;
import winnow.plan.Plan;
import winnow.plan.SortKey;
import winnow.row.Batch;
import winnow.row.Batches;
import winnow.row.Column;

/** Adds window functions to sorted rows, a few whole partitions at a time. */
public final class Windows implements Batches {
  private static final int WORKING_BYTES_PER_ROW = 40;

  private final Plan.Window plan;
  private final Batches input;
  private final Compiler compiler;
  private final Scratch scratch;
  private final Reservation memory;
  private final Order partitions;
  private final UnaryOperator<Batch> partitionKeys;
  private final Held held;
  private @Nullable Batch lastKeys;

  /** The input is sorted by {@link #sortKeys}. A batch that it yields may be of any size. */
  public Windows(Plan.Window plan, Batches input, Compiler compiler, Scratch scratch) {
    this.plan = plan;
    this.input = input;
    this.compiler = compiler;
    this.scratch = scratch;
    this.memory = scratch.reserve();
    this.partitions = new Order(plan.partition().stream().map(SortKey::ascending).toList());
    this.partitionKeys = compiler.projection(plan.partition());
    this.held = new Held(plan.input().types());
  }

  public static List<SortKey> sortKeys(Plan.Window plan) {
    return Stream.concat(plan.partition().stream().map(SortKey::ascending), plan.order().stream())
        .toList();
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch; (batch = input.next()) != null; ) {
      int open = lastPartitionStart(batch);
      if (open > 0) {
        hold(batch.slice(0, open));
      }
      Batch done = open >= 0 && held.rows() > 0 ? compute() : null;
      hold(batch.slice(Math.max(0, open), batch.rows()));
      if (done != null) {
        return done;
      }
    }
    return held.rows() > 0 ? compute() : null;
  }

  /** Where the batch's last partition starts, or -1 if it started in an earlier batch. */
  private int lastPartitionStart(Batch batch) {
    Batch keys = partitionKeys.apply(batch);
    Batch earlier = lastKeys;
    lastKeys = keys;
    int last = batch.rows() - 1;
    if (earlier != null && partitions.compare(earlier, earlier.rows() - 1, keys, last) == 0) {
      return -1;
    }
    int start = last;
    while (start > 0 && partitions.compare(keys, start - 1, keys, last) == 0) {
      start--;
    }
    return start;
  }

  private void hold(Batch batch) {
    held.add(batch);
    memory.require(
        2 * held.sizeBytes() + (WORKING_BYTES_PER_ROW + 8L * plan.calls().size()) * held.rows(),
        "a window's partition");
  }

  private Batch compute() {
    Batch rows = held.take();
    Batch orderKeys = compiler.projection(SortKey.values(plan.order())).apply(rows);
    Layout layout =
        new Layout(rows, partitionKeys.apply(rows), partitions, orderKeys, new Order(plan.order()));
    List<Column> values =
        plan.calls().stream()
            .map(call -> WindowFunctions.compute(call, layout, plan.order(), compiler, scratch))
            .toList();
    return Vectors.beside(rows, new Batch(rows.rows(), values));
  }

  @Override
  public void close() {
    memory.close();
    input.close();
  }
}

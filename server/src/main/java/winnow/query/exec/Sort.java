package winnow.query.exec;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFile;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Sorter;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.exec.window.WindowSort;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;

/**
 * ORDER BY. It sorts in memory while that lasts, then writes sorted runs to disk and merges them.
 * When only the first rows are wanted, it keeps just those, and drops at once any row that comes
 * after the last of them.
 */
final class Sort {
  private static final int SORTING_BYTES_PER_ROW = 32;
  private static final int MERGE_WAYS = 64;
  private static final int MERGE_BYTES = 16 << 20;
  private static final int RUN_BLOCK_BYTES = 64 << 10;

  private final List<SortKey> keys;
  private final RowOrder order;
  private final List<Type> types;
  private final int width;
  private final int[] keyColumns;
  private final UnaryOperator<Batch> withKeys;
  private final long wanted;
  private final Scratch scratch;
  private final Reservation memory;
  private final HeldVectors held;
  private final Deque<List<SpillFile.Block>> runs = new ArrayDeque<>();
  private @Nullable SpillFile file;
  private @Nullable Batch cutoff;
  private long largestBlockBytes;

  /** It may yield more than the {@code wanted} first rows, but then not all. */
  Sort(List<SortKey> keys, List<Type> input, long wanted, Compiler compiler, Scratch scratch) {
    List<Expr> columns = new ArrayList<>(Expr.refs(input));
    SortKey.values(keys).stream()
        .distinct()
        .filter(key -> !Expr.refs(input).contains(key))
        .forEach(columns::add);
    this.keys = keys;
    this.order = new RowOrder(keys);
    this.types = Expr.types(columns);
    this.width = input.size();
    this.keyColumns = keys.stream().mapToInt(key -> columns.indexOf(key.value())).toArray();
    this.withKeys = compiler.projection(columns);
    this.wanted = wanted;
    this.scratch = scratch;
    this.memory = scratch.reserve();
    this.held = new HeldVectors(types);
  }

  Batches consume(Batches input) {
    return consume(input, this::sortHeld, UnaryOperator.identity(), width);
  }

  /**
   * Sorts for a window, whose partitions may come in any order.
   *
   * @return what {@link WindowSort} yields
   */
  Batches consume(Batches input, WindowSort window) {
    return consume(
        input,
        () -> {
          Batch all = held.take();
          return window.sort(all, all.project(keyColumns));
        },
        window::mark,
        window.width());
  }

  private Batches consume(
      Batches input, Supplier<Batches> inMemory, UnaryOperator<Batches> afterMerge, int columns) {
    Batches keyed = Stride.map(input, SortKey.values(keys), withKeys);
    QueryTask.spillingOnDemand(this::spill, () -> Streams.drain(keyed, this::add));
    Batches sorted = file == null ? inMemory.get() : afterMerge.apply(mergeRuns());
    return Streams.closing(
        Streams.map(sorted, batch -> Vectors.columns(batch, 0, columns)),
        () -> {
          memory.close();
          if (file != null) {
            file.close();
          }
        });
  }

  private void add(Batch batch) {
    Batch kept = cutoff == null ? batch : before(cutoff, batch);
    if (kept.rows() == 0) {
      return;
    }
    held.add(kept);
    if (held.rows() / 2 > wanted
        && (held.rows() > Vectors.BATCH_ROWS / 8 || held.sizeBytes() > Vectors.BATCH_BYTES)) {
      Batch all = held.take();
      int[] rows = Sorter.sort(keys, all.project(keyColumns));
      Streams.drain(Streams.gather(all, Arrays.copyOf(rows, (int) wanted)), held::add);
      cutoff = all.project(keyColumns).gather(new int[] {rows[(int) wanted]}, 1);
    }
    if (!memory.tryResize(2 * held.sizeBytes() + (long) SORTING_BYTES_PER_ROW * held.rows())) {
      spill();
    }
  }

  private void spill() {
    if (held.rows() > 0) {
      long bytes = held.sizeBytes() + (long) Integer.BYTES * held.rows();
      Batches sorted = sortHeld();
      // The rows are now held once, and writing them needs room.
      memory.shrinkTo(bytes);
      runs.add(write(sorted));
      memory.tryResize(0);
    }
  }

  private Batch before(Batch limit, Batch batch) {
    Batch values = batch.project(keyColumns);
    int[] rows = new int[batch.rows()];
    int candidates = order.notAfter(values, limit, rows);
    int count = 0;
    for (int i = 0; i < candidates; i++) {
      if (order.compare(values, rows[i], limit, 0) < 0) {
        rows[count++] = rows[i];
      }
    }
    return batch.gather(rows, count);
  }

  private Batches sortHeld() {
    Batch all = held.take();
    int[] rows = Sorter.sort(keys, all.project(keyColumns));
    return Streams.gather(all, rows.length > wanted ? Arrays.copyOf(rows, (int) wanted) : rows);
  }

  private SpillFile file() {
    if (file == null) {
      file = scratch.spillFile();
    }
    return file;
  }

  /** Blocks are small, because a merge holds one of each run. */
  private List<SpillFile.Block> write(Batches sorted) {
    List<SpillFile.Block> run = new ArrayList<>();
    Streams.drain(
        Streams.flatMap(sorted, batch -> Streams.slices(batch, RUN_BLOCK_BYTES)),
        block -> {
          largestBlockBytes = Math.max(largestBlockBytes, Vectors.heapBytes(block));
          run.add(file().write(block));
        });
    return run;
  }

  private Batches mergeRuns() {
    runs.add(write(sortHeld()));
    int ways = Math.clamp(MERGE_BYTES / (1 + largestBlockBytes), 2, MERGE_WAYS);
    while (ways > 2 && !memory.tryHold(Math.min(ways, runs.size()) * largestBlockBytes)) {
      ways = Math.max(2, ways / 2);
    }
    memory.require(Math.min(ways, runs.size()) * largestBlockBytes, "merging sorted rows");
    while (runs.size() > ways) {
      runs.add(write(merge(ways)));
    }
    return merge(runs.size());
  }

  private Batches merge(int count) {
    List<Batches> inputs = Stream.generate(runs::remove).limit(count).map(file()::read).toList();
    return new Merge(inputs, types, order, batch -> batch.project(keyColumns));
  }
}

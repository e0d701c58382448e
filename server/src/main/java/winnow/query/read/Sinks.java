package winnow.query.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.query.exec.Aggregation;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.KeyHashes;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** The kinds of {@link Sink}. */
final class Sinks {
  private Sinks() {}

  /** A page up to this size is not counted, so that a look-up never waits. */
  static final long SMALL_PAGE_BYTES = 32 << 10;

  /** Replaces flags of 0 and 1 by a list of the flagged rows, and counts those. */
  private static int listFlagged(int[] flags, int rows) {
    int count = 0;
    for (int row = 0; row < rows; row++) {
      int flag = flags[row];
      flags[count] = row;
      count += flag;
    }
    return count;
  }

  /** Keeps rows. Their memory stays reserved until the turn ends. */
  static final class Collected implements Sink {
    private final List<Batch> batches = new ArrayList<>();
    private final Reservation memory;
    private final long wantedRows;
    private long sizeBytes;
    private long rows;

    Collected(Execution execution, long wantedRows) {
      this.memory = execution.scratch().reserve();
      this.wantedRows = wantedRows;
    }

    @Override
    public void add(Batch batch) {
      batches.add(batch);
      sizeBytes += Math.max(Vectors.heapBytes(batch), batch.rows());
      rows += batch.rows();
      memory.require(Math.max(0, sizeBytes - SMALL_PAGE_BYTES), "a page of rows");
    }

    @Override
    public long sizeBytes() {
      return sizeBytes;
    }

    @Override
    public boolean hasEnough() {
      return rows >= wantedRows;
    }

    @Override
    public List<Batch> finish() {
      return batches;
    }
  }

  /** Keeps one partial aggregate over all morsels, of the groups that a sketch wants, if any. */
  static final class Groups implements Sink {
    /** This much is not counted toward the page, as the other workers have those groups too. */
    private final long commonBytes;

    private final Execution execution;
    private final Plan.Aggregate aggregate;
    private final @Nullable Sketch sketch;
    private final KeyHashes hashes;
    private @Nullable UnaryOperator<Batch> keys;
    private @Nullable Aggregation groups;
    private @Nullable Aggregation merged;
    private int[] selected = {};

    Groups(
        Execution execution, Plan.Aggregate aggregate, @Nullable Sketch sketch, int commonBytes) {
      this.commonBytes = commonBytes;
      this.execution = execution;
      this.aggregate = aggregate;
      this.sketch = sketch;
      this.hashes = new KeyHashes(Expr.types(aggregate.keys()), 0);
    }

    @Override
    public void add(Batch batch) {
      if (sketch == null) {
        groups = groups == null ? execution.aggregation(aggregate) : groups;
        groups.add(batch, null, batch.rows());
        return;
      }
      keys = keys == null ? execution.projection(aggregate.keys()) : keys;
      selected = selected.length < batch.rows() ? new int[batch.rows()] : selected;
      sketch.markWanted(hashes.of(keys.apply(batch)), batch.rows(), selected);
      int count = listFlagged(selected, batch.rows());
      if (count > 0) {
        groups = groups == null ? execution.aggregationOfMany(aggregate) : groups;
        groups.add(batch.gather(selected, count), null, count);
      }
    }

    @Override
    public void addStates(Batch states) {
      if (merged == null) {
        merged = execution.aggregation(aggregate.as(Plan.Phase.MERGE, aggregate.input()));
      }
      merged.add(states, null, states.rows());
    }

    @Override
    public long sizeBytes() {
      long bytes =
          (groups == null ? 0 : groups.sizeBytes()) + (merged == null ? 0 : merged.sizeBytes());
      return Math.max(0, bytes - commonBytes);
    }

    /**
     * The states take the place of the tables, and are reserved once those are freed. Turns that
     * kept their tables while they waited for room would wait for each other.
     */
    @Override
    public List<Batch> finish() {
      List<Batch> made = new ArrayList<>();
      for (Aggregation each : Arrays.asList(groups, merged)) {
        if (each != null) {
          Streams.drain(each.finish(), made::add);
        }
      }
      groups = null;
      merged = null;
      Collected states = new Collected(execution, Long.MAX_VALUE);
      made.forEach(states::add);
      return states.finish();
    }

    @Override
    public void close() {
      if (groups != null) {
        groups.close();
      }
      if (merged != null) {
        merged.close();
      }
    }
  }

  /**
   * Passes everything on, if there is an aggregate as its states, and so has nothing to finish
   * with.
   */
  static final class Passing implements Sink {
    private final Execution execution;
    private final Plan.@Nullable Aggregate aggregate;
    private final GroupLimit limit;
    private final Consumer<Batch> consumer;
    private @Nullable Aggregation groups;
    private long passedBytes;

    Passing(
        Execution execution,
        Plan.@Nullable Aggregate aggregate,
        long groupBytes,
        Consumer<Batch> consumer) {
      this.execution = execution;
      this.aggregate = aggregate;
      this.limit = new GroupLimit(groupBytes);
      this.consumer = consumer;
    }

    @Override
    public void add(Batch batch) {
      if (aggregate == null) {
        passedBytes += Vectors.heapBytes(batch);
        consumer.accept(batch);
        return;
      }
      groups = groups == null ? execution.aggregationOfMany(aggregate) : groups;
      groups.add(batch, null, batch.rows());
      if (limit.isReached(batch.rows(), groups.size(), groups.sizeBytes())) {
        groups.flush(consumer, !limit.triesLarge());
      }
    }

    @Override
    public long sizeBytes() {
      return groups == null ? passedBytes : groups.sizeBytes();
    }

    @Override
    public List<Batch> finish() {
      if (groups != null) {
        Streams.drain(groups.finish(), consumer);
        groups = null;
      }
      return List.of();
    }

    @Override
    public void close() {
      if (groups != null) {
        groups.close();
      }
    }
  }

  /** Keeps a sketch's counters of keys and a value. */
  static final class Counters implements Sink {
    private final Sketch sketch;
    private final KeyHashes hashes;
    private final Reservation memory;
    private final UnaryOperator<Batch> projection;
    private float[] counters = {};
    private int[] picked = {};
    int touched;

    Counters(Execution execution, Sketch sketch, List<Expr> keysAndValue) {
      this.memory = execution.scratch().reserve();
      this.sketch = sketch;
      this.hashes = new KeyHashes(Expr.types(keysAndValue.subList(0, keysAndValue.size() - 1)), 0);
      this.projection = execution.projection(keysAndValue);
    }

    @Override
    public void add(Batch scanned) {
      Batch batch = projection.apply(scanned);
      if (counters.length == 0) {
        memory.require(sketch.heapBytes(), "finding the top groups");
        counters = new float[sketch.size()];
      }
      int rows = batch.rows();
      picked = picked.length <= rows ? new int[rows + 1] : picked;
      long[] hashed = hashes.of(batch);
      if (!(batch.columns().getLast() instanceof LongColumn(long[] values, boolean[] nulls, _))) {
        addUnbounded(hashed, rows, _ -> true);
        return;
      }
      touched =
          sketch.add(
              counters, hashed, values, picked, pickGains(values, rows, sketch.negated(), picked));
      if (nulls != null && sketch.nullsFirst()) {
        addUnbounded(hashed, rows, row -> nulls[row]);
      }
    }

    private static int pickGains(long[] values, int rows, boolean negated, int[] picked) {
      int count = 0;
      for (int row = 0; row < rows; row++) {
        picked[count] = row;
        long value = values[row];
        count += (int) ((negated ? value : -value & ~value) >>> 63);
      }
      return count;
    }

    private void addUnbounded(long[] hashed, int rows, IntPredicate chosen) {
      for (int row = 0; row < rows; row++) {
        if (chosen.test(row)) {
          sketch.add(counters, hashed[row], Float.POSITIVE_INFINITY);
        }
      }
    }

    @Override
    public long sizeBytes() {
      return 0;
    }

    @Override
    public List<Batch> finish() {
      return counters.length == 0 ? List.of() : List.of(Sketch.toBatch(counters));
    }
  }
}

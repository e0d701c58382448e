package winnow.query.exec;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.query.exec.aggregate.GroupStates;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Selective;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.store.SpilledParts;
import winnow.query.exec.vector.KeyTable;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * GROUP BY through a hash table. When memory runs out, the states so far go to disk in parts by
 * key, and each part is merged on its own at the end.
 */
final class HashAggregation implements Aggregation {
  private final Plan.Aggregate plan;
  private final Compiler compiler;
  private final Scratch scratch;
  private final int depth;
  private final Reservation memory;
  private final List<Selective> keys;
  private final @Nullable Stride stride;
  private final EarlySpills earlySpills = new EarlySpills();
  private KeyTable table;
  private GroupStates calculator;
  private BitSet unreadKeys = new BitSet();
  private int[] groups = {};
  private long reserved;
  private long spilledBytes;
  private @Nullable SpilledParts spilled;

  /** The table is an empty one for the keys. */
  HashAggregation(
      Plan.Aggregate plan, KeyTable table, Compiler compiler, Scratch scratch, int depth) {
    this.plan = plan;
    this.compiler = compiler;
    this.scratch = scratch;
    this.depth = depth;
    this.memory = scratch.reserve();
    List<Expr> sources =
        plan.phase().takesStates() ? Expr.refs(Expr.types(plan.keys())) : plan.keys();
    this.keys = sources.stream().map(compiler::selective).toList();
    this.table = table;
    this.calculator = GroupStates.of(plan.calls(), compiler);
    this.stride =
        !plan.phase().takesStates() && Stride.isNeededFor(plan.exprs()) ? new Stride() : null;
    calculator.ensure(1 + table.likelySize());
  }

  @Override
  public void add(Batch batch, int @Nullable [] selected, int count) {
    if (count == 0) {
      return;
    }
    if (stride == null) {
      addAtOnce(batch, selected, count);
    } else {
      stride.feed(
          selected == null ? batch.slice(0, count) : batch.gather(selected, count),
          slice -> addAtOnce(slice, null, slice.rows()));
    }
  }

  /** What the states grow by is the thread's to reserve until this has. */
  private void addAtOnce(Batch batch, int @Nullable [] selected, int count) {
    QueryTask.footprint().hold(() -> accumulate(batch, selected, count));
    earlySpills.count(count);
    reserve();
  }

  private void accumulate(Batch batch, int @Nullable [] selected, int count) {
    int[] rows = selected == null ? Vectors.ascending(count) : selected;
    if (!keys.isEmpty()) {
      if (groups.length < count) {
        groups = new int[count];
      }
      List<Column> values = new ArrayList<>(keys.size());
      long textBytes = 0;
      for (Selective key : keys) {
        values.add(key.evaluate(batch, rows, count));
        textBytes = Vectors.addText(textBytes, values.getLast(), batch);
      }
      table.add(new Batch(batch.rows(), values), rows, count, groups);
      calculator.ensure(table.size());
    }
    if (plan.phase().takesStates()) {
      merge(batch, rows, count);
    } else {
      calculator.add(batch, rows, keys.isEmpty() ? null : groups, count);
    }
  }

  private void merge(Batch states, int[] rows, int count) {
    calculator.merge(
        Vectors.columns(states, keys.size(), states.columns().size()),
        rows,
        keys.isEmpty() ? Vectors.zeros(count) : groups,
        count);
  }

  private void reserve() {
    // Half as much again, for the copies that the next growth of the arrays makes.
    long bytes = (table.indexBytes() + table.valueBytes() + calculator.sizeBytes()) * 3 / 2;
    if (bytes <= reserved) {
      return;
    }
    int kept = plan.phase() == Plan.Phase.COMPLETE ? 1 : 0;
    if (keys.isEmpty()
        || (kept > 0 && table.size() == kept)
        || depth >= SpilledParts.MAX_DEPTH
        || (depth > 0 && table.size() <= SpilledParts.PARTS)) {
      memory.require(bytes, "an aggregate's group");
    } else if (earlySpills.isDue(bytes) || !memory.tryResize(bytes)) {
      earlySpills.spilled(table.size(), bytes);
      spill(kept);
      return;
    }
    reserved = bytes;
  }

  /**
   * The newest group may stay in memory. Rows that come group by group are then added to one state
   * each, in their order, which shows in a sum of floats.
   */
  private void spill(int kept) {
    if (spilled == null) {
      spilled =
          new SpilledParts(
              scratch, plan.as(Plan.Phase.PARTIAL, plan.input()).types(), keys.size(), depth);
    }
    spilledBytes = sizeBytes();
    int leaving = table.size() - kept;
    Streams.drain(inMemory(leaving, true), spilled::add);
    Batch newest = kept == 0 ? null : groups(leaving, leaving + kept, true);
    table = table.another();
    calculator = GroupStates.of(plan.calls(), compiler);
    if (newest != null) {
      int[] rows = Vectors.ascending(kept);
      table.add(Vectors.columns(newest, 0, keys.size()), rows, kept, groups);
      calculator.ensure(kept);
      merge(newest, rows, kept);
    }
    reserved = 0;
    memory.tryResize(0);
  }

  @Override
  public int size() {
    return table.size();
  }

  @Override
  public long sizeBytes() {
    return spilledBytes + table.valueBytes() + calculator.sizeBytes();
  }

  private Batches inMemory(int count, boolean states) {
    int step =
        Vectors.rowsPerBatch((table.valueBytes() + calculator.sizeBytes()) / Math.max(1, count));
    return Streams.ranges(
        count,
        from -> table.endOfBatch(from, Math.min(count, from + step)),
        (from, to) -> groups(from, to, states));
  }

  private Batch groups(int from, int to, boolean states) {
    return Vectors.beside(
        new Batch(to - from, states ? table.keys(from, to) : table.keys(from, to, unreadKeys)),
        new Batch(to - from, states ? calculator.states(from, to) : calculator.results(from, to)));
  }

  @Override
  public void flush(Consumer<Batch> sink, boolean soonAgain) {
    if (spilled != null) {
      try (SpilledParts parts = spilled) {
        Streams.drain(Streams.concat(SpilledParts.PARTS, parts::read), sink);
      }
      spilled = null;
      spilledBytes = 0;
    }
    Streams.drain(inMemory(keys.isEmpty() ? 1 : table.size(), true), sink);
    table.clear();
    table.allowRepeats(soonAgain);
    calculator.clear();
    calculator.ensure(1 + table.likelySize());
  }

  /** Says of which keys its results need show only whether they are NULL. */
  void leaveUnread(BitSet unread) {
    unreadKeys = unread;
  }

  KeyTable table() {
    return table;
  }

  @Override
  public Batches finish() {
    SpilledParts parts = spilled;
    if (parts == null) {
      int count = keys.isEmpty() ? 1 : table.size();
      return Streams.closing(inMemory(count, plan.phase().yieldsStates()), this::close);
    }
    spill(0);
    return Streams.closing(
        Streams.concat(
            SpilledParts.PARTS,
            part ->
                plan.phase().yieldsStates()
                    ? parts.read(part)
                    : new HashAggregation(
                            plan.as(Plan.Phase.FINAL, plan.input()),
                            KeyTable.inline(Expr.types(plan.keys())),
                            compiler,
                            scratch,
                            depth + 1)
                        .consume(parts.read(part))),
        this::close);
  }

  Batches consume(Batches input) {
    Streams.drain(input, batch -> add(batch, null, batch.rows()));
    return finish();
  }

  @Override
  public void close() {
    memory.close();
    if (spilled != null) {
      spilled.close();
    }
  }
}

package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Effort;
import winnow.base.row.WinnowException;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Builds a {@link JoinIndex} for one pass, once the pairs that it would spare outweigh its cost.
 * Without the memory, or if a value cannot be computed for every row, all pairs are tested.
 */
final class JoinIndexer implements AutoCloseable {
  /** Testing this many pairs costs about as much as indexing a right row, or as a search. */
  private static final int PAIRS_PER_ROW = 8;

  /** A table's range index, which the first pass that wants it builds for all. */
  static final class Shared {
    private final ReentrantLock building = new ReentrantLock();
    private final AtomicLong leftRows = new AtomicLong();
    private @Nullable RangeIndex ranges;
  }

  private final Plan.Join plan;
  private final JoinTable table;
  private final Compiler compiler;
  private final Scratch scratch;
  private final boolean kept;
  private @Nullable Reservation memory;
  private @Nullable JoinIndex index;
  private boolean decided;

  /** {@code kept} says whether the table lasts until the execution ends. */
  JoinIndexer(Plan.Join plan, JoinTable table, Compiler compiler, Scratch scratch, boolean kept) {
    this.kept = kept;
    this.plan = plan;
    this.table = table;
    this.compiler = compiler;
    this.scratch = scratch;
    decided =
        plan.residual().equals(Expr.Literal.TRUE)
            || table.rows().rows() <= (long) PAIRS_PER_ROW * table.keys();
  }

  /** As {@link JoinIndex#find}. */
  JoinIndex.@Nullable Cursors find(Batch left, int[] firsts) {
    try {
      if (!decided) {
        long found = Arrays.stream(firsts).filter(first -> first != JoinTable.NONE).count();
        decided = table.index().leftRows.addAndGet(found) > (long) PAIRS_PER_ROW * table.keys();
        index = decided ? build() : null;
      }
      return index == null ? null : index.find(left, firsts);
    } catch (WinnowException perhapsOfAPairThatIsNeverTested) {
      Effort.check();
      return null;
    }
  }

  private @Nullable JoinIndex build() {
    List<List<Plan.JoinKey>> arms = EitherIndex.arms(plan);
    Batch right = table.rows();
    long bytes = (long) JoinIndex.BYTES_PER_ROW * right.rows();
    if (!arms.isEmpty()) {
      memory = scratch.reserve();
      return memory.tryResize(arms.size() * (bytes + right.sizeBytes()))
          ? new EitherIndex(arms, right, compiler)
          : null;
    }
    RangeBounds bounds = new RangeBounds(plan, compiler::projection);
    RangeIndex ranges = bounds.isEmpty() ? null : ranges(bounds, bytes);
    return ranges == null ? null : ranges.searcher(bounds);
  }

  private @Nullable RangeIndex ranges(RangeBounds bounds, long bytes) {
    Shared shared = table.index();
    shared.building.lock();
    try {
      if (shared.ranges == null) {
        memory = scratch.reserve();
        shared.ranges = memory.tryResize(bytes) ? RangeIndex.of(bounds, table) : null;
        memory = kept && shared.ranges != null ? null : memory;
      }
      return shared.ranges;
    } finally {
      shared.building.unlock();
    }
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}

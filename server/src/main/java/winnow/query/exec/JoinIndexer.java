package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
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

  /** A table's index, which the first pass that wants it builds for all. */
  static final class Shared {
    private final ReentrantLock building = new ReentrantLock();
    private final AtomicLong leftRows = new AtomicLong();

    /** Makes a view of it for a pass. */
    private @Nullable Function<JoinIndexer, JoinIndex> views;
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

  /** Without keys, a table that left no room for its index would have all pairs tested. */
  static boolean isReservedWithTable(Plan.Join plan) {
    return plan.keys().isEmpty() && !plan.residual().equals(Expr.Literal.TRUE);
  }

  /** What the index of so many right rows takes; 0 if the join can have none. */
  static long bytesFor(Plan.Join plan, Compiler compiler, int rows, long rowsBytes) {
    long bytes = (long) JoinIndex.BYTES_PER_ROW * rows;
    int arms = EitherIndex.arms(plan).size();
    return arms > 0
        ? arms * (bytes + rowsBytes)
        : new RangeBounds(plan, compiler::projection).isEmpty() ? 0 : bytes;
  }

  private @Nullable JoinIndex build() {
    Shared shared = table.index();
    shared.building.lock();
    try {
      if (shared.views == null) {
        memory = scratch.reserve();
        long bytes = bytesFor(plan, compiler, table.rows().rows(), table.rows().sizeBytes());
        shared.views =
            bytes > 0 && (isReservedWithTable(plan) || memory.tryHold(bytes))
                ? buildShared()
                : null;
        memory = kept && shared.views != null ? null : memory;
      }
      return shared.views == null ? null : shared.views.apply(this);
    } finally {
      shared.building.unlock();
    }
  }

  private @Nullable Function<JoinIndexer, JoinIndex> buildShared() {
    List<List<Plan.JoinKey>> arms = EitherIndex.arms(plan);
    if (!arms.isEmpty()) {
      List<JoinTable> built = EitherIndex.build(arms, table.rows(), compiler);
      return pass -> new EitherIndex(arms, built, pass.compiler);
    }
    RangeIndex ranges = RangeIndex.of(bounds(), table);
    return ranges == null ? null : pass -> ranges.searcher(pass.bounds());
  }

  private RangeBounds bounds() {
    return new RangeBounds(plan, compiler::projection);
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}

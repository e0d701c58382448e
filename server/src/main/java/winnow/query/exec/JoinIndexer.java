package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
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

  private final Plan.Join plan;
  private final JoinTable table;
  private final Compiler compiler;
  private final Scratch scratch;
  private @Nullable Reservation memory;
  private @Nullable JoinIndex index;
  private boolean decided;
  private long leftRows;

  JoinIndexer(Plan.Join plan, JoinTable table, Compiler compiler, Scratch scratch) {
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
        leftRows += Arrays.stream(firsts).filter(first -> first != JoinTable.NONE).count();
        decided = leftRows > (long) PAIRS_PER_ROW * table.keys();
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
    List<RangeIndex.Half> halves = RangeIndex.halves(plan);
    if (arms.isEmpty() && halves.isEmpty()) {
      return null;
    }
    Batch right = table.rows();
    memory = scratch.reserve();
    if (!memory.tryResize(
        (long) JoinIndex.BYTES_PER_ROW * right.rows() * Math.max(1, arms.size())
            + arms.size() * right.sizeBytes())) {
      return null;
    }
    return arms.isEmpty()
        ? RangeIndex.of(halves, table, compiler)
        : new EitherIndex(arms, right, compiler);
  }

  @Override
  public void close() {
    if (memory != null) {
      memory.close();
    }
  }
}

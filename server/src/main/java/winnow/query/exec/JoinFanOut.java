package winnow.query.exec;

import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Effort;
import winnow.base.row.WinnowException;
import winnow.query.exec.memory.Reservation;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Tells how many right rows a join may have to try for one left row. */
public final class JoinFanOut {
  private JoinFanOut() {}

  /** Whether a left value must lie in a range of each right row, and few of those overlap. */
  public static boolean rangesKeepItWithin(
      int most, Plan.Join join, Batch right, Execution execution) {
    RangeBounds bounds = new RangeBounds(join, execution::projection);
    if (!bounds.enclosesOneValue() || !EitherIndex.arms(join).isEmpty()) {
      return false;
    }
    List<Expr> keyed =
        Stream.concat(
                join.keys().stream().map(Plan.JoinKey::right),
                Expr.refs(join.right().types()).stream())
            .toList();
    try (Reservation memory = execution.scratch().reserve()) {
      if (!memory.tryResize(2L * JoinIndex.BYTES_PER_ROW * right.rows())) {
        return false;
      }
      JoinTable table = new JoinTable(execution.projection(keyed).apply(right), join.keys());
      RangeIndex index = RangeIndex.of(bounds, table);
      return index != null && index.deepest() <= most;
    } catch (WinnowException perhapsOfARowThatIsNeverTested) {
      Effort.check();
      return false;
    }
  }
}

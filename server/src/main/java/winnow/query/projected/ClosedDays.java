package winnow.query.projected;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import winnow.base.row.Batch;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.query.coordination.QueryAttempt;
import winnow.query.exec.Typing;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.projection.KeptAggregate;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.WantedGroups;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;

/**
 * Spares a read of many slices the steps of all their keepers, each of which would ask every holder
 * of new rows. One scan shows that none of the newest rows is in a wanted group. Those groups are
 * then the same at any watermark among these rows, and each keeper answers with what it has.
 *
 * <p>A large cluster does without, since one read there serves all slices and all of their readers.
 */
final class ClosedDays {
  private static final int LEAST_SLICES = 4;

  /** A keeper that nobody waits for lacks the numbers of fewer runs. */
  private static final int SCANNED_RUNS = 2;

  /** A day that a segment has among the numbers of so many runs is likely to be growing. */
  private static final int RECENT_RUNS = 8;

  private ClosedDays() {}

  /**
   * A watermark since which the groups that pass a condition on their keys have not changed, up to
   * the query's. 0 if none is known.
   *
   * @param slices how many are to be read
   */
  static long unchangedSince(
      QueryAttempt query, KeptLayout layout, Expr onKeys, WantedGroups wanted, int slices) {
    long runRows = query.shared().keepers().runRows();
    long recent = query.watermark() - RECENT_RUNS * runRows;
    if (slices < LEAST_SLICES
        || layout.subtracts()
        || !wanted.endsAtADay()
        || recent <= 0
        || query.shared().keepers().isLargeCluster()) {
      return 0;
    }
    long since = query.watermark() - SCANNED_RUNS * runRows;
    try {
      Plan.Aggregate count = countOf(query, layout.stored().narrowed(onKeys));
      Plan.Scan scan = (Plan.Scan) count.input();
      boolean mayGrow =
          query.plan(recent, scan).parts().stream()
              .anyMatch(
                  part -> !query.state().extents().unfrozen().containsKey(part.piece().extent()));
      return mayGrow || hasRows(query, count, query.plan(since, scan)) ? 0 : since;
    } catch (WinnowException failure) {
      // Whether any other error is the query's shows when it is read in the usual way.
      if (failure.state().equals(SqlState.CANCELED)) {
        throw failure;
      }
      return 0;
    }
  }

  private static Plan.Aggregate countOf(QueryAttempt query, KeptAggregate groups) {
    Table table = Objects.requireNonNull(query.state().catalog().table(groups.table()));
    KeptAggregate rows =
        new KeptAggregate(
            groups.table(),
            groups.mode(),
            groups.terms(),
            List.of(),
            List.of(Typing.aggregate("count")));
    Plan.Aggregate whole = (Plan.Aggregate) query.execution().bind(rows.over(table));
    return whole.as(Plan.Phase.PARTIAL, whole.input());
  }

  /** Like a read of kept groups, it takes no turn. */
  private static boolean hasRows(QueryAttempt query, Plan.Aggregate count, ReadPlan rows) {
    try (ScanCoordinator read =
        query.shared().reads().open(rows, query.fragment(count, List.of()))) {
      Optional<List<Batch>> page;
      do {
        page = WinnowException.await(read.next());
      } while (page.isPresent() && page.get().stream().noneMatch(ClosedDays::countsAny));
      return page.isPresent();
    }
  }

  private static boolean countsAny(Batch counts) {
    return Arrays.stream(Vectors.longs(counts.column(0)), 0, counts.rows()).anyMatch(n -> n > 0);
  }
}

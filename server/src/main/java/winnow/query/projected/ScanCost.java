package winnow.query.projected;

import java.util.Comparator;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.coordination.QueryAttempt;
import winnow.query.coordination.RemoteRows;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Plan;
import winnow.query.read.Fragment;
import winnow.query.read.ReadPlan;
import winnow.query.read.ScanCoordinator;
import winnow.query.read.Totaling;

/** What the scan of one aggregate would cost, in rows read. */
final class ScanCost {
  /** To open a segment and take its totals costs about as much as reading so many rows. */
  private static final int ROWS_PER_TOTALS = 4096;

  /** The same for each group that they give. */
  private static final int ROWS_PER_GROUP = 4;

  private final QueryAttempt query;
  private final Plan.Aggregate aggregate;

  ScanCost(QueryAttempt query, Plan.Aggregate aggregate) {
    this.query = query;
    this.aggregate = aggregate;
  }

  private Fragment fragment() {
    return query.fragment(aggregate.as(Plan.Phase.PARTIAL, aggregate.input()), List.of());
  }

  /** Whether segments could answer it from their totals, if they have those of its column. */
  boolean mayUseTotals() {
    return Totaling.mayServe(fragment(), query.execution());
  }

  boolean isBelow(long mostRows) {
    Fragment fragment = fragment();
    ReadPlan all = query.plan(0, fragment.scan());
    if (all.rows() < mostRows) {
      return true;
    }
    List<ReadPlan.Part> segments =
        all.parts().stream()
            .filter(part -> !query.state().extents().unfrozen().containsKey(part.piece().extent()))
            .toList();
    long roomRows = mostRows - (all.rows() - all.with(segments).rows());
    if (segments.isEmpty() || roomRows / segments.size() <= ROWS_PER_TOTALS || !mayUseTotals()) {
      return false;
    }
    long shape = 31 * fragment.kind().shape() + fragment.scan().columns().hashCode();
    long ofOne =
        query.shared().keepers().segmentCost(shape, () -> tryOne(fragment, all.with(segments)));
    return ofOne < roomRows / segments.size();
  }

  /** Only a segment knows which totals it has, so one is asked. */
  private long tryOne(Fragment fragment, ReadPlan segments) {
    List<ReadPlan.Part> parts = segments.parts();
    // The last ones may reach past the watermark.
    ReadPlan.Part part =
        parts.stream()
            .limit(parts.size() / 2 + 1)
            .max(Comparator.comparingLong(one -> one.piece().rows()))
            .orElseThrow();
    long[] groups = {0};
    try (RemoteRows tried = new RemoteRows(query, fragment, segments.with(List.of(part)))) {
      Streams.drain(tried, batch -> groups[0] += batch.rows());
      ScanCoordinator.Progress progress = tried.progress();
      return progress != null && progress.scanned().extentsTotaled() > 0
          ? ROWS_PER_TOTALS + ROWS_PER_GROUP * groups[0]
          : Long.MAX_VALUE;
    } catch (WinnowException failure) {
      // Whether any other error is the query's shows when it is read.
      if (failure.state().equals(SqlState.CANCELED)) {
        throw failure;
      }
      return Long.MAX_VALUE;
    }
  }
}

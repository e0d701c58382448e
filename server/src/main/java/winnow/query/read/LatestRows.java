package winnow.query.read;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.TableOption;
import winnow.query.plan.Plan;
import winnow.rows.store.Copy;

/**
 * What a holder's scan needs to tell the latest rows from the others.
 *
 * @param sets by extent, at the scan's watermark; none unless its mode is {@link Plan.Mode#LATEST}
 */
record LatestRows(Map<Long, SupersededSet> sets, OutdatedTotals totals) {
  /** Those of a piece, or null for a scan that leaves out no winner. */
  @Nullable OutdatedRows outdated(Plan.Scan scan, Copy copy, ReadPiece piece) {
    if (!scan.mode().dropsCancels()) {
      return null;
    }
    int column = scan.table().column(TableOption.CANCEL_COLUMN);
    if (scan.mode() == Plan.Mode.UNCANCELLED) {
      return new OutdatedRows(
          copy.losers(), Cancels.among(copy.rows(), column, piece), SupersededSet.empty(0));
    }
    SupersededSet set = Objects.requireNonNull(sets.get(piece.extent()));
    return new OutdatedRows(
        copy.losers(), set.cancels().below(copy.rows(), column, piece.extent(), piece.end()), set);
  }

  OutdatedTotals.OfSegment totalsOf(long extent) {
    return totals.new OfSegment(extent);
  }

  long heapBytes() {
    return sets.values().stream().mapToLong(SupersededSet::heapBytes).sum();
  }
}

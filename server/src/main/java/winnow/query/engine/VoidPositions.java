package winnow.query.engine;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.Relations;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.View;
import winnow.cluster.ledger.catalog.PastNames;
import winnow.cluster.ledger.catalog.RowFloor;
import winnow.query.plan.Plan;
import winnow.query.read.ExpiredRows;

/**
 * The positions from which a job that follows a table cannot go on, because it would miss rows or
 * see some again: those below the floor, of an earlier table of this name, or of a cluster that a
 * restore has replaced.
 *
 * @param view the one whose replacement counts, or null for all that has happened to the table
 * @param mayBeStale false where a position is known to be of the present table and cluster
 */
record VoidPositions(Query query, Plan.Scan scan, @Nullable String view, boolean mayBeStale) {
  VoidPositions onlyExpired() {
    return new VoidPositions(query, scan, view, false);
  }

  boolean ofTable() {
    return view == null;
  }

  boolean mayExist() {
    return (mayRepeatRows() && replacedAt() > 0)
        || (ofTable() && (floor() > 0 || (mayRepeatRows() && Restoration.hasGaps(catalog()))));
  }

  /** The ranges of the positions that a replacement or a restore has left behind. */
  List<Range<Long>> stale() {
    List<Range<Long>> ranges = new ArrayList<>();
    if (mayRepeatRows() && replacedAt() > floor()) {
      ranges.add(Range.open(floor(), replacedAt()));
    }
    if (mayRepeatRows() && ofTable()) {
      Restoration.gaps(catalog()).stream()
          .filter(gap -> gap.resumed() > Math.max(floor(), gap.saved()))
          .forEach(gap -> ranges.add(Range.open(Math.max(floor(), gap.saved()), gap.resumed())));
    }
    return ranges;
  }

  private long floor() {
    return floor(query, scan);
  }

  /** 0 for a scan that can have no bound below a floor. */
  static long floor(Query query, Plan.Scan scan) {
    RowFloor floor = query.floorOf(scan);
    return scan.mode() != Plan.Mode.KEYS && readsNumbers(scan) && floor.isWholeAt(query.watermark())
        ? floor.at(query.watermark())
        : 0;
  }

  /** Null if a read may start here. From 0, or from the floor, it asks for all that is left. */
  @Nullable WinnowException refusal(long firstSeq) {
    if (ofTable() && firstSeq > 0 && firstSeq < floor()) {
      return ExpiredRows.missedByFollower(scan.table(), firstSeq, floor());
    } else if (firstSeq <= floor() || !mayRepeatRows()) {
      return null;
    } else if (firstSeq < replacedAt()) {
      return refusal(
          firstSeq,
          "but \"%s\", or a view of it, took the place of another at %d"
              .formatted(scan.table().name(), replacedAt()),
          "must start again from 0");
    }
    if (Restoration.isBeyondReach(query.shared().ledger().state(), firstSeq)) {
      return refusal(
          firstSeq, "far above all numbers of this restored cluster", "must start again from 0");
    }
    Restoration.Gap gap = ofTable() ? Restoration.gapAround(catalog(), firstSeq) : null;
    return gap == null
        ? null
        : refusal(
            firstSeq,
            "in a gap that the restore of a backup left",
            "must undo what it made of the rows from %d on, and go on from there"
                .formatted(gap.saved()));
  }

  private static WinnowException refusal(long firstSeq, String fault, String remedy) {
    return new WinnowException(
        SqlState.INVALID_PARAMETER,
        "this read starts at _seq %d, %s".formatted(firstSeq, fault),
        "A job that follows the table %s. Any other reader can SET %s = off."
            .formatted(remedy, QueryEngine.CHECK_POSITIONS));
  }

  /** It gives neither the position nor what is wrong with it. */
  WinnowException refusalOfHidden() {
    if (floor() > 0 || !mayExist()) {
      return ExpiredRows.positionIsHidden();
    }
    return new WinnowException(
        SqlState.INVALID_PARAMETER,
        "this read takes its start from rows that a view hides, and that may be from before a restore or a replacement of the table",
        "Give the position as a number. A reader that follows nothing can SET %s = off."
            .formatted(QueryEngine.CHECK_POSITIONS));
  }

  /** When the table, or the view if it reads the table, took its name or got its query. */
  private long replacedAt() {
    if (view == null) {
      return replacedAt(scan.table().id(), scan.table().name());
    }
    View found = catalog().views().get(view);
    return found != null
            && Relations.reached(catalog(), found.sources()).contains(scan.table().id())
        ? Math.max(
            catalog().objects().past().of(found.id()).firstWatermark(),
            replacedAt(found.id(), view))
        : 0;
  }

  /** At a watermark before it had its name, the read has found it by another. */
  private long replacedAt(long id, String name) {
    return PastNames.namedSince(catalog(), name) <= query.watermark()
        ? PastNames.replacedAt(catalog(), id, name)
        : 0;
  }

  /** Only winners come again in a copy, or when feeds resend what a backup lacks. */
  private boolean mayRepeatRows() {
    return mayBeStale
        && scan.mode() != Plan.Mode.EXCLUDED
        && scan.mode() != Plan.Mode.KEYS
        && readsNumbers(scan);
  }

  private static boolean readsNumbers(Plan.Scan scan) {
    return scan.columns().contains(Plan.Scan.SEQ);
  }

  private Catalog catalog() {
    return query.state().catalog();
  }
}

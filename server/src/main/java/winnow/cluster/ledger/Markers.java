package winnow.cluster.ledger;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogPast;
import winnow.cluster.ledger.catalog.NameHistory;

/** The rows by which changes of names take their numbers. They count as no winners. */
public final class Markers {
  /** Where the markers end that the watermark had not passed when the last of them was numbered. */
  private static final String LATEST = "markers/latest";

  private static final int TAKING_BACK_LEVEL = 4;

  /** With more, a page of them may be on its way to the voters' disks. */
  private static final int MOST_STAMPS_TAKEN_BACK = 1000;

  private Markers() {}

  /** A marker lies in a table that is never published, and that its commit drops last. */
  static boolean isAmong(List<CatalogCommit.Step> steps, Catalog before) {
    if (steps.isEmpty() || !(steps.getLast().command() instanceof CatalogCommand.DropTable drop)) {
      return false;
    }
    Table table = before.table(drop.table());
    return table != null
        && Catalog.isStaged(table)
        && !CatalogCommit.relations(steps.subList(0, steps.size() - 1)).contains(table.id());
  }

  static Catalog withOneMore(Catalog catalog, long watermark, long endSeq) {
    String latest =
        Stream.concat(above(catalog, watermark), Stream.of(Long.toString(endSeq)))
            .collect(joining(","));
    return catalog
        .withProperty(Restoration.UNUSED, Long.toString(Restoration.unusedNumbers(catalog) + 1))
        .withProperty(LATEST, latest);
  }

  /**
   * Whether they have taken all numbers so far, as on a standby whose views were changed, and
   * nothing that follows from those numbers has left the ledger's state.
   */
  static boolean canBeTakenBack(LedgerState state) {
    long numbered = state.order().numbered();
    return state.releases().level() >= TAKING_BACK_LEVEL
        && numbered > 0
        && numbered == Restoration.unusedNumbers(state.catalog())
        && !Restoration.hasGaps(state.catalog())
        && state.catalog().tables().isEmpty()
        && state.timeline().pages() == 0
        && state.timeline().recent().size() < MOST_STAMPS_TAKEN_BACK
        && state.storage() == null;
  }

  /** The state with its sequence at 0 again, so that a backup's rows can have their numbers. */
  static LedgerState takenBack(LedgerState state) {
    Order order = state.order();
    if (order.watermark() < order.numbered() || !state.extents().unfrozen().isEmpty()) {
      throw new WinnowException(
          SqlState.UNAVAILABLE, "a change to a view is still under way", "Try again.");
    }
    Catalog catalog =
        state.catalog().withProperty(Restoration.UNUSED, null).withProperty(LATEST, null);
    // The views' former names would hide the backup's tables at their first watermarks.
    CatalogPast past = catalog.objects().past().with(NameHistory.NONE);
    Barriers old = state.barriers();
    return state
        .with(catalog.with(catalog.objects().with(past)))
        .with(new Order(0, 0, 0, order.nextRound(), List.of(), order.doubted()))
        .with(new Barriers(old.fence(), 0, old.outvotedAt(), state.index()))
        .with(Timeline.EMPTY);
  }

  /** How many of the {@linkplain Restoration#unusedNumbers unused numbers} are not yet covered. */
  public static long uncovered(LedgerState state) {
    return above(state.catalog(), state.watermark()).count();
  }

  private static Stream<String> above(Catalog catalog, long watermark) {
    return Splitter.on(',')
        .omitEmptyStrings()
        .splitToStream(catalog.properties().getOrDefault(LATEST, ""))
        .filter(end -> Long.parseLong(end) > watermark);
  }
}

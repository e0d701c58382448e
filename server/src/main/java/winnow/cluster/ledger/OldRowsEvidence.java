package winnow.cluster.ledger;

import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.OldRows;

/** Finds and keeps the {@link OldRows} of a state. */
public final class OldRowsEvidence {
  private static final int LEVEL_OF_AWAITING = 4;

  private OldRowsEvidence() {}

  /** Whether a restore is still bringing rows, so that only its end can say which are old. */
  static boolean awaitsRestore(LedgerState state) {
    return state.releases().level() >= LEVEL_OF_AWAITING
        && Restoration.running(state.catalog()) != null
        && state.catalog().objects().past().oldRows() == null;
  }

  /** For the end of a restore. A backup that brought no record has only old rows and copies. */
  static LedgerState afterRestore(LedgerState state) {
    return awaitsRestore(state)
        ? noted(
            OldRows.allBelow(state.watermark()),
            state.with(TableSources.allInDoubt(OldCatalog.converted(state.catalog()))))
        : state;
  }

  /** The state with these as its record. */
  public static LedgerState noted(OldRows rows, LedgerState state) {
    CatalogObjects objects = state.catalog().objects();
    return state.with(state.catalog().with(objects.with(objects.past().with(rows))));
  }

  /** What the state shows while it keeps no such record, once rows are numbered this far. */
  public static OldRows inferred(LedgerState state, long numbered) {
    if (state.releases().level() < 2) {
      return OldRows.allBelow(numbered);
    }
    Catalog catalog = state.catalog();
    ChangeLog.Line finalized =
        ChangeLog.lines(catalog).reversed().stream()
            .filter(line -> line.statement().equals(OldRows.FINALIZE))
            .findFirst()
            .orElse(null);
    long restored = Restoration.savedWatermark(catalog);
    if (finalized == null && ChangeLog.isWhole(catalog)) {
      return new OldRows(restored, false, 0, numbered);
    }
    // A restore puts the backup's lines after the cluster's own.
    return new OldRows(
        numbered, restored == 0, finalized == null ? 0 : finalized.millis(), numbered);
  }
}

package winnow.cluster.ledger;

import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.CatalogObjects;
import winnow.cluster.ledger.catalog.ChangeLog;
import winnow.cluster.ledger.catalog.OldRows;

/** Finds and keeps the {@link OldRows} of a state. */
public final class OldRowsEvidence {
  private OldRowsEvidence() {}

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

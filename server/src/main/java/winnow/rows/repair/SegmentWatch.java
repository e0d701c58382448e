package winnow.rows.repair;

import java.util.function.Consumer;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;

/** Finds what has happened to the segments between two states, without walking the rest. */
final class SegmentWatch {
  private Extents seen = LedgerState.EMPTY.extents();

  /**
   * Visits those that were frozen, moved, removed or dropped since the last call, or at first all.
   */
  @SuppressWarnings("ReferenceEquality") // The ledger never changes a map in place.
  void advanceTo(LedgerState state, Consumer<Holding> action) {
    Extents before = seen;
    Extents now = state.extents();
    seen = now;
    if (now.frozen() == before.frozen()) {
      return;
    }
    for (var table : now.frozen().entrySet()) {
      long id = table.getKey();
      table
          .getValue()
          .forEachChangedSince(before.frozenOf(id), one -> action.accept(Holding.of(id, one)));
      if (!now.archiveOf(id).removed().equals(before.archiveOf(id).removed())) {
        before
            .frozenOf(id)
            .forEachChangedSince(table.getValue(), one -> action.accept(Holding.of(id, one)));
      }
    }
    for (var table : before.frozen().entrySet()) {
      if (!now.frozen().containsKey(table.getKey())) {
        table.getValue().values().forEach(one -> action.accept(Holding.of(table.getKey(), one)));
      }
    }
  }
}

package winnow.door.session.transaction;

import java.util.ArrayList;
import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.View;

/**
 * Keeps a table from taking a name while a view still reads the table that had it. Feeds go by the
 * name and views by the table, so the view would stand still without a sign.
 */
final class ViewsLeftBehind {
  /** The first level that knows {@link Premise.NoOtherReader}. */
  private static final int LEVEL = 3;

  private ViewsLeftBehind() {}

  /** Throws if the steps leave one behind. Returns what keeps another from being made meanwhile. */
  static List<Premise> refuse(LedgerState state, List<CatalogCommit.Step> steps, Catalog after) {
    Catalog before = state.catalog();
    List<Premise> premises = new ArrayList<>();
    for (long id : CatalogCommit.relations(steps)) {
      Table taker = after.table(id);
      if (taker == null || taker.name().equals(Relations.name(before, id))) {
        continue;
      }
      for (View view : after.views().all()) {
        view.reads()
            .forEach(
                (written, source) -> {
                  Table old = after.table(source.id());
                  // A view that was written for the table's present name is where it is meant to
                  // be.
                  if (old != null
                      && old.id() != id
                      && !written.equals(old.name())
                      && hasHad(before, old.id(), taker.name())) {
                    throw refusal(view, old, taker.name());
                  }
                });
      }
      Table replaced = before.tables().get(taker.name());
      if (replaced != null
          && after.table(replaced.id()) != null
          && state.releases().level() >= LEVEL) {
        premises.add(Premise.readers(before, replaced));
      }
    }
    return premises;
  }

  private static boolean hasHad(Catalog catalog, long table, String name) {
    return name.equals(Relations.name(catalog, table))
        || catalog.objects().past().names().hasMeant(name, table);
  }

  private static WinnowException refusal(View view, Table old, String name) {
    return new WinnowException(
        SqlState.WRONG_STATE,
        "another table cannot take the name \"%s\": view \"%s\" would stay behind on \"%s\""
            .formatted(name, view.name(), old.name()),
        "After the renames and before COMMIT, use CREATE OR REPLACE VIEW, or drop the view and create it again."
            + " To leave it on the old table, SET winnow.check_copies = off.");
  }
}

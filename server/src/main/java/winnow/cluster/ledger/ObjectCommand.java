package winnow.cluster.ledger;

import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.Revision;

/** A change to the catalog alone. It refers to tables and objects by their ids. */
public sealed interface ObjectCommand extends CatalogCommand
    permits RelationCommand, RoleCommand, SubscriptionCommand {
  /** The revision is for whatever it makes or changes. */
  Catalog change(Catalog catalog, Revision revision);

  @Override
  default LedgerState apply(LedgerState state) {
    // While a commit with rows is applied, only the barrier knows where they end.
    long since = Math.max(state.order().numbered(), state.barriers().shownAt());
    return state.with(
        change(OldCatalog.converted(state.catalog()), new Revision(state.index(), since)));
  }
}

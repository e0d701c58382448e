package winnow.door.session;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.LedgerState;

/** What one defining statement works with: a linearizable state, and its transaction's changes. */
record CatalogEdit(Session session, Changes changes, LedgerState state) {
  static CatalogEdit of(Session session) {
    return new CatalogEdit(
        session, session.transaction().changes(), session.transaction().catchUp());
  }

  Catalog catalog() {
    return changes.over(state).catalog();
  }

  /**
   * Tries the command first, so that a mistake is not taken for a conflict with another connection.
   */
  void add(CatalogCommand command, String name, @Nullable SqlState tolerated) {
    command.apply(changes.over(state));
    changes.add(command, name, tolerated);
  }

  /** Reports something missing or present: a notice under IF [NOT] EXISTS, else an error. */
  void skipOrFail(boolean skip, SqlState code, String message) {
    if (!skip) {
      throw new WinnowException(code, message);
    }
    session.notify(Notice.note(message + ", skipping"));
  }
}

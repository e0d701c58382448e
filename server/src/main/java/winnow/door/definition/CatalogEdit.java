package winnow.door.definition;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.View;
import winnow.door.session.Session;
import winnow.door.session.Sessions;
import winnow.door.session.setting.Notice;
import winnow.door.session.transaction.Changes;
import winnow.door.session.transaction.Transaction;

/**
 * What one defining statement works with: a linearizable state, and its transaction's changes.
 *
 * @param premises what the statement has read, as it is in {@code state}. What the transaction's
 *     changes make of that follows from the premises of their own statements.
 */
record CatalogEdit(Session session, Changes changes, LedgerState state, Set<Premise> premises) {
  static CatalogEdit of(Session session) {
    Transaction transaction = session.transaction();
    return new CatalogEdit(
        session, transaction.changes(), transaction.catchUp(), new LinkedHashSet<>());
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

  /** For a command that its premises vouch for. */
  void add(CatalogCommand command) {
    changes.add(command, "", null);
  }

  /** Relies on what a name stands for, and for a view on all that it shows. */
  void relyOnRelation(String name) {
    Catalog catalog = state.catalog();
    premises.add(Premise.relation(catalog, name, false));
    View view = catalog.views().get(name);
    for (long id : Relations.reached(catalog, view == null ? List.of() : view.sources())) {
      String source = Objects.requireNonNull(Relations.name(catalog, id));
      premises.add(Premise.relation(catalog, source, false));
    }
  }

  /** Relies on what a name stands for, unless another connection drops that first. */
  void relyOnRelationOrItsDrop(String name) {
    premises.add(Premise.relation(state.catalog(), name, true));
  }

  /** See {@link Premise#object}. */
  void relyOn(Premise.Kind kind, String name, boolean orDropped) {
    premises.add(Premise.object(state.catalog(), kind, name, orDropped));
  }

  /** A number that no other statement gets: the index of an entry that is made for the purpose. */
  static long uniqueNumber(Sessions node) {
    return WinnowException.await(node.ledger().propose(new CatalogCommand.Require(List.of())));
  }

  /** Reports something missing or present: a notice under IF [NOT] EXISTS, else an error. */
  void skipOrFail(boolean skip, SqlState code, String message) {
    if (!skip) {
      throw new WinnowException(code, message);
    }
    session.notify(Notice.note(message + ", skipping"));
  }
}

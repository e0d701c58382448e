package winnow.door.session;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommand.SetProperty;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Premise;
import winnow.cluster.ledger.View;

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

  /** Sets a property, and never over a different value that another connection sets meanwhile. */
  void set(String subject, SetProperty property) {
    relyOnProperty(subject, property.name(), property.value());
    changes.add(property, property.name(), null);
  }

  /** Relies on what a name stands for, and for a view on all that it shows. */
  void relyOnRelation(String name) {
    relyOnRelation(name, new HashSet<>());
  }

  private void relyOnRelation(String name, Set<String> seen) {
    if (seen.add(name)) {
      premises.add(Premise.relation(state.catalog(), name, false));
      View view = View.find(state.catalog(), name);
      if (view != null) {
        view.sources().forEach(source -> relyOnRelation(source, seen));
      }
    }
  }

  /** Relies on what a name stands for, unless another connection drops that first. */
  void relyOnRelationOrItsDrop(String name) {
    premises.add(Premise.relation(state.catalog(), name, true));
  }

  void relyOnProperty(String subject, String name) {
    premises.add(Premise.property(subject, name, state.catalog().properties().get(name)));
  }

  /** Relies on a property's staying as it is, or getting this value. */
  void relyOnProperty(String subject, String name, @Nullable String other) {
    premises.add(Premise.property(subject, name, state.catalog().properties().get(name), other));
  }

  void relyOnProperties(String subject, String prefix) {
    premises.add(Premise.properties(subject, state.catalog(), prefix));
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

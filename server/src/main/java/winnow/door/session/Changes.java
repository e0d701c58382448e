package winnow.door.session;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Catalog;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.CatalogCommand.AddColumn;
import winnow.cluster.ledger.CatalogCommand.CreateTable;
import winnow.cluster.ledger.CatalogCommand.DropTable;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;

/**
 * A transaction's changes to tables and roles. They reach the ledger only when it commits, so that
 * ROLLBACK undoes a DROP TABLE. Until then the transaction sees them laid over the real catalog.
 */
final class Changes {
  /** Far above any ledger index, for the ids and versions that exist only in a transaction. */
  private static final AtomicLong PROVISIONAL = new AtomicLong(Long.MAX_VALUE / 2);

  private static final int MAX_CHANGES = 10_000;
  private static final Set<SqlState> UNANSWERED = Set.of(SqlState.UNAVAILABLE, SqlState.CANCELED);

  private final List<Change> changes = new ArrayList<>();
  private final Map<Long, Long> realIds = new HashMap<>();
  private boolean mayHaveTakenEffect;

  /**
   * One command.
   *
   * @param name of the table or property
   * @param tolerated the error that IF EXISTS or IF NOT EXISTS lets pass
   */
  private record Change(
      CatalogCommand command, String name, long provisionalId, @Nullable SqlState tolerated) {}

  int size() {
    return changes.size();
  }

  void add(CatalogCommand command, String name, @Nullable SqlState tolerated) {
    if (changes.size() == MAX_CHANGES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED, "a transaction may make at most " + MAX_CHANGES + " changes");
    }
    changes.add(new Change(command, name, PROVISIONAL.incrementAndGet(), tolerated));
  }

  void dropSince(int size) {
    changes.subList(size, changes.size()).clear();
  }

  LedgerState over(LedgerState real) {
    if (changes.isEmpty()) {
      return real;
    }
    Catalog catalog = real.catalog();
    for (Change change : changes) {
      try {
        catalog = change.command().apply(real.with(catalog).at(change.provisionalId())).catalog();
      } catch (WinnowException conflict) {
        throw new WinnowException(
            new SqlState("40001"),
            "another connection changed the same table: " + conflict.getMessage());
      }
    }
    return real.with(
        new Catalog(PROVISIONAL.incrementAndGet(), catalog.tables(), catalog.properties()));
  }

  /** Commits all but the drops that can wait, so that a failed copy leaves its source in place. */
  void commitBeforeRows(Ledger ledger) {
    for (int i = 0; i < changes.size(); i++) {
      if (!canWait(i)) {
        commit(ledger, changes.get(i));
      }
    }
  }

  void commitAfterRows(Ledger ledger) {
    for (int i = 0; i < changes.size(); i++) {
      if (canWait(i)) {
        commit(ledger, changes.get(i));
      }
    }
  }

  /** Whether a change was committed, or was proposed and never answered. */
  boolean mayHaveTakenEffect() {
    return mayHaveTakenEffect;
  }

  boolean drops(long table) {
    for (Change change : changes) {
      if (change.command() instanceof DropTable drop && drop.table() == table) {
        return true;
      }
    }
    return false;
  }

  /** The id that a table has in the ledger, once its creation is committed. */
  long realId(long table) {
    return realIds.getOrDefault(table, table);
  }

  private boolean canWait(int index) {
    Change drop = changes.get(index);
    return drop.command() instanceof DropTable
        && changes.subList(index, changes.size()).stream()
            .noneMatch(
                later ->
                    later.command() instanceof CreateTable && later.name().equals(drop.name()));
  }

  private void commit(Ledger ledger, Change change) {
    CatalogCommand command =
        switch (change.command()) {
          case DropTable drop -> new DropTable(realId(drop.table()));
          case AddColumn add -> new AddColumn(realId(add.table()), add.field());
          default -> change.command();
        };
    try {
      realIds.put(change.provisionalId(), WinnowException.await(ledger.propose(command)));
      mayHaveTakenEffect = true;
    } catch (WinnowException rejected) {
      mayHaveTakenEffect |= UNANSWERED.contains(rejected.state());
      if (!rejected.state().equals(change.tolerated())) {
        throw rejected;
      }
      Table existing = ledger.state().catalog().tables().get(change.name());
      if (existing != null && isSameAsDefined(existing, command)) {
        realIds.put(change.provisionalId(), existing.id());
      } else if (!(command instanceof DropTable)) {
        throw rejected;
      }
    }
  }

  /** Rows already checked against a definition fit only a table that another made just the same. */
  private static boolean isSameAsDefined(Table existing, CatalogCommand command) {
    return switch (command) {
      case CreateTable create ->
          existing.fields().equals(create.fields()) && existing.key().equals(create.key());
      case AddColumn add -> existing.fields().contains(add.field());
      default -> false;
    };
  }
}

package winnow.cluster.ledger;

import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.ledger.catalog.LoadSpans;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.Relations;
import winnow.cluster.ledger.catalog.TableLifetime;

/** What has to wait for the last piece of a {@link Remainder} in {@link Order#backlog}. */
public final class Backlog {
  /** The change can succeed once a large transaction is numbered to its end. */
  public static final SqlState BUSY = new SqlState("55006");

  private static final int LEVEL_OF_SPANS = 2;

  private Backlog() {}

  /** The ids of the transactions that readers of these tables see in part, oldest first. */
  public static List<Long> showing(LedgerState state, LongPredicate tables) {
    Predicate<Long> seen = id -> tables.test(id) && Relations.name(state.catalog(), id) != null;
    return state.order().backlog().entrySet().stream()
        .filter(one -> one.getValue().tables().stream().anyMatch(seen))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Notes in its tables' {@link LoadSpans} that a transaction's first row has this number. */
  static LedgerState begun(LedgerState state, Remainder transaction, long seq) {
    return withSpans(
        state, transaction.tables(), old -> old.loads().begunAt(seq, old.floor().seq()));
  }

  /** The same for one that has left the backlog, and whose rows end here. */
  static LedgerState ended(LedgerState state, Remainder transaction, long seq) {
    List<Long> idle = transaction.tables().stream().filter(id -> !hasRowsOf(state, id)).toList();
    return withSpans(state, idle, old -> old.loads().endedAt(seq));
  }

  private static LedgerState withSpans(
      LedgerState state, List<Long> tables, Function<TableLifetime, LoadSpans> change) {
    if (state.releases().level() < LEVEL_OF_SPANS) {
      return state;
    }
    Catalog catalog = OldCatalog.converted(state.catalog());
    for (long id : tables) {
      if (Relations.name(catalog, id) != null) {
        TableLifetime old = catalog.objects().lifetimeOf(id);
        catalog = catalog.with(catalog.objects().with(id, old.with(change.apply(old))));
      }
    }
    return state.with(catalog);
  }

  /**
   * Rejects a catalog that drops, renames or closes a table whose committed rows have yet to
   * arrive.
   */
  static void requireTablesKept(LedgerState state, Catalog next) {
    for (Remainder remainder : state.order().backlog().values()) {
      for (long id : remainder.tables()) {
        Table old = state.catalog().table(id);
        Table now = next.table(id);
        if (old != null
            && (now == null
                || !now.name().equals(old.name())
                || next.closedOf(id).bound() != state.catalog().closedOf(id).bound())) {
          throw new WinnowException(
              BUSY, "a large transaction's rows are still arriving in \"" + old.name() + '"');
        }
      }
    }
  }

  public static boolean hasRowsOf(LedgerState state, long table) {
    return state.order().backlog().values().stream().anyMatch(one -> one.tables().contains(table));
  }

  /** Whether rows that were committed under this advisory lock have yet to arrive. */
  static boolean keepsLock(LedgerState state, String key) {
    return state.order().backlog().values().stream().anyMatch(one -> one.locks().contains(key));
  }
}

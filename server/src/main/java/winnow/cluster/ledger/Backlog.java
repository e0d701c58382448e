package winnow.cluster.ledger;

import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;

/** What has to wait for the last piece of a {@link Remainder} in {@link Order#backlog}. */
public final class Backlog {
  /** The change can succeed once a large transaction is numbered to its end. */
  public static final SqlState BUSY = new SqlState("55006");

  private Backlog() {}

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

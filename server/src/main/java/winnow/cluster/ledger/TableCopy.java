package winnow.cluster.ledger;

import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Conflicts;
import winnow.cluster.ledger.catalog.TableLifetime;

/**
 * A table from which a transaction has stored rows, and which it renames or drops. Rows and columns
 * that have come since it read are not in the copy, and would go out of sight with the table.
 *
 * @param name the one that feeds know it by
 * @param watermark the lowest at which the transaction has read it
 */
public record TableCopy(long table, String name, long watermark) {
  /**
   * Throws if any row of the table has been numbered from the watermark on, covered or not, or if a
   * column has been added or renamed. Nor can a copy have the keys of expired rows.
   */
  void requireWhole(LedgerState state) {
    if (hasEndedRows(state)) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "table \"%s\" cannot give way to a copy, which would lack its expired keys and closed period"
              .formatted(name),
          "Late resends would win in the copy. If none can come, SET winnow.check_copies = off.");
    }
    if (hasLaterRows(state)) {
      throw new WinnowException(
          Conflicts.CONFLICT,
          "table \"%s\" cannot be renamed or dropped: rows have arrived since this transaction copied from it"
              .formatted(name),
          "Stop the feeds first, and then run the transaction again.");
    }
    if (hasLaterColumns(state)) {
      throw Conflicts.conflict(
          "the columns of table \"%s\" have changed since this transaction copied from it"
              .formatted(name));
    }
  }

  /** In words, what {@link #requireWhole} would miss in the copy; null if nothing. */
  public @Nullable String lack(LedgerState state) {
    if (hasEndedRows(state)) {
      return "its expired keys and closed period, so that late resends would win";
    } else if (hasLaterRows(state)) {
      return "the rows that have arrived since watermark " + watermark;
    }
    return hasLaterColumns(state)
        ? "the changes to its columns since watermark " + watermark
        : null;
  }

  public boolean hasLaterRows(LedgerState state) {
    return state.extents().hasRowsFrom(table, watermark);
  }

  private boolean hasEndedRows(LedgerState state) {
    TableLifetime lifetime = state.catalog().objects().lifetimeOf(table);
    return lifetime.floor().seq() > 0 || !lifetime.closed().closings().isEmpty();
  }

  private boolean hasLaterColumns(LedgerState state) {
    return state.catalog().objects().past().of(table).columns().hasGivenAnyAfter(watermark);
  }
}

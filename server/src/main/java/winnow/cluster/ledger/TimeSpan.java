package winnow.cluster.ledger;

import com.google.common.collect.Iterables;
import winnow.base.row.Kind;
import winnow.base.row.Table;

/**
 * The least and the greatest value that some winners have in their table's first date or timestamp
 * column. Losers are left out, since resends come from all of history. Where every value is NULL
 * the least is the greater.
 */
public record TimeSpan(int column, long least, long greatest) {
  /** Of rows with no such column, or that were frozen by 0.3.0 or before. */
  public static final TimeSpan UNKNOWN = new TimeSpan(-1, 0, 0);

  /** The position of the column, or -1. */
  public static int columnOf(Table table) {
    return Iterables.indexOf(
        table.types(),
        type ->
            type.kind() == Kind.DATE
                || type.kind() == Kind.TIMESTAMP
                || type.kind() == Kind.TIMESTAMPTZ);
  }

  TimeSpan plus(TimeSpan other) {
    return column != other.column || column < 0
        ? UNKNOWN
        : new TimeSpan(column, Math.min(least, other.least), Math.max(greatest, other.greatest));
  }
}

package winnow.tools.cli;

import static java.util.stream.Collectors.joining;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import winnow.base.row.SqlState;
import winnow.base.row.TableOption;
import winnow.base.value.Identifiers;

/**
 * Works out the latest rows of a slice from its keys, expired ones included, and compares their
 * numbers with those that a read shows. The key index has no part in the first.
 */
final class LatestAudit {
  /** The last sum tells apart sets of rows that have the same count and the same sum. */
  private static final String DIGEST =
      "SELECT count(*), sum(_seq), sum((_seq % 1000003) * (_seq % 999983)) FROM ";

  private record Digest(long rows, String sums) {}

  private LatestAudit() {}

  /** What is wrong, if the table has versions. The connection is at the audit's watermark. */
  static List<String> faults(Statement statement, VerifySlice slice, ListedTable listed, long floor)
      throws SQLException {
    try {
      return faults(statement, slice, listed, floor, "latest." + Identifiers.quote(slice.table()));
    } catch (SQLException failure) {
      // Its backup lacked keys. No reader gets those rows either, so there is nothing to compare.
      if (SqlState.WRONG_STATE.code().equals(failure.getSQLState())
          && listed.number(statement.getConnection(), "forgotten_rows") > 0) {
        return List.of();
      }
      throw failure;
    }
  }

  /** The same, for a relation that claims to have the latest rows. */
  static List<String> faults(
      Statement statement, VerifySlice slice, ListedTable listed, long floor, String latest)
      throws SQLException {
    Map<String, String> options = listed.options(statement.getConnection());
    if (!options.containsKey(TableOption.VERSION_COLUMN.sqlName())) {
      return List.of();
    }
    String table = Identifiers.quote(slice.table());
    List<String> base = slice.key().subList(0, slice.key().size() - 1);
    String share = new VerifySlice(slice.table(), base, slice.from(), slice.to()).filter();
    String highest =
        "(SELECT _seq, row_number() OVER (PARTITION BY %s ORDER BY %s DESC, _seq) AS place FROM keys.%s%s) h WHERE place = 1 AND _seq >= %d"
            .formatted(
                base.stream().map(Identifiers::quote).collect(joining(", ")),
                Identifiers.quote(slice.key().getLast()),
                table,
                share,
                floor);
    String cancel = options.get(TableOption.CANCEL_COLUMN.sqlName());
    if (cancel != null) {
      highest +=
          " AND NOT EXISTS (SELECT FROM raw.%s c WHERE c.%s AND c._seq >= %d AND c._seq = h._seq)"
              .formatted(table, Identifiers.quote(cancel), floor);
    }
    Digest expected = digest(statement, highest);
    Digest shown =
        digest(
            statement,
            latest + share + (share.isEmpty() ? " WHERE" : " AND") + " _seq >= " + floor);
    return shown.equals(expected)
        ? List.of()
        : List.of(
            "%s shows %,d rows, which are not the %,d that the versions give"
                .formatted(latest, shown.rows, expected.rows));
  }

  private static Digest digest(Statement statement, String rows) throws SQLException {
    try (ResultSet row = statement.executeQuery(DIGEST + rows)) {
      row.next();
      return new Digest(row.getLong(1), row.getString(2) + " " + row.getString(3));
    }
  }
}

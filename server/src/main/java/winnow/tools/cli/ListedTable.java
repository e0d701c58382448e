package winnow.tools.cli;

import com.google.common.collect.ImmutableMap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import winnow.base.row.SqlState;
import winnow.tools.client.Client;

/** What the {@code sys} tables say of one table today, under whatever name it has got. */
record ListedTable(long id) {
  /** All tables, by the names that they have now. */
  static Map<String, ListedTable> all(Connection open) throws SQLException {
    return ImmutableMap.copyOf(
        today(
            open,
            "SELECT DISTINCT table_name, table_id FROM sys.columns WHERE key_position > 0",
            row -> Map.entry(row.getString(1), new ListedTable(row.getLong(2)))));
  }

  /** A column of {@code sys.tables}. It fails once the table is dropped. */
  long number(Connection open, String column) throws SQLException {
    String query = "SELECT " + column + " FROM sys.tables WHERE name" + isOwn();
    return today(open, query, row -> row.getLong(1)).stream()
        .findFirst()
        .orElseThrow(
            () ->
                new SQLException(
                    "a table was dropped during the audit", SqlState.UNDEFINED_TABLE.code()));
  }

  Map<String, String> options(Connection open) throws SQLException {
    return ImmutableMap.copyOf(
        today(
            open,
            "SELECT name, value FROM sys.table_options WHERE table_name" + isOwn(),
            row -> Map.entry(row.getString(1), row.getString(2))));
  }

  private String isOwn() {
    return " IN (SELECT table_name FROM sys.columns WHERE table_id = " + id + ")";
  }

  /** The listings show the node's own state, which a linearizable read brings up to date. */
  private static <T> List<T> today(Connection open, String query, Client.RowReader<T> reader)
      throws SQLException {
    Client.execute(open, "SELECT watermark()");
    return Client.query(open, query, reader);
  }
}

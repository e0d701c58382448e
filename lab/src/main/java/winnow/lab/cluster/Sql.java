package winnow.lab.cluster;

import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;

/** Short forms of JDBC calls. A row is its values as text, joined by '|', as psql -At has it. */
public final class Sql {
  private Sql() {}

  public static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  public static List<String> rows(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      return rows(result);
    }
  }

  /** NULL reads as the empty string. */
  public static List<String> rows(ResultSet result) throws SQLException {
    int columns = result.getMetaData().getColumnCount();
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringBuilder row = new StringBuilder();
      for (int column = 1; column <= columns; column++) {
        String value = result.getString(column);
        row.append(column == 1 ? "" : "|").append(value == null ? "" : value);
      }
      rows.add(row.toString());
    }
    return rows;
  }

  /** The first value of a query's first row. */
  public static long number(Connection connection, String sql) throws SQLException {
    return Long.parseLong(rows(connection, sql).getFirst().split("\\|")[0]);
  }

  /** Reads the present as of its time, which adds a stamp to the cluster's record of times. */
  public static void addStamp(Connection connection) throws SQLException {
    execute(connection, "SET winnow.as_of = '" + Instant.now().plusMillis(2) + "'");
    execute(connection, "SELECT watermark()");
    execute(connection, "RESET winnow.as_of");
  }

  /** Sends CSV lines with one COPY. */
  public static void copy(Connection connection, String table, String csv) throws SQLException {
    try {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table + " FROM STDIN (FORMAT csv)", new StringReader(csv));
    } catch (IOException failure) {
      throw new SQLException(failure.getMessage(), "08006", failure);
    }
  }
}

package winnow.lab.oracle;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * What a server said to a query.
 *
 * @param state the SQLSTATE; empty for success
 * @param columns each one's name and type
 * @param rows as text, which shows each numeric's scale
 */
record Answer(String state, String message, List<String> columns, List<String> rows) {
  static Answer of(Connection server, String sql) throws SQLException {
    return of(server, sql, 0);
  }

  /** A limit of 0 is none. */
  static Answer of(Connection server, String sql, int limitSeconds) throws SQLException {
    try (Statement statement = server.createStatement()) {
      statement.setQueryTimeout(limitSeconds);
      statement.setEscapeProcessing(false);
      try (ResultSet result = statement.executeQuery(sql)) {
        return of(result);
      }
    } catch (SQLException refused) {
      if (server.isClosed()) {
        throw new SQLException("the connection was lost by " + sql, refused);
      }
      return new Answer(
          String.valueOf(refused.getSQLState()),
          String.valueOf(refused.getMessage()),
          List.of(),
          List.of());
    }
  }

  static Answer of(ResultSet result) throws SQLException {
    int width = result.getMetaData().getColumnCount();
    List<String> columns = new ArrayList<>();
    for (int i = 1; i <= width; i++) {
      columns.add(
          result.getMetaData().getColumnLabel(i) + " " + result.getMetaData().getColumnTypeName(i));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      StringBuilder row = new StringBuilder();
      for (int i = 1; i <= width; i++) {
        String value = result.getString(i);
        row.append(value == null ? "NULL" : "'" + value + "'").append(i < width ? ", " : "");
      }
      rows.add(row.toString());
    }
    return new Answer("", "", columns, rows);
  }

  boolean failed() {
    return !state.isEmpty();
  }

  /** Whether some value, and not the query's text, made it fail. */
  boolean failedOnData() {
    return state.startsWith("22") || state.startsWith("21");
  }

  /** How this differs from the expected answer; empty if it does not. */
  String differenceFrom(Answer expected, boolean ordered) {
    if (failed() || expected.failed()) {
      return state.equals(expected.state)
          ? ""
          : "expected " + expected.outcome() + ", got " + outcome();
    }
    if (!columns.equals(expected.columns)) {
      return "expected columns " + expected.columns + ", got " + columns;
    }
    List<String> wanted = ordered ? expected.rows : expected.rows.stream().sorted().toList();
    List<String> found = ordered ? rows : rows.stream().sorted().toList();
    for (int i = 0; i < Math.max(wanted.size(), found.size()); i++) {
      String first = i < wanted.size() ? wanted.get(i) : "no row";
      String second = i < found.size() ? found.get(i) : "no row";
      if (!first.equals(second)) {
        return "expected %d rows with (%s), got %d with (%s)"
            .formatted(wanted.size(), first, found.size(), second);
      }
    }
    return "";
  }

  private String outcome() {
    return failed() ? state + " " + message.lines().findFirst().orElse("") : rows.size() + " rows";
  }
}

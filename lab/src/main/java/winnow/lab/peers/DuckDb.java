package winnow.lab.peers;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import winnow.lab.cluster.Sql;

/**
 * DuckDB in this process, so it pays for no network. Its duplicate-free form is a primary key with
 * INSERT OR IGNORE, which costs a query nothing and gives it an index.
 */
final class DuckDb implements Database {
  /** Its driver ends such a time with ".0". */
  private static final Pattern WHOLE_SECOND = Pattern.compile("(:\\d\\d)\\.0\\b");

  private final Connection connection;

  DuckDb(Path dir) throws SQLException {
    connection = DriverManager.getConnection("jdbc:duckdb:" + dir.resolve("duck.db"));
    query("SET autoinstall_known_extensions = false");
    // Else it may take a filtered ASOF JOIN for a tiny one, and compare all pairs.
    query("SET asof_loop_join_threshold = 0");
    query("SET threads = " + Runtime.getRuntime().availableProcessors());
  }

  @Override
  public void load(List<Table> tables) throws SQLException {
    query("CREATE SCHEMA plain");
    for (Table table : tables) {
      String files =
          table.files().stream().map(file -> "'" + file + "'").collect(Collectors.joining(","));
      Sql.execute(
          connection,
          """
          CREATE TABLE plain.%1$s (%2$s);
          INSERT INTO plain.%1$s FROM read_csv([%3$s], header = false, all_varchar = true, delim = ',', quote = '"');
          %4$s;
          INSERT OR IGNORE INTO %1$s FROM plain.%1$s ORDER BY %5$s
          """
              .formatted(table.name(), table.columns(), files, table.create(), table.key()));
    }
    Sql.execute(connection, "ANALYZE; CHECKPOINT");
  }

  @Override
  public List<Form> forms() {
    return List.of(
        new Form("Duck key", "SET schema = 'main'", true),
        new Form("Duck plain", "SET schema = 'plain'", false));
  }

  @Override
  public List<String> query(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(TIMEOUT_SECONDS);
      List<String> rows = statement.execute(sql) ? Sql.rows(statement.getResultSet()) : List.of();
      return Lists.transform(rows, row -> WHOLE_SECOND.matcher(row).replaceAll("$1"));
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}

package winnow.lab.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletionException;

/** ReplacingMergeTree tables, each merged into one part, which is the best case for FINAL. */
final class ClickHouseTables implements Database {
  private final ClickHouse server;

  ClickHouseTables(Path dir) throws IOException {
    server = new ClickHouse(dir);
  }

  @Override
  public void load(List<Table> tables) throws SQLException {
    for (Table table : tables) {
      String columns = table.columns();
      for (String column : table.fewValues()) {
        columns = columns.replace(column + " text", column + " LowCardinality(String)");
      }
      query(
          "CREATE TABLE %s (%s) ENGINE = ReplacingMergeTree ORDER BY (%s)"
              .formatted(table.name(), columns, table.key()));
      query(
          "INSERT INTO %1$s SELECT * FROM file('%2$s/%1$s-*.csv', CSV, '%3$s')"
              .formatted(table.name(), table.files().getFirst().getParent(), columns));
      query("OPTIMIZE TABLE " + table.name() + " FINAL");
    }
    query(
        "SET join_use_nulls = 1, aggregate_functions_null_for_empty = 0, max_threads = %d, max_execution_time = %d"
            .formatted(Runtime.getRuntime().availableProcessors(), TIMEOUT_SECONDS));
  }

  @Override
  public List<Form> forms() {
    return List.of(
        new Form("CH FINAL", "SET final = 1", true), new Form("CH plain", "SET final = 0", false));
  }

  @Override
  public List<String> query(String sql) throws SQLException {
    try {
      return server.query(sql);
    } catch (CompletionException refused) {
      throw new SQLException(refused);
    }
  }

  @Override
  public void close() {
    server.close();
  }
}

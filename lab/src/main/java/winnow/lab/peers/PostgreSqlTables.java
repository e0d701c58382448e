package winnow.lab.peers;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import winnow.lab.oracle.Postgres;

/** PostgreSQL's tables with their primary keys, and each index that the queries could want. */
final class PostgreSqlTables implements Database {
  private final Postgres server =
      Postgres.start((PostgreSql.SETTINGS + " jit=off fsync=off").split(" "));
  private final Sessions sessions = new Sessions(server.endpoints());

  PostgreSqlTables() throws IOException {}

  @Override
  public void load(List<Table> tables) throws SQLException {
    for (Table table : tables) {
      query("CREATE TABLE %s (%s)".formatted(table.name(), table.columns()));
      for (Path file : table.files()) {
        sessions.get(0).once(connection -> Sessions.copy(connection, table.name(), file));
      }
      query("ALTER TABLE %s ADD PRIMARY KEY (%s)".formatted(table.name(), table.key()));
      for (String columns : table.indexed()) {
        query("CREATE INDEX ON %s (%s)".formatted(table.name(), columns));
      }
    }
    query("VACUUM ANALYZE");
  }

  @Override
  public List<Form> forms() {
    return List.of(
        new Form("PostgreSQL", "SET statement_timeout = '" + TIMEOUT_SECONDS + "s'", true));
  }

  @Override
  public List<String> query(String sql) throws SQLException {
    return sessions.queryOnce(sql);
  }

  @Override
  public void close() {
    sessions.close();
    server.close();
  }
}

package winnow.released;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import winnow.lab.cluster.Sql;

/** Runs statements in which {@code @} stands for the prefix of a kept set's names. */
record PrefixedSql(Connection connection, String prefix) {
  /** Of what is in the ledger's last snapshot, and of what is in the entries after it. */
  static final List<String> PREFIXES = List.of("snap", "log");

  void runs(String statement) throws SQLException {
    Sql.execute(connection, statement.replace("@", prefix));
  }

  void gives(String query, String... rows) throws SQLException {
    assertThat(Sql.rows(connection, query.replace("@", prefix)))
        .as("%s, of %s", query, prefix)
        .map(row -> row.replace(prefix, "@"))
        .containsExactlyInAnyOrder(rows);
  }

  void refuses(String statement, String state) {
    assertThatThrownBy(() -> runs(statement), statement)
        .isInstanceOfSatisfying(
            SQLException.class, error -> assertThat(error.getSQLState()).isEqualTo(state));
  }
}

package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Joins that repeat long texts for many short rows, on nodes that cannot hold all the copies. */
class WideJoinsTest {
  private static final int USES = 4000;
  private static final int HEADER_BYTES = 16_000;

  private static ProcessCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void load(@TempDir Path folder) throws IOException, SQLException {
    cluster = new ProcessCluster(folder, 3, ProcessCluster.freePort(3), Map.of());
    sql = cluster.up("512m", List.of()).connect(0);
    create("files", "header text", "repeat(md5(g::text), %d)".formatted(HEADER_BYTES / 32), 100);
    create("uses", "file int", "g % 100", USES);
    create("customers", "profile text", "repeat(md5(g::text), 31)", 10_000);
    create("trades", "customer int", "g % 10000", 1_000_000);
  }

  private static void create(String table, String column, String value, int rows)
      throws SQLException {
    Sql.execute(sql, "CREATE TABLE %s (id int PRIMARY KEY, %s)".formatted(table, column));
    Sql.execute(
        sql,
        "INSERT INTO %s SELECT g, %s FROM generate_series(0, %d) g"
            .formatted(table, value, rows - 1));
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT u.id, header FROM uses u JOIN files f ON u.file >= 0 WHERE f.id = 3",
        "SELECT id, (SELECT header FROM files WHERE id = 3) FROM uses",
        "SELECT u.id, header FROM uses u JOIN files f ON f.id = u.file",
        "SELECT u.id, max(header) FROM uses u JOIN files f ON f.id = u.file GROUP BY 1",
        """
        SELECT g, header FROM generate_series(0, 99) n LEFT JOIN files f ON f.id = n
        LEFT JOIN generate_series(0, 3999) g ON g % 100 = n"""
      })
  void aLongTextStandsBesideEachOfManyRows(String query) throws SQLException {
    assertThat(idsBesideTextOf(HEADER_BYTES, query)).isEqualTo(USES);
  }

  @Test
  void groupsMayCarryAllTheTextOfALargeDimension() throws SQLException {
    String query =
        """
        SELECT c.id, profile FROM trades t JOIN customers c ON c.id = t.customer
        GROUP BY c.id HAVING count(*) = 100""";
    assertThat(idsBesideTextOf(992, query)).isEqualTo(10_000);
  }

  /** How many rows there are. Each must have an id of its own, and a text of this length. */
  private static int idsBesideTextOf(int length, String query) throws SQLException {
    BitSet ids = new BitSet();
    try (Statement statement = sql.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        assertThat(ids.get(rows.getInt(1))).isFalse();
        assertThat(rows.getString(2).length()).isEqualTo(length);
        ids.set(rows.getInt(1));
      }
    }
    return ids.cardinality();
  }
}

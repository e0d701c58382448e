package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/**
 * Rows that depend on the order in which nodes answer are computed once in a statement. Each query
 * counts things that no single order of the rows could give.
 */
class RereadTest {
  private static final int DESKS = 68_000;
  private static final int RUNS = 4;
  private static final String ONE_OF_EACH_DESK =
      "SELECT * FROM (SELECT id, row_number() OVER (PARTITION BY desk ORDER BY day) n FROM orders) r"
          + " WHERE n = 1";

  private static ProcessCluster cluster;
  private static Connection sql;

  @BeforeAll
  static void load(@TempDir Path folder) throws IOException, SQLException {
    cluster = ProcessCluster.start(folder, 3, "extent.rows=34000", "exchange.minRows=70000");
    sql = cluster.connect(0);
    Sql.execute(sql, "CREATE TABLE orders (id int PRIMARY KEY, desk int, day int)");
    Sql.execute(sql, "CREATE TABLE fills (id int PRIMARY KEY, of_order int)");
    for (int from = 0; from < 4 * DESKS; from += DESKS) {
      try (Connection feed = cluster.connect(from / DESKS % 3)) {
        Sql.execute(
            feed,
            "INSERT INTO orders SELECT g, g %% %d, 1 FROM generate_series(%d, %d) g"
                .formatted(DESKS, from, from + DESKS - 1));
        Sql.execute(
            feed,
            "INSERT INTO fills SELECT g, g / 5 FROM generate_series(%d, %d) g"
                .formatted(5 * from, 5 * (from + DESKS) - 1));
      }
    }
    Sql.execute(sql, "SET winnow.cache = off; SET winnow.fresh = on");
  }

  @AfterAll
  static void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM ("
            + ONE_OF_EACH_DESK
            + ") o WHERE NOT EXISTS (SELECT FROM fills WHERE of_order = o.id)",
        "WITH one AS (SELECT any_value(id) FROM orders GROUP BY desk)"
            + " SELECT count(*) FROM (TABLE one EXCEPT TABLE one) rest",
        "WITH one AS (SELECT (1 + 0 * round(1.0, id / 68000))::text FROM orders GROUP BY desk,"
            + " 1 + 0 * round(1.0, id / 68000)) SELECT count(*) FROM (TABLE one EXCEPT ALL TABLE one) rest",
        "SELECT count(*) FROM (SELECT count(*) n, count(DISTINCT desk) desks, percentile_disc(0.5)"
            + " WITHIN GROUP (ORDER BY desk) FROM (SELECT desk, string_agg((id / 68000)::text, '') way"
            + " FROM orders GROUP BY desk) d GROUP BY way) g"
            + " WHERE n IS DISTINCT FROM desks OR percentile_disc IS NULL",
      })
  void allReadingsOfOneInputAgree(String impossible) throws SQLException {
    for (int run = 0; run < RUNS; run++) {
      assertThat(Sql.number(sql, impossible)).isZero();
    }
  }
}

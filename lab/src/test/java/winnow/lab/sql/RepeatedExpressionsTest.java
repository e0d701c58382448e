package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.oracle.Postgres;

/** An expression that is written twice is one value only where it is in PostgreSQL. */
class RepeatedExpressionsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (id int PRIMARY KEY, account text, d date, qty int, amount int);
      INSERT INTO t VALUES (1, 'a', '2026-01-01', 1, 1), (2, 'a', '2026-01-02', 2, 20),
        (3, 'b', '2026-01-03', 1, 3), (4, 'b', '2026-02-03', 1, 777);
      CREATE VIEW past AS SELECT * FROM t WHERE d <> current_date""";

  private static ProcessCluster node;
  private static Postgres postgres;
  private static Connection db;
  private static Connection oracle;

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    node = ProcessCluster.start(folder, 1);
    postgres = Postgres.start("fsync=off");
    db = node.connect(0);
    oracle = postgres.endpoints().connect(0);
    execute(db, TABLES);
    execute(oracle, TABLES);
  }

  @AfterAll
  static void stop() throws Exception {
    db.close();
    oracle.close();
    postgres.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT true, account, sum(amount) FROM t GROUP BY ROLLUP (1, 2)",
        "SELECT true, account, count(*) OVER () FROM t GROUP BY ROLLUP (2, 1) HAVING true",
        "SELECT 1, account, sum(1) OVER (), ntile(1) OVER () FROM t GROUP BY ROLLUP (2, 1)",
        "SELECT 1, account, generate_series(1, 2) FROM t GROUP BY ROLLUP (2, 1)",
        "SELECT 1, (SELECT 1 FROM t LIMIT 1), 1 IN (SELECT id FROM t) FROM t GROUP BY ROLLUP (1)",
        "SELECT 1, (SELECT sum(1) FROM t u WHERE u.qty = t.qty) FROM t GROUP BY ROLLUP (qty, 1)",
        "SELECT (SELECT count(*) FROM t u WHERE u.qty = t.qty AND u.d <> current_date) FROM t"
            + " GROUP BY ROLLUP (qty, current_date)",
        "SELECT (SELECT count(*) FROM past p WHERE p.qty = t.qty) FROM t GROUP BY qty, current_date",
        "SELECT qty, qty + 1, (SELECT count(*) FROM t u WHERE u.id = t.qty + 1),"
            + " qty + 1 IN (SELECT id FROM t) FROM t GROUP BY GROUPING SETS (qty, qty + 1)",
        "SELECT qty, generate_series(1, qty + 1) FROM t GROUP BY GROUPING SETS (qty, qty + 1)",
        "SELECT one, (SELECT count(*) FROM t WHERE id = one) FROM (SELECT 1 AS one) s"
            + " GROUP BY ROLLUP (one)",
        "SELECT x, (SELECT count(*) FROM t WHERE id = x) FROM (SELECT qty, qty + 1 AS x FROM t) s"
            + " GROUP BY GROUPING SETS (qty, x)",
      })
  void aGroupingKeyReplacesNothingInsideASubqueryOrACall(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @Test
  void aSubqueryMayRepeatAKeyWhoseColumnIsNone() throws SQLException {
    String query = "SELECT (SELECT sum(amount) FROM t u WHERE u.id = t.qty + 1) FROM t";
    assertThat(rows(db, query + " GROUP BY qty + 1")).containsExactlyInAnyOrder("20", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT (SELECT gen_random_uuid()) = (SELECT gen_random_uuid())",
        "SELECT (SELECT random() FROM t LIMIT 1) = (SELECT random() FROM t LIMIT 1)",
        "SELECT count(DISTINCT r) FROM (VALUES ((SELECT random())), ((SELECT random()))) v (r)",
        "SELECT sum(random()) = sum(random()) FROM t",
        "SELECT count(*) FROM (SELECT DISTINCT sum(random()) FROM t ORDER BY sum(random())) s",
        "SELECT count(*) FROM (SELECT DISTINCT (SELECT random()) ORDER BY (SELECT random())) s",
        "SELECT count(*) FROM (SELECT (SELECT id + random()) FROM t"
            + " GROUP BY (SELECT id + random())) s",
      })
  void eachRandomValueIsDrawnByItself(String query) throws SQLException {
    assertSameAnswer(query);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT id FROM t WHERE %s", "SELECT id, NOT %s FROM t"})
  void aRowThatIsSoughtMayHoldASubqueryThatCanFail(String query) throws SQLException {
    assertSameAnswer(
        query.formatted(
            "(id, (SELECT max(amount / qty) FROM t u WHERE u.id = t.id))"
                + " IN (SELECT id, amount FROM t)"));
  }

  private static void assertSameAnswer(String query) throws SQLException {
    assertThat(rows(db, query)).containsExactlyInAnyOrderElementsOf(rows(oracle, query));
  }
}

package winnow.lab.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.node.EmbeddedNode;

class ListedViewsTest {
  private static final List<String> OF_EVERY_SCHEMA =
      List.of(
          "SELECT sum(id) AS total FROM @.t",
          "SELECT * FROM @.t",
          "SELECT id, _seq AS n FROM @.t",
          "SELECT @.t.id FROM @.t",
          "SELECT *, 7 AS seven FROM @.t WHERE _seq >= 0",
          "SELECT x.*, y.id AS other FROM @.t x JOIN @.t y ON x._seq <= y._seq",
          "SELECT * FROM @.t JOIN (VALUES (1, 5)) k (id, five) USING (id) WHERE _seq >= 0",
          "SELECT a, b FROM @.t x (a, b) WHERE _seq >= 0");

  private static final List<String> OTHERS =
      List.of(
          "SELECT sum(amount) AS total FROM latest.t",
          "SELECT id, amount FROM latest.t GROUP BY id",
          "SELECT id, w._seq AS n FROM t w NATURAL JOIN (SELECT 1 AS id, -1 AS other) k",
          "SELECT id, l._seq AS n FROM latest.t l NATURAL LEFT JOIN t",
          "TABLE latest.t UNION ALL SELECT*FROM t WHERE _seq >= 0",
          "SELECT amount, _excluded AS lost FROM raw.t",
          "SELECT amount, _differs AS differs, _winner_seq AS winner FROM excluded.t",
          "SELECT amount, _replaced_version AS replaced FROM t",
          "SELECT sum(amount) AS total, count(x.*) AS n FROM latest.t x",
          "SELECT count(DISTINCT t.*) AS n FROM generate_series(1, 3) g LEFT JOIN latest.t ON id = g",
          "SELECT l.amount - w.amount AS change FROM latest.t l JOIN t w USING (id)");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME amount TO gross, RENAME net TO amount",
        "RENAME id TO trade, RENAME version TO id",
        "RENAME amount TO gross, ADD amount int"
      })
  void aListedQueryGivesItsViewsRowsAfterColumnsChange(String changes, @TempDir Path dir)
      throws Exception {
    List<String> queries = new ArrayList<>(OTHERS);
    for (String schema : List.of("public", "latest", "raw", "excluded", "keys")) {
      OF_EVERY_SCHEMA.forEach(query -> queries.add(query.replace("@", schema)));
    }
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection sql = node.connect(0)) {
      execute(
          sql,
          "CREATE TABLE t (amount int, version int, id int, net int, PRIMARY KEY (id, version))"
              + " WITH (version_column = version)");
      execute(
          sql,
          "INSERT INTO t VALUES (10, 3, 1, 9), (20, 4, 1, 18), (40, 3, 2, 36), (80, 3, 1, 72)");
      for (int i = 0; i < queries.size(); i++) {
        execute(sql, "CREATE VIEW v" + i + " AS " + queries.get(i));
      }
      for (String change : changes.split(", ", -1)) {
        execute(sql, "ALTER TABLE t " + change);
      }

      assertAll(IntStream.range(0, queries.size()).mapToObj(i -> () -> compare(sql, "v" + i)));
    }
  }

  @Test
  void aListedQueryThatCountsTheRowsOfAChangedTableRuns(@TempDir Path dir) throws Exception {
    try (EmbeddedNode node = EmbeddedNode.start(dir);
        Connection sql = node.connect(0)) {
      execute(
          sql, "CREATE TABLE t (id int PRIMARY KEY); CREATE VIEW v AS SELECT count(t.*) FROM t");
      compare(sql, "v");
      execute(sql, "ALTER TABLE t RENAME id TO trade");

      compare(sql, "v");
      execute(sql, "INSERT INTO t VALUES (1), (2), (3)");
      compare(sql, "v");
      String padded =
          " FROM t LEFT JOIN (SELECT NULL::int AS n, a.trade FROM t a, t b) z ON z.trade = t.trade + 1";
      assertThat(rows(sql, "SELECT count(*), count(z.*), count(DISTINCT z.*)" + padded))
          .containsExactly("7|6|2");
      assertThatThrownBy(
              () ->
                  rows(
                      sql,
                      "SELECT count(z.*) FROM (SELECT trade FROM t GROUP BY ROLLUP (trade)) z"))
          .hasMessageContaining("not supported");
    }
  }

  private static void compare(Connection sql, String view) throws SQLException {
    List<String> expected = rows(sql, "TABLE " + view);
    String listed =
        rows(sql, "SELECT definition FROM sys.views WHERE name = '" + view + "'").getFirst();
    assertThat(rows(sql, listed)).as(listed).containsExactlyInAnyOrderElementsOf(expected);
  }
}

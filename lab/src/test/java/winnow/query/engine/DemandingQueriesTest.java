package winnow.query.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.rows;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;

/** Queries whose work could outgrow the smallest node, though their tables are small. */
class DemandingQueriesTest {
  private ProcessCluster cluster;
  private Connection sql;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster =
        new ProcessCluster(dir, 1, ProcessCluster.freePort(1), Map.of())
            .up("256m", List.of("exchange.minRows=20000"));
    sql = cluster.connect(0);
    execute(sql, "SET statement_timeout = '60s'");
    execute(sql, "CREATE TABLE fills (n bigint PRIMARY KEY, ticket bigint)");
    execute(sql, "INSERT INTO fills SELECT n, -n FROM generate_series(1, 200000) n");
  }

  @AfterEach
  void stop() throws SQLException {
    sql.close();
    cluster.close();
  }

  @Test
  void sumsOfVeryManyDigitsAreAnsweredOrRefused() throws SQLException {
    for (String sums :
        List.of(
            "sum(CASE n WHEN 1 THEN 9e99999 + 1 ELSE n END) OVER (ORDER BY n) FROM fills",
            "sum(CASE n % 900 WHEN 1 THEN 9e99999 + 1 ELSE n END) OVER (ORDER BY n ROWS 999 PRECEDING) FROM fills")) {
      try {
        assertThat(rows(sql, "SELECT count(total) = count(*) FROM (SELECT " + sums + ") s (total)"))
            .containsExactly("t");
      } catch (SQLException refused) {
        assertThat(refused.getSQLState()).as(refused.getMessage()).isEqualTo("53200");
        assertThat(refused.getMessage()).doesNotContain("heap is full");
      }
    }
  }

  @Test
  void runningAggregatesOfTextAreComputedAFewRowsAtATime() throws SQLException {
    assertThat(
            rows(
                sql,
                """
                SELECT sum(octet_length(longest)), sum(octet_length(joined)) FROM (
                  SELECT max(note) OVER (ORDER BY n) AS longest, string_agg('ab', '') OVER (ORDER BY n) AS joined
                  FROM (SELECT n, repeat('x', CASE n WHEN 1 THEN 40000 ELSE 1 END) AS note FROM fills WHERE n <= 9000) f) w"""))
        .containsExactly(9000 * 40_000 + "|" + 9000 * 9001);
  }

  @Test
  void aJoinsSmallSideTakesNoRoomInTheLaterStagesOfAShuffle() throws SQLException {
    execute(sql, "CREATE TABLE memos (n bigint PRIMARY KEY, memo text)");
    execute(sql, "INSERT INTO memos SELECT n, repeat(md5(n::text), 6) FROM fills WHERE n <= 6000");
    String stages =
        "SELECT n, count(*) + count(memo) AS total FROM fills LEFT JOIN memos USING (n) GROUP BY 1";
    for (int stage = 0; stage < 12; stage++) {
      stages = "SELECT n / 2 AS n, sum(total) AS total FROM (" + stages + ") s GROUP BY 1";
    }
    assertThat(rows(sql, "SELECT sum(total) FROM (" + stages + ") s")).containsExactly("206000");
  }

  @Test
  void joinsWithoutACommonKeyDoNotCompareAllPairs() throws SQLException {
    for (String condition :
        List.of("a.n = b.n OR a.ticket = b.ticket", "a.n >= b.n AND a.n < b.n + 1")) {
      assertThat(rows(sql, "SELECT count(*) FROM fills a JOIN fills b ON " + condition))
          .containsExactly("200000");
    }
  }
}

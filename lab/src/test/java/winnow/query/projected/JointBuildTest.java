package winnow.query.projected;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.File;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.node.EmbeddedNode;

/** New projections of a table with small segments are made from one read. */
@Timeout(300)
class JointBuildTest {
  private static final String JOINT =
      "SELECT sum(value)::bigint FROM sys.meters WHERE name = 'winnow.query.groups.steps' AND tags LIKE '%joint%'";

  @TempDir Path dir;

  private static void fill(Connection db) throws SQLException {
    execute(
        db,
        "CREATE TABLE t (id int PRIMARY KEY, at timestamptz, account text, symbol text, n int)");
    for (int from = 0; from < 120_000; from += 3000) {
      execute(
          db,
          """
      INSERT INTO t SELECT i %% 119000, timestamptz '2026-03-01 00:00+00' + i * interval '3 seconds', 'A' || nullif(i %% 1009, 7),
        md5((i %% 97)::text), i %% 7919 FROM generate_series(%d, %d) i"""
              .formatted(from, from + 2999));
    }
    while (number(db, "SELECT count(*) FROM sys.extents WHERE state = 'frozen'") < 30) {
      Pause.millis(50);
    }
  }

  private static void declare(Connection db, List<String> queries) throws SQLException {
    execute(db, "BEGIN");
    for (int at = 0; at < queries.size(); at++) {
      execute(db, "CREATE MATERIALIZED VIEW v" + at + " AS " + queries.get(at));
    }
    execute(db, "COMMIT");
  }

  private static void check(Connection db, List<String> queries) throws SQLException {
    for (String query : queries) {
      assertThat(KeptViews.answer(db, query)).as(query).isTrue();
      List<String> kept = rows(db, query).stream().sorted().toList();
      execute(db, "SET winnow.cache = off");
      assertThat(kept).isNotEmpty().isEqualTo(rows(db, query).stream().sorted().toList());
      execute(db, "RESET winnow.cache");
    }
  }

  /** The sizes give several rounds, one round of even pieces, and one piece. */
  @ParameterizedTest
  @ValueSource(ints = {4096, 45_000, 1 << 22})
  void eachGetsItsOwnRowsAndGroups(int runRows) throws Exception {
    List<String> queries =
        List.of(
            "SELECT count(*) FROM t",
            "SELECT at::date d, symbol, sum(n), min(account) FROM t WHERE n % 3 > 0 GROUP BY 1, 2",
            "SELECT account, symbol, avg(n) FILTER (WHERE n > 9) FROM t GROUP BY 1, 2",
            "SELECT account, max(_seq) FROM t GROUP BY 1");
    try (EmbeddedNode node =
            EmbeddedNode.start(
                dir,
                "extent.rows=3000",
                "projection.runRows=" + runRows,
                "exec.memoryBytes=40000000");
        Connection db = node.connect(0)) {
      fill(db);
      execute(db, "SET TIME ZONE 'Asia/Kathmandu'");
      declare(db, queries);
      KeptViews.await(db, queries.size());
      assertThat(number(db, JOINT)).isPositive();
      check(db, queries);
      // A run that a merge has replaced stays a draft for some seconds. Any other would stay for
      // good.
      File groups = dir.resolve("node-0/groups").toFile();
      while (Arrays.stream(groups.list()).anyMatch(name -> name.startsWith("draft-"))) {
        Pause.millis(100);
      }
    }
  }

  @Test
  void oneThatFailsOnARowStopsOnlyItself() throws Exception {
    List<String> sound =
        List.of("SELECT count(*) FROM t", "SELECT sum(9 / n) FROM t WHERE n > 0 AND id > 5");
    try (EmbeddedNode node = EmbeddedNode.start(dir, "extent.rows=3000");
        Connection db = node.connect(0)) {
      fill(db);
      declare(
          db, List.of("SELECT symbol, max(9 / n) FROM t GROUP BY 1", sound.get(0), sound.get(1)));
      KeptViews.await(db, sound.size());
      assertThat(number(db, JOINT)).isPositive();
      check(db, sound);
      while (rows(db, "SELECT 1 FROM sys.projections WHERE error = '22012'").isEmpty()) {
        Pause.millis(50);
      }
      assertThatThrownBy(() -> rows(db, "TABLE v0")).hasMessageContaining("division by zero");
    }
  }
}

package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.faults.HalfCut.awaitRows;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Sql;

@Timeout(240)
class HalfCutKeeperTest {
  @Test
  void readersDoNotKeepWaitingForAKeeperThatCannotReachTheRows(@TempDir Path folder)
      throws Exception {
    try (Rig rig = HalfCut.fiveNodes(folder)) {
      String keeper;
      try (Connection db = rig.cluster().connect(0)) {
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY, g int)");
        Sql.execute(db, "INSERT INTO t VALUES (1, 7)");
        Sql.execute(db, "CREATE MATERIALIZED VIEW m AS SELECT g, count(*) FROM t GROUP BY g");
        KeptViews.await(db, 3);
        keeper =
            Sql.rows(db, "EXPLAIN ANALYZE SELECT * FROM m")
                .toString()
                .replaceAll("(?s).*kept groups on node (\\d+).*", "$1");
      }
      HalfCut cut = HalfCut.of(rig, keeper);
      // This leaves the feed only holders that the keeper cannot reach.
      int feed = cut.lost().getLast();
      rig.network.cut(feed, cut.bridge());
      awaitRows(rig, feed, "INSERT INTO t VALUES (2, 7)", "SELECT 1");
      rig.network.mend(feed, cut.bridge());
      String seq = awaitRows(rig, cut.bridge(), "SELECT _seq FROM t WHERE id = 2").getFirst();
      readPromptly(rig, cut.bridge());
      awaitRows(
          rig,
          cut.bridge(),
          "SELECT 1 FROM sys.materialized_views WHERE node = %s AND (error <> '' OR watermark > %s)"
              .formatted(keeper, seq));
      readPromptly(rig, cut.bridge());
    }
  }

  private static void readPromptly(Rig rig, int node) throws Exception {
    try (Connection db = rig.cluster().connect(node)) {
      Sql.execute(db, "SET winnow.fresh = on; SET statement_timeout = '10s'");
      for (int read = 0; read < 3; read++) {
        assertThat(Sql.rows(db, "SELECT * FROM m")).containsExactly("7|2");
      }
    }
  }
}

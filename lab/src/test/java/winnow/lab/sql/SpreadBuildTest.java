package winnow.lab.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;
import static winnow.lab.cluster.Sql.number;
import static winnow.lab.cluster.Sql.rows;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;

/** Other nodes make the runs of a slice that its keeper would take long to sort. */
class SpreadBuildTest {
  private static final int NODES = 6;

  @TempDir Path dir;

  @Test
  @Timeout(300)
  void aViewIsMadeByOtherNodesOfWhichOneIsKilled() throws Exception {
    String query = "SELECT at, count(*) n, sum(amount) a FROM t GROUP BY 1";
    String digest =
        "SELECT count(*), sum(n), sum(a * extract(epoch FROM at)) FROM (%s) g".formatted(query);
    Map<String, String> twoCores = Map.of("WINNOW_JAVA_OPTS", "-XX:ActiveProcessorCount=2");
    try (ProcessCluster cluster =
        new ProcessCluster(dir, NODES, ProcessCluster.freePort(NODES), twoCores)
            .up("256m", List.of("projection.runRows=8192", "extent.rows=20000"))) {
      List<String> scanned;
      try (Connection db = cluster.connect(0)) {
        execute(db, "CREATE TABLE t (id int PRIMARY KEY, at timestamp, amount int)");
        execute(
            db,
            """
            INSERT INTO t SELECT i % 590000, timestamp '2026-03-02' + i % 300007 * interval '1 second', i % 7919
            FROM generate_series(1, 600000) i""");
        scanned = rows(db, digest);
        execute(db, "CREATE MATERIALIZED VIEW v AS " + query);
      }
      int keeper = 0;
      while (!logOf(keeper).contains("make the groups")) {
        keeper = (keeper + 1) % NODES;
        Pause.millis(5);
      }
      cluster.kill((keeper + 1) % NODES);
      try (Connection db = cluster.connect(keeper)) {
        while (number(db, "SELECT count(*) FROM sys.projections WHERE made") == 0) {
          Pause.millis(100);
        }
        assertThat(logOf(keeper)).contains("makes no more of the groups");
        assertThat(KeptViews.answer(db, digest)).isTrue();
        assertThat(rows(db, digest)).isEqualTo(scanned);
      }
    }
  }

  private String logOf(int node) throws IOException {
    return Files.readString(dir.resolve("node-" + node + ".log"));
  }
}

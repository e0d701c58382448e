package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** Most nodes run, with whole disks, and so the cluster should serve. */
@Timeout(360)
@Tag("alone")
class HealthyMajorityTest {
  @TempDir Path dir;

  @Test
  void twoOfThreeNodesServeAfterOneOfThemRestarts() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      cluster.kill(1, 2);
      String said = cluster.winnow("cluster", "start", "--dir=" + dir, "--node=1");

      String waitForTheDeadNode = "(" + cluster.endpoints().hosts().get(2) + ")";
      KnownBug.shows(waitForTheDeadNode, () -> assertThat(said).contains("serves at"));
    }
  }

  @Test
  void sixOfElevenNodesServe() throws Exception {
    try (ProcessCluster cluster =
        new ProcessCluster(dir, 11, ProcessCluster.freePort(11), Map.of())) {
      try (Connection db = cluster.up("256m", List.of()).connect(0)) {
        Sql.execute(db, "CREATE TABLE t (id int PRIMARY KEY)");
        Sql.execute(db, "INSERT INTO t VALUES (1)");
        assertThat(Sql.rows(db, "TABLE t")).containsExactly("1");
        List<String> hosts = cluster.endpoints().hosts();
        int[] fiveOtherVoters =
            Sql.rows(db, "SELECT sql FROM sys.nodes WHERE voter").stream()
                .mapToInt(hosts::indexOf)
                .filter(node -> node > 0)
                .limit(5)
                .toArray();
        assertThat(fiveOtherVoters).hasSize(5);
        cluster.kill(fiveOtherVoters);

        KnownBug.shows(
            "cannot reach a majority",
            () -> assertThat(Sql.rows(db, "TABLE t")).containsExactly("1"));
      }
    }
  }
}

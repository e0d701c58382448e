package winnow.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

class ClusterCommandTest {
  @Test
  void nodesThatAreYetToShareAZoneRestartOneAtATime(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      cluster.winnow("cluster", "up", "--dir=" + dir, "--nodes=3", "--zones=2");
      assertThat(cluster.winnow("cluster", "restart", "--dir=" + dir, "--zone=zone-0"))
          .contains("node-0 stopped", "node-2 stopped");
      try (Connection db = cluster.connect(2)) {
        assertThat(Sql.rows(db, "SELECT local_name FROM sys.nodes WHERE zone = 'zone-0'"))
            .containsExactlyInAnyOrder("node-0", "node-2");
      }
    }
  }

  @Test
  void messagesGiveTheConsolesAddressAndCallNodesAsStatusDoes(@TempDir Path dir) throws Exception {
    int port = ProcessCluster.freePort(2);
    try (ProcessCluster cluster = new ProcessCluster(dir, 2, port, Map.of())) {
      String up =
          cluster.winnow(
              "cluster", "up", "--dir=" + dir, "--nodes=1", "--port=" + port, "--memory=256m");
      String added = cluster.winnow("cluster", "start", "--dir=" + dir, "--node=1");

      try (Connection db = cluster.connect(0)) {
        String console = Sql.rows(db, "SELECT http FROM sys.nodes WHERE id = 1").getFirst();
        assertThat(up).contains("http://" + console);
        String name = Sql.rows(db, "SELECT local_name FROM sys.nodes WHERE id = 2").getFirst();
        assertThat(added).contains(name + " was added");
      }
    }
  }
}

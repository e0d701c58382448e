package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.wire.ClusterLevel;

class LaterBuildTest {
  @Test
  void aClusterThatALaterBuildFoundsBeginsAtThatBuildsLevel(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
    List<String> up = new ArrayList<>(LaterBuild.make(dir.resolve("later")));
    int port = ProcessCluster.freePort(1);
    up.addAll(
        List.of("cluster", "up", "--dir=" + dir, "--nodes=1", "--port=" + port, "--memory=256m"));
    try (ProcessCluster cluster = new ProcessCluster(dir, 1, port, Map.of())) {
      ProcessCluster.run(up, Map.of());
      try (Connection db = cluster.connect(0)) {
        assertThat(Sql.number(db, "SELECT level FROM sys.coverage"))
            .isEqualTo(ClusterLevel.highest() + 1);
      }
    }
  }
}

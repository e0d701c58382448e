package winnow.tools.files;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.lab.cluster.Sql.execute;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.wire.ClusterLevel;
import winnow.lab.cluster.ProcessCluster;

/** A routine backup leaves the way back from an upgrade open. */
class BackupBeforeFinalizingTest {
  @TempDir Path dir;

  @Test
  @Timeout(300)
  void theFolderHoldsNothingThatTheEarlierReleaseCannotRead() throws Exception {
    ProcessCluster.run(
        List.of("tar", "-xzf", "src/test/released/0.6.0.tar.gz", "-C", dir.toString()), Map.of());
    Path backup = dir.resolve("routine");
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3);
        Connection db = cluster.connect(0)) {
      execute(db, "CREATE TABLE loaded (id int PRIMARY KEY, note text)");
      execute(db, "INSERT INTO loaded SELECT g, repeat('n', 80) FROM generate_series(1, 250000) g");
      assertThat(Commands.run(cluster, "backup", backup)).endsWith("exit 0");
    }
    byte[] written = Files.readAllBytes(backup.resolve("contents"));
    // At that level the codec refuses whatever a later release has added.
    ClusterLevel.begin(ClusterLevel.FIRST, _ -> {});
    try {
      BackupManifest.read(backup).write(backup);
    } finally {
      ClusterLevel.reached(ClusterLevel.highest());
    }
    assertThat(backup.resolve("contents")).hasBinaryContent(written);
  }
}

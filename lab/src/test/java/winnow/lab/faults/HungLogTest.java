package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

@EnabledOnOs(OS.LINUX)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("alone")
class HungLogTest {
  @Test
  void aLeaderGoesOnThoughNobodyReadsItsLog(@TempDir Path dir) throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 2)) {
      cluster.kill(0);
      Path log = dir.resolve("node-0.log");
      Files.delete(log);
      ProcessCluster.run(List.of("mkfifo", log.toString()), Map.of());
      try (RandomAccessFile _ = new RandomAccessFile(log.toFile(), "rw")) {
        cluster.start(0);
        // It fills the pipe, and ends once that is closed.
        Process filler = new ProcessBuilder("yes").redirectOutput(log.toFile()).start();

        // The leader logs that it marks the other down.
        cluster.kill(1);

        try (Connection db = cluster.connect(0)) {
          while (Sql.number(db, "SELECT count(*) FROM sys.nodes WHERE up") > 1) {
            Thread.sleep(100);
          }
          Sql.execute(db, "CREATE TABLE t (k int PRIMARY KEY)");
        }
        assertThat(filler.isAlive()).as("the pipe is still full").isTrue();
      }
    }
  }
}

package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.ProcessCluster;

@Tag("alone")
@EnabledOnOs(OS.LINUX)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LaggingNodeTest {
  @Test
  void aNodeLagsIfOnlyTheCallsToItAreSlow(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", List.of())) {
      rig.network.delayCallsTo(1, 100);
      while (rig.lagging().isEmpty()) {
        Thread.sleep(200);
      }
      assertThat(rig.lagging()).isEqualTo(Map.of(1, "network"));
    }
  }

  @Test
  void aNodeLagsIfOnlyItsUncachedReadsAreSlow(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", List.of())) {
      rig.shim.set(1, Shim.Switch.READ_DELAY_MILLIS, 200);
      while (rig.lagging().isEmpty()) {
        Thread.sleep(200);
      }
      assertThat(rig.lagging()).isEqualTo(Map.of(1, "disk"));

      rig.shim.set(1, Shim.Switch.READ_DELAY_MILLIS, 0);
      rig.awaitNoneLagging();
    }
  }

  @Test
  void aLeaderWithASlowDiskIsNamedAndGoneRoundUntilItRecovers(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3, ProcessCluster.freePort(3), "512m", List.of())) {
      int slow = rig.leader();
      try (Client client = new Client(rig.endpoints(), (slow + 1) % 3, 30)) {
        client.execute("CREATE TABLE t (k int PRIMARY KEY)");
        Runnable end = Slowness.DISK.inflict(rig, List.of(slow));
        int rows = 0;
        while (rig.leader() == slow) {
          client.execute("INSERT INTO t VALUES (" + rows++ + ")");
        }
        assertThat(rig.lagging()).isEqualTo(Map.of(slow, "disk"));
        assertThat(client.rows("SELECT alarms FROM sys.coverage").getFirst())
            .matches("node \\d lags its peers because of its disk");

        long startNanos = System.nanoTime();
        for (int i = 0; i < 50; i++) {
          client.execute("INSERT INTO t VALUES (" + rows++ + ")");
        }
        // Waiting for its syncs would take 10 s.
        assertThat((System.nanoTime() - startNanos) / 1e9).isLessThan(5);

        end.run();
        rig.awaitNoneLagging();
        rig.awaitRepair();
        assertThat(client.number("SELECT count(*) FROM t")).isEqualTo(rows);
      }
    }
  }
}

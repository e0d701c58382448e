package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.ProcessCluster;

@EnabledOnOs(OS.LINUX)
@Timeout(180)
class SlowFailoverTest {
  private static final int NODES = 3;

  @Test
  void writesGoOnWithinFifteenSecondsThoughEverySyncTakesOne(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, NODES, ProcessCluster.freePort(NODES), "256m", List.of());
        Client client = new Client(rig.cluster.endpoints(), (rig.leader() + 1) % NODES, 60)) {
      client.execute("CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)");
      client.execute("INSERT INTO t VALUES (1)");
      int leader = rig.leader();
      delaySyncs(rig, 1000);
      rig.cluster.kill(leader);

      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                client.execute("INSERT INTO t VALUES (2)");
                return true;
              });
      Thread.ofPlatform().daemon().start(write);
      Thread.sleep(Duration.ofSeconds(15));
      boolean written = write.isDone();
      delaySyncs(rig, 0);
      write.get();

      String bug = "a write after the leader's loss";
      KnownBug.shows(bug, () -> assertThat(written).as(bug).isTrue());
    }
  }

  private static void delaySyncs(Rig rig, int millis) {
    for (int node = 0; node < NODES; node++) {
      rig.shim.set(node, Shim.Switch.DISK_DELAY_MILLIS, millis);
    }
  }
}

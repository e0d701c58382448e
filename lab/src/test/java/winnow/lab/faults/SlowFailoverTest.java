package winnow.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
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
  private static final Duration PROMISED = Duration.ofSeconds(15);

  /** Seventeen syncs must follow one another, so the luckiest election is too slow as well. */
  @Test
  void writesGoOnWithinFifteenSecondsThoughEverySyncTakesOne(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, NODES, ProcessCluster.freePort(NODES), "256m", List.of());
        Client client = new Client(rig.cluster.endpoints(), (rig.leader() + 1) % NODES, 60)) {
      client.execute("CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)");
      client.execute("INSERT INTO t VALUES (1)");
      int leader = rig.leader();
      delaySyncs(rig, 1000);
      rig.cluster.kill(leader);

      // The writer times itself, so that a test that wakes late cannot count a late write.
      Stopwatch sinceKill = Stopwatch.createStarted();
      FutureTask<Duration> write =
          new FutureTask<>(
              () -> {
                client.execute("INSERT INTO t VALUES (2)");
                return sinceKill.elapsed();
              });
      Thread.ofPlatform().daemon().start(write);

      Thread.sleep(PROMISED);
      delaySyncs(rig, 0);

      Duration took = write.get();
      String bug = "a write after the leader's loss";
      KnownBug.shows(bug, () -> assertThat(took).as(bug).isLessThan(PROMISED));
    }
  }

  private static void delaySyncs(Rig rig, int millis) {
    for (int node = 0; node < NODES; node++) {
      rig.shim.set(node, Shim.Switch.DISK_DELAY_MILLIS, millis);
    }
  }
}

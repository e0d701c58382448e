package winnow.known;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.StatedLimit;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Folders;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** The limit that docs/operating/tolerance.md states for whole machines that go back in time. */
@Timeout(240)
class RestoredVotersTest {
  private static final String OLD_ANSWER = "but could not find the following elements:\n  [\"2\"]";

  @TempDir Path dir;
  @TempDir Path images;

  @Test
  void aMachineRestoredFromBeforeTheClusterGrewServesItsOldHistory() throws Exception {
    int port = ProcessCluster.freePort(3);
    try (ProcessCluster cluster = new ProcessCluster(dir, 3, port, Map.of())) {
      cluster.winnow(
          "cluster", "up", "--dir=" + dir, "--nodes=1", "--port=" + port, "--memory=768m");
      storeFirstRow(cluster);
      cluster.pause(0);
      copyMachine(0, dir, images);
      // It has the options that the node is started with.
      Path options = dir.resolve("cluster.properties");
      String optionsWhenAlone = Files.readString(options);
      cluster.resume(0);
      cluster.up("768m", List.of());
      storeSecondRow(cluster);

      cluster.kill(0);
      cluster.pause(1);
      cluster.pause(2);
      copyMachine(0, images, dir);
      Files.writeString(options, optionsWhenAlone);
      cluster.start(0);

      StatedLimit.shows(OLD_ANSWER, () -> checkRefusedOrWhole(cluster));
    }
  }

  @Test
  void twoRestoredVotersOfThreeLoseARowThatTheThirdMissed() throws Exception {
    try (ProcessCluster cluster = ProcessCluster.start(dir, 3)) {
      storeFirstRow(cluster);
      cluster.kill(2);
      for (int node = 0; node < 2; node++) {
        cluster.pause(node);
        copyMachine(node, dir, images);
        cluster.resume(node);
      }
      storeSecondRow(cluster);

      cluster.killAll();
      copyMachine(0, images, dir);
      copyMachine(1, images, dir);
      cluster.up("768m", List.of());

      StatedLimit.shows(OLD_ANSWER, () -> checkRefusedOrWhole(cluster));
    }
  }

  private static void storeFirstRow(ProcessCluster cluster) throws SQLException {
    try (Client client = new Client(cluster.endpoints(), 0, 30)) {
      client.execute("CREATE TABLE IF NOT EXISTS t (id int PRIMARY KEY)");
      client.execute("INSERT INTO t VALUES (1)");
      assertThat(client.retrying(RestoredVotersTest::freshRows)).containsExactly("1");
    }
  }

  private static void storeSecondRow(ProcessCluster cluster) throws SQLException {
    try (Client client = new Client(cluster.endpoints(), 0, 30)) {
      client.execute("INSERT INTO t VALUES (2)");
      assertThat(client.retrying(RestoredVotersTest::freshRows))
          .containsExactlyInAnyOrder("1", "2");
    }
  }

  private static void checkRefusedOrWhole(ProcessCluster cluster) {
    try (Connection db = cluster.connect(0)) {
      assertThat(freshRows(db)).containsExactlyInAnyOrder("1", "2");
    } catch (SQLException _) {
      // A refusal keeps the promise.
    }
  }

  private static List<String> freshRows(Connection db) throws SQLException {
    Sql.execute(db, "SET winnow.fresh = on");
    return Sql.rows(db, "TABLE t");
  }

  /** Replaces a node's folder, and the records that it keeps beside that. */
  private static void copyMachine(int node, Path from, Path to) throws IOException {
    for (String name :
        Stream.of("", ".voters", ".founded").map(("node-" + node)::concat).toList()) {
      Folders.delete(to.resolve(name));
      if (Files.exists(from.resolve(name))) {
        Folders.copy(from.resolve(name), to.resolve(name));
      }
    }
  }
}

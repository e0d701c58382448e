package winnow.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;

/** A sole voter that stands still looks dead to a copy of its folder, and then needs nobody. */
@Timeout(240)
class SoleVoterCopyTest {
  @Test
  void aKeyHasOneWinnerThoughAPausedSoleVoterWasCopied(@TempDir Path dir) throws Exception {
    Path other = Files.createDirectory(dir.resolve("copy"));
    try (ProcessCluster original = ProcessCluster.start(dir.resolve("original"), 1);
        ProcessCluster copy = new ProcessCluster(other, 1, ProcessCluster.freePort(1), Map.of())) {
      try (Client client = new Client(original.endpoints(), 0, 30)) {
        client.execute("CREATE TABLE t (id bigint PRIMARY KEY, sent_to text)");
      }
      startCopyDuringPause(original, copy);
      Set<String> winners = new HashSet<>(winnerAfterInsert(copy, "copy"));

      KnownBug.shows(
          "the winners of one key",
          () -> {
            winners.addAll(winnerAfterInsert(original, "original"));
            assertThat(winners).as("the winners of one key").hasSize(1);
          });
    }
  }

  private static void startCopyDuringPause(ProcessCluster original, ProcessCluster copy)
      throws IOException {
    original.pause(0);
    Folders.copy(original.folder(0), copy.folder(0));
    copy.up("768m", List.of());
    original.resume(0);
  }

  private static List<String> winnerAfterInsert(ProcessCluster cluster, String name)
      throws SQLException {
    try (Client client = new Client(cluster.endpoints(), 0, 30)) {
      client.execute("INSERT INTO t VALUES (1, '" + name + "')");
      return client.rows("SELECT sent_to FROM t");
    }
  }
}

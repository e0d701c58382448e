package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.base.host.LocalDisk;
import winnow.base.host.Settings;
import winnow.cluster.raft.log.RaftFolder;

/** Most voters have no log at all, and an operator goes on with the logs that are left. */
@Timeout(240)
class LostLogsTest {
  enum Loss {
    LOG_FILES,
    RAFT_FOLDER,
    WHOLE_FOLDER
  }

  private static final Settings ACCEPTING = new Settings(Map.of("ledger.accept_damage", "1"));

  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"3, LOG_FILES", "3, RAFT_FOLDER", "3, WHOLE_FOLDER", "5, RAFT_FOLDER"})
  void everyEntryOfTheLongestLogIsKept(int size, Loss loss) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, size)) {
      TestNode survivor = cluster.leader();
      long version = write(survivor, 10);
      cluster.nodes.forEach(TestNode::stop);
      for (TestNode node : cluster.others(survivor).subList(0, size / 2 + 1)) {
        lose(node, loss);
      }
      cluster.settings = ACCEPTING;
      cluster.nodes.forEach(node -> node.start(cluster.links(), null));

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
      cluster.nodes.forEach(node -> await("all votes", () -> countsVoters(node, size)));
      survivor.stop();
      assertThat(write(cluster.others(survivor).getFirst(), 1)).isGreaterThan(version);
    }
  }

  @Test
  void absentVotersAreAwaitedUntilTheyAreGivenUp() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode survivor = cluster.leader();
      long version = write(survivor, 10);
      cluster.nodes.forEach(TestNode::stop);
      cluster.settings = ACCEPTING;
      survivor.start();

      for (TestNode absent : cluster.others(survivor)) {
        await("the wait", () -> survivor.giveUp().isNotable());
        survivor.giveUp(Integer.toString(absent.id()));
      }

      assertThat(version(survivor)).isEqualTo(version);
    }
  }

  @Test
  void withoutTheOperatorsWordTheyWait() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode survivor = cluster.leader();
      cluster.nodes.forEach(TestNode::stop);
      for (TestNode node : cluster.others(survivor)) {
        lose(node, Loss.RAFT_FOLDER);
      }
      cluster.nodes.forEach(TestNode::start);

      await("the wait", () -> survivor.giveUp().isNotable());
      assertThat(survivor.giveUp().describe()).contains("Waiting for newer disks");
    }
  }

  private static boolean countsVoters(TestNode node, int count) {
    RatisServer server = node.ledger().server();
    return server != null
        && node.isCurrent()
        && server.isConfigurationSettled()
        && server.voters().all().size() == count;
  }

  private static void lose(TestNode node, Loss loss) throws IOException {
    switch (loss) {
      case LOG_FILES -> {
        for (Path file : node.files("log_")) {
          Files.delete(file);
        }
      }
      case RAFT_FOLDER ->
          new RaftFolder(new LocalDisk(node.folder), node.folder).deleteTree(RaftFolder.ROOT);
      case WHOLE_FOLDER -> node.wipe();
    }
  }
}

package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.cluster.raft.log.CommitMark;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Salvage;

/** The end of a sole voter's log, on a real Ratis server. */
class LastEntryTest {
  @TempDir Path folder;

  @Test
  void aFlippedBitInTheLastCommittedEntryIsNotTakenForATornWrite() throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode node = cluster.node(0);
      write(node, 10);
      long last = retry(node.ledger()::read).index();
      node.stop();
      RaftFolder files = new RaftFolder(new LocalDisk(node.folder), node.folder);
      assertThat(CommitMark.read(files.disk())).isEqualTo(new CommitMark(last, true));
      assertThat(Salvage.read(files).status().trust()).isEqualTo(LogStatus.Trust.UNCHECKED);

      Path log = node.files("log_inprogress").getLast();
      Damage.flip(log, (int) Files.size(log) - 10);

      LogStatus found = Salvage.read(files).status();
      assertThat(found.end().index()).isEqualTo(last - 1);
      assertThat(found.trust()).isEqualTo(LogStatus.Trust.INCOMPLETE);
    }
  }
}

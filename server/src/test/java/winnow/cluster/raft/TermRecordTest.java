package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.restart.LogClaim;

/**
 * A named pipe stands in the place of Ratis's draft of its term. Writing it waits for a reader, as
 * on a slow disk, and then fails, since a pipe cannot be synced.
 */
@Timeout(120)
class TermRecordTest {
  @TempDir Path folder;

  @Test
  void aCandidateIsStoppedOnceItsTermCannotBeRecordedAndNotWhileThatIsSlow() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      cluster.mute((_, message) -> message instanceof LogClaim.Ask || message instanceof RaftCall);
      leader.stop();
      TestNode node =
          Collections.max(
              cluster.others(leader), Comparator.comparing(one -> one.ledger().server().end()));
      RatisServer candidate = node.ledger().server();
      long term = candidate.term();
      int id = node.id();
      Path pipe = pipeAt(node.folder.resolve(RaftFolder.LOG + "/raft-meta.tmp"));
      try {
        // Without claims there is no succession, so the election is left to Ratis's own thread.
        cluster.mute(
            (from, message) ->
                message instanceof LogClaim.Ask || (from != id && message instanceof RaftCall));
        await("a new term", () -> candidate.term() > term);

        candidate.checkTermIsRecorded();
        candidate.checkTermIsRecorded();

        assertThat(candidate.trouble()).isNull();
      } finally {
        release(pipe);
      }
      await("its restart", () -> node.ledger().server() != candidate);
      assertThat(candidate.trouble()).contains("could not record term");
    }
  }

  private static Path pipeAt(Path path) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("mkfifo", path.toString()).start().waitFor()).isZero();
    return path;
  }

  private static void release(Path pipe) throws IOException {
    try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      Files.deleteIfExists(pipe);
    }
  }
}

package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.CatalogCommand;

/**
 * Ratis hides any error as it closes a full log file. That does no harm only because the file's
 * last entry has had a sync of its own by then, even if the roll and later entries are waiting.
 */
class LogRollTest {
  @TempDir Path folder;

  @Test
  void aFailedSyncJustBeforeARollStopsTheVoterAndCommitsNothing() {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode node = cluster.node(0);
      RatisServer server = node.ledger().server();
      CompletableFuture<Void> first = node.stallDisk();
      append(node, server, 1);
      await("the first sync", () -> first.getNumberOfDependents() > 0);
      long last = append(node, server, 600_000);
      append(node, server, 600_000);
      CompletableFuture<Void> second = node.stallDisk();

      first.complete(null);
      await("the second sync", () -> second.getNumberOfDependents() > 0);
      assertThat(server.commitIndex()).isLessThan(last);
      second.completeExceptionally(new IOException("Input/output error"));

      await("a failure", () -> server.trouble() != null);
      assertThat(server.commitIndex()).isLessThan(last);
    }
  }

  /** Returns the entry's index, once it is queued for the disk. */
  private static long append(TestNode node, RatisServer server, int chars) {
    long index = server.end().index() + 1;
    var _ = node.ledger().propose(new CatalogCommand.SetProperty("p" + index, "x".repeat(chars)));
    await("entry " + index, () -> server.end().index() >= index);
    return index;
  }
}

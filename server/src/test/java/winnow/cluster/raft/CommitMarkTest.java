package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.base.host.Shortage;
import winnow.cluster.raft.log.CommitMark;

/** The ledger while the commit mark's file hangs or fails, and the log's files work. */
@Timeout(180)
class CommitMarkTest {
  @TempDir Path folder;

  @Test
  void threeVotersGoOnWhileTheirMarksHangAndTheMarksCatchUp() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = settle(cluster);
      long before = write(leader, 1);
      CompletableFuture<Void> release = new CompletableFuture<>();
      cluster.nodes.forEach(node -> node.beforeMarks(release::join));
      long last;
      try {
        assertThat(write(leader, 3)).isGreaterThan(before);
        last = retry(leader.ledger()::read).index();
      } finally {
        release.complete(null);
      }
      await("the mark", () -> markOf(leader).index() >= last);
    }
  }

  /** A voter waits for its first mark, since the file may hold an exact one. */
  @Test
  void aLeaderThatCannotApplyWhatIsCommittedGivesWay() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode sick = cluster.others(settle(cluster)).getFirst();
      TestNode well = cluster.others(sick).getFirst();
      sick.stop();
      new LocalDisk(sick.folder).delete(CommitMark.FILE);
      long before = write(well, 1);
      CompletableFuture<Void> release = new CompletableFuture<>();
      sick.beforeMarks(release::join);
      try {
        sick.start();
        await("its start", sick::serves);
        await("its log", sick::isCurrent);
        RatisServer server = sick.ledger().server();
        while (!server.leads()) {
          cluster.leader().ledger().server().handOver(sick.id()).exceptionally(_ -> null).join();
        }

        assertThat(write(well, 1)).isGreaterThan(before);
      } finally {
        release.complete(null);
      }
    }
  }

  @Test
  void aSoleVoterGoesOnAfterOneMarkFoundNoDescriptor() {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode node = cluster.node(0);
      long before = write(node, 1);
      AtomicBoolean due = new AtomicBoolean(true);
      node.beforeMarks(
          () -> {
            if (due.getAndSet(false)) {
              throw Shortage.orFailure(new IOException("Too many open files"));
            }
          });

      assertThat(write(node, 1)).isGreaterThan(before);
      assertThat(due).isFalse();
    }
  }

  private static TestNode settle(TestCluster cluster) {
    for (TestNode node : cluster.nodes) {
      await("a whole log", node::hasWholeLog);
    }
    TestNode leader = cluster.leader();
    TestCluster.awaitState(leader, state -> state.cluster().voters().size() == 3);
    write(leader, 1);
    for (TestNode node : cluster.nodes) {
      await("a lazy mark", () -> markOf(node).index() >= 0 && !markOf(node).exact());
    }
    return leader;
  }

  private static CommitMark markOf(TestNode node) {
    return CommitMark.read(new LocalDisk(node.folder));
  }
}

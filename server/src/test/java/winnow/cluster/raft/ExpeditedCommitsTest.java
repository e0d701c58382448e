package winnow.cluster.raft;

import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.write;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("alone")
class ExpeditedCommitsTest {
  @TempDir Path folder;

  /** Two followers of four would rest for 30 ms after each entry, so six would take 150 ms. */
  @Test
  void noFollowerRestsBetweenEntries() {
    try (TestCluster cluster = new TestCluster(folder, 5, 2, Map.of())) {
      cluster.nodes.forEach(node -> awaitState(node, one -> one.cluster().voters().size() == 5));
      await("six entries reach every log in turn, within 140 ms", () -> millisOfSix(cluster) < 140);
    }
  }

  private static long millisOfSix(TestCluster cluster) {
    TestNode leader = cluster.leader();
    List<TestNode> followers = cluster.others(leader);
    Stopwatch time = Stopwatch.createStarted();
    for (int entry = 0; entry < 6; entry++) {
      leader.ledger().expedite();
      write(leader, 1);
      long end = logEnd(leader);
      while (followers.stream().anyMatch(node -> logEnd(node) < end)
          && time.elapsed().toMillis() < 1_000) {
        LockSupport.parkNanos(200_000);
      }
    }
    return time.elapsed().toMillis();
  }

  private static long logEnd(TestNode node) {
    RatisServer server = node.ledger().server();
    return server == null ? -1 : server.end().index();
  }
}

package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import winnow.KnownBug;

@Timeout(120)
class SlowElectionTest {
  /** A voter records a term with three syncs, here of 1 s each. */
  private static final long TERM_MILLIS = 3_000;

  @Test
  void slowVotersReplaceTheirLeaderWithinFifteenSeconds(@TempDir Path folder) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> TestCluster.await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      List<TestNode> rest = cluster.others(leader);
      TestCluster.write(leader, 1);
      rest.forEach(node -> node.delayTerms(TERM_MILLIS));
      leader.stop();

      Thread.sleep(Duration.ofSeconds(15));
      boolean led = rest.stream().anyMatch(node -> node.ledger().leads());
      rest.forEach(node -> node.delayTerms(0));
      TestCluster.write(rest.getFirst(), 1);

      String bug = "a leader among slow voters";
      KnownBug.shows(bug, () -> assertThat(led).as(bug).isTrue());
    }
  }
}

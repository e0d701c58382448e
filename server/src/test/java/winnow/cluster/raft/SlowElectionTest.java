package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SlowElectionTest {
  /** A voter records a term with three syncs, here of 1 s each. */
  private static final long TERM_MILLIS = 3_000;

  @Test
  void slowVotersReplaceTheirLeaderWithinFifteenSeconds(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> TestCluster.await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      List<TestNode> rest = cluster.others(leader);
      TestCluster.write(leader, 1);
      rest.forEach(node -> node.delayTerms(TERM_MILLIS));
      leader.stop();

      Stopwatch waited = Stopwatch.createStarted();
      TestCluster.await("a leader", () -> rest.stream().anyMatch(node -> node.ledger().leads()));
      Duration took = waited.elapsed();
      rest.forEach(node -> node.delayTerms(0));
      TestCluster.write(rest.getFirst(), 1);

      assertThat(took).isLessThan(Duration.ofSeconds(15));
    }
  }

  /** A slow voter that won would hand over, and then win again. */
  @Test
  void aSlowVoterLeavesTheLeadToTheQuickOneThatItHandedOverTo(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> TestCluster.await("a whole log", node::hasWholeLog));
      TestNode slow = cluster.leader();
      TestNode quick = cluster.others(slow).getFirst();
      cluster.others(slow).getLast().stop();
      TestCluster.write(quick, 1);
      long term = slow.ledger().server().term();
      slow.delayTerms(TERM_MILLIS / 2);

      TestCluster.await(
          "the hand-over",
          () -> {
            var _ = slow.ledger().server().handOver(quick.id());
            return slow.ledger().server().term() > term;
          });

      TestCluster.write(quick, 1);
      assertThat(quick.ledger().server().leads()).isTrue();
    }
  }
}

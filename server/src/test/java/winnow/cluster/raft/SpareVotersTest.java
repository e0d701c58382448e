package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.cluster.ledger.MemberCommand;

/** Eleven members with an F of 1 have five voters, of which one is spare. */
class SpareVotersTest {
  private static final Duration LONGER_THAN_ITS_WAIT = Duration.ofSeconds(8);

  @TempDir Path folder;

  private TestCluster fiveVoters() {
    TestCluster cluster = new TestCluster(folder, 11, 1, Map.of());
    cluster.nodes.forEach(node -> awaitState(node, state -> state.cluster().voters().size() == 5));
    return cluster;
  }

  /** The leader comes first. */
  private static List<TestNode> voters(TestCluster cluster) {
    TestNode leader = cluster.leader();
    List<Integer> ids = leader.ledger().state().cluster().voters();
    return Stream.concat(Stream.of(leader), cluster.others(leader).stream())
        .filter(node -> ids.contains(node.id()))
        .toList();
  }

  @Test
  void afterAPowerCutTheVotersDoWithoutADeadLeaderBesideARestoredDisk() {
    try (TestCluster cluster = fiveVoters()) {
      List<TestNode> voters = voters(cluster);
      TestNode restored = voters.get(1);
      restored.stop();
      Path copy = restored.backUp();
      restored.start();
      await("it votes again", restored::runsRaft);
      write(restored, 1);
      voters.get(3).stop();
      voters.get(4).stop();
      long version = write(voters.getFirst(), 20);
      cluster.nodes.forEach(TestNode::powerOff);
      restored.restore(copy);

      cluster.others(voters.getFirst()).forEach(TestNode::start);

      assertThat(version(voters.get(4))).isEqualTo(version);
      voters.getFirst().start();
      long later = write(voters.get(4), 1);
      assertThat(version(voters.getFirst())).isEqualTo(later);
    }
  }

  @Test
  void theyWaitIfMoreAreDeadThanAreSpare() throws InterruptedException {
    try (TestCluster cluster = fiveVoters()) {
      List<TestNode> voters = voters(cluster);
      long version = write(voters.getFirst(), 1);
      cluster.nodes.forEach(TestNode::powerOff);

      cluster.others(voters.get(0), voters.get(1)).forEach(TestNode::start);
      Thread.sleep(LONGER_THAN_ITS_WAIT);

      assertThat(voters.get(2).awaited()).hasSize(2);
      assertThat(voters.subList(2, 5)).noneMatch(TestNode::runsRaft);
      voters.get(1).start();
      assertThat(version(voters.get(2))).isEqualTo(version);
    }
  }

  @Test
  void noneIsSpareWhileTheyAreFewerThanARaisedFNeeds() throws InterruptedException {
    try (TestCluster cluster = fiveVoters()) {
      List<TestNode> voters = voters(cluster);
      cluster.others(voters.toArray(TestNode[]::new)).forEach(TestNode::stop);
      retry(() -> voters.getFirst().ledger().propose(new MemberCommand.SetTolerance(2)));
      voters.forEach(node -> awaitState(node, state -> state.cluster().tolerance() == 2));
      voters.forEach(TestNode::powerOff);

      voters.subList(1, 5).forEach(TestNode::start);
      Thread.sleep(LONGER_THAN_ITS_WAIT);

      assertThat(voters.get(1).awaited()).hasSize(1);
      assertThat(voters.subList(1, 5)).noneMatch(TestNode::runsRaft);
    }
  }
}

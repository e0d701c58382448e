package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.restart.LogClaim;

class EarlyAnswersTest {
  @Test
  void aLeaderThatIsGivenUpWhileItRunsIsOutrankedAndComesBack(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      TestNode asker = cluster.others(leader).getFirst();
      TestNode other = cluster.others(leader).getLast();
      String name = Integer.toString(leader.id());
      Incarnation led = leader.claim().incarnation();
      long before = write(leader, 1);
      cluster.nodes.forEach(each -> assertThat(version(each)).isEqualTo(before));
      cluster.isolate(leader);
      asker.powerOff();
      asker.start();
      await("the wait", () -> asker.awaited().equals(List.of(name)));

      assertThat(asker.giveUp(name).describe()).doesNotContain("damage");

      long version = write(asker, 1);
      assertThat(other.claim().known().getOrDefault(leader.id(), Incarnation.NONE))
          .isGreaterThan(led);
      cluster.heal();
      assertThat(version(leader)).isEqualTo(version);
      await(
          "its vote",
          () -> {
            LogClaim claim = leader.claim();
            return claim.incarnation().outranks(led)
                && claim.status().trust() == LogStatus.Trust.CURRENT;
          });
      other.stop();
      assertThat(write(leader, 1)).isGreaterThan(version);
    }
  }

  /** Its process may only be frozen, on a machine that has lost the address. */
  @Test
  void aLeaderWhoseAddressAnEmptyNodeHasIsOutranked(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      List<TestNode> others = cluster.others(leader);
      int id = leader.id();
      Incarnation led = leader.claim().incarnation();
      long version = write(leader, 1);
      cluster.nodes.forEach(each -> assertThat(version(each)).isEqualTo(version));
      cluster.nodes.forEach(TestNode::powerOff);
      leader.wipe();

      leader.start(cluster.links(), null);
      others.forEach(TestNode::start);

      assertThat(version(others.getFirst())).isEqualTo(version);
      assertThat(others.getFirst().claim().known().getOrDefault(id, Incarnation.NONE))
          .isGreaterThan(led);
    }
  }

  /** Only its first answer could show an entry that it then committed with the early one. */
  @Test
  void aLeaderThatRestartsAfterItsAnswerIsAwaitedAgain(@TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode leader = cluster.leader();
      List<TestNode> others = cluster.others(leader);
      TestNode asker = others.getFirst();
      int leaderId = leader.id();
      int askerId = asker.id();
      List<Integer> late = List.of(others.get(2).id(), others.get(3).id());
      Incarnation led = leader.claim().incarnation();
      long version = write(leader, 1);
      cluster.nodes.forEach(each -> assertThat(version(each)).isEqualTo(version));
      asker.powerOff();
      cluster.cut((from, to) -> from == askerId && late.contains(to));
      asker.start();
      await("the early answers", () -> asker.awaited().size() == late.size());

      // Nobody is elected, so the others stay in the leader's term.
      cluster.muteAll(RaftCall.class);
      cluster.cut((from, to) -> from == askerId && (late.contains(to) || to == leaderId));
      leader.powerOff();
      leader.start();
      await(
          "news of the restart",
          () -> asker.claim().known().getOrDefault(leaderId, led).outranks(led));
      cluster.cut((from, to) -> from == askerId && to == leaderId);

      List<String> ofLeader = List.of(Integer.toString(leaderId));
      await("the late answers", () -> asker.runsRaft() || asker.awaited().equals(ofLeader));
      assertThat(asker.runsRaft()).isFalse();
      cluster.heal();
      assertThat(version(asker)).isEqualTo(version);
    }
  }

  /** The last one may have led, and committed an entry with the early one after its answer. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anAnswerFromBeforeAVoterWasLostOrRestartedProvesNoFloor(boolean lost, @TempDir Path folder) {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode asker = cluster.node(0);
      TestNode early = cluster.node(1);
      TestNode last = cluster.node(2);
      List<String> ofEarly = List.of(Integer.toString(early.id()));
      List<String> ofLast = List.of(Integer.toString(last.id()));
      long version = write(asker, 1);
      cluster.nodes.forEach(each -> assertThat(version(each)).isEqualTo(version));
      cluster.nodes.forEach(TestNode::powerOff);
      asker.start();
      early.start();
      await("the early answer", () -> asker.awaited().equals(ofLast));
      early.powerOff();

      if (lost) {
        assertThat(asker.giveUp(ofLast.getFirst()).describe()).doesNotContain("damage");
      } else {
        last.start();
      }

      await("a wait for a new answer", () -> asker.awaited().equals(ofEarly));
      assertThat(asker.runsRaft()).isFalse();
      early.start();
      if (lost) {
        last.start();
      }
      assertThat(version(asker)).isEqualTo(version);
    }
  }
}

package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.KnownBug;
import winnow.TestPorts;
import winnow.base.host.Disk;
import winnow.base.host.LocalDisk;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.membership.NodeIdentity;

/** A restart waits for no node or address that has left the cluster. */
class RestartTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aSoleVoterThatCrashesJustAfterADrainServesAgain(int drained) {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode leaving = cluster.node(drained);
      TestNode staying = cluster.node(1 - drained);
      int id = leaving.id();
      long version = write(staying, 1);
      retry(() -> staying.ledger().propose(new MemberCommand.SetPhase(id, Member.Phase.DRAINING)));
      awaitState(staying, state -> !state.cluster().voters().contains(id));
      // Nothing here moves the founder's key range away.
      staying.ledger().propose(new MemberCommand.SetPhase(id, Member.Phase.RETIRED));
      awaitState(staying, state -> state.cluster().isRetired(id));
      leaving.stop();

      staying.crashSoon();
      staying.start();

      assertThat(version(staying)).isEqualTo(version);
    }
  }

  /** Or it could not call that one after a crash. */
  @Test
  void aNodesPapersSoonKnowANewMember() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode second = cluster.node(1);
      cluster.add("");
      awaitState(second, state -> state.cluster().members().size() == 3);

      second.crashSoon();

      assertThat(second.knownMembers()).isEqualTo(3);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"a,b", "a${user.name}b"})
  void aVoterKeepsItsLogInAFolderOfAnyName(String name) {
    try (TestCluster cluster = new TestCluster(folder.resolve(name), 1)) {
      TestNode voter = cluster.node(0);
      long version = write(voter, 1);

      voter.stop();
      assertThat(folder.toFile().list()).containsExactly(name);
      voter.start();

      assertThat(version(voter)).isEqualTo(version);
    }
  }

  @Test
  void aMemberWithoutAVoteDoesNotHoldBackAVoterThatHasMoved() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode voter = cluster.node(0);
      long version = move(cluster, voter);

      voter.stop();
      voter.start();

      assertThat(version(voter)).isEqualTo(version);
    }
  }

  @Test
  void allRestartWithTheirFirstOptionsAfterOneHasMoved() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<String> first = cluster.links();
      cluster.nodes.forEach(TestNode::stop);
      cluster.nodes.forEach(node -> node.start(first, null));
      cluster.nodes.forEach(
          node -> await("a whole log", () -> node.serves() && node.hasWholeLog()));
      long version = move(cluster, cluster.node(0));

      cluster.nodes.forEach(TestNode::stop);
      cluster.nodes.forEach(node -> node.start(first, null));

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  @Test
  void aSoleVoterDoesNotWaitForANewcomerThatFailedToStart() {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode founder = cluster.node(0);
      Member.Place never = TestNode.place(TestPorts.freeAddress(), "");
      founder.ledger().propose(new MemberCommand.Join(2, never, true)).join();
      awaitState(founder, state -> !state.cluster().isUp(2));
      long version = write(founder, 1);
      founder.stop();

      founder.start();

      assertThat(version(founder)).isEqualTo(version);
      founder.stop();
      founder.start(cluster.links(), null);
      assertThat(version(founder)).as("with its own address as a seed").isEqualTo(version);
    }
  }

  /** The image is from before the newcomer was marked down, or from after it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageWaitsForANewcomerThatWasUpOrThatItsOptionsName(boolean down) {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode founder = cluster.node(0);
      String planned = TestPorts.freeAddress();
      founder.holdClock(!down);
      retry(
          () ->
              founder
                  .ledger()
                  .propose(new MemberCommand.Join(2, TestNode.place(planned, ""), true)));
      awaitState(founder, state -> state.cluster().isUp(2) != down);
      founder.stop();
      founder.holdClock(false);

      founder.start(down ? List.of(planned) : List.of(), null);

      await("service or a long wait", () -> founder.serves() || founder.giveUp().isNotable());
      assertThat(founder.awaited()).containsExactly("2");
    }
  }

  @Test
  void anImageWaitsForAFailedNewcomerThatHasLeftTheAddressInItsOptions() {
    try (TestCluster cluster = new TestCluster(folder, Map.of())) {
      TestNode founder = cluster.node(0);
      List<String> planned = List.of(TestPorts.freeAddress());
      founder.start(planned, new RaftLedger.Founding(0));
      Member.Place first = TestNode.place(planned.getFirst(), "");
      Member.Place second = TestNode.place(TestPorts.freeAddress(), "");
      retry(() -> founder.ledger().propose(new MemberCommand.Join(2, first, true)));
      await("its papers", () -> founder.knownMembers() == 2);
      retry(() -> founder.ledger().propose(new MemberCommand.Move(2, second)));
      awaitState(founder, state -> !state.cluster().isUp(2));
      founder.stop();

      founder.start(planned, null);

      await("service or a long wait", () -> founder.serves() || founder.giveUp().isNotable());
      assertThat(founder.awaited()).containsExactly("2");
    }
  }

  @Test
  void aNewcomerThatStaysDownIsRetired() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode node = cluster.node(0);
      Member.Place never = TestNode.place(TestPorts.freeAddress(), "");
      retry(() -> node.ledger().propose(new MemberCommand.Join(2, never, true)));
      awaitState(node, state -> !state.cluster().isUp(4));

      await(
          "its retirement",
          () -> {
            cluster.nodes.forEach(each -> each.skip(200));
            return node.ledger().state().cluster().isRetired(4);
          });

      assertThat(node.ledger().state().cluster().active()).hasSize(3);
    }
  }

  @Test
  void aFounderRestartsWithItsFirstOptionsAfterAnotherHasMoved() {
    try (TestCluster cluster = new TestCluster(folder, Map.of())) {
      TestNode founder = cluster.node(0);
      TestNode second = new TestNode(cluster, folder.resolve("second"), "");
      cluster.nodes.add(second);
      List<String> first = cluster.links();
      founder.start(first, new RaftLedger.Founding(0));
      second.start(first, null);
      write(second, 1);
      long version = move(cluster, second);

      founder.stop();
      founder.start(first, null);

      assertThat(version(founder)).isEqualTo(version);
    }
  }

  /** The papers are put back to what a crash just before their next save leaves. */
  @Test
  void aSoleVoterThatCrashesAsADrainEndsServesAgain() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode staying = cluster.node(0);
      int id = cluster.node(1).id();
      await("its papers", () -> staying.knownMembers() == 2);
      Disk disk = new LocalDisk(staying.folder);
      NodeIdentity papers = NodeIdentity.load(disk);
      retry(() -> staying.ledger().propose(new MemberCommand.SetPhase(id, Member.Phase.DRAINING)));
      awaitState(staying, state -> state.cluster().isRetired(id));
      cluster.nodes.forEach(TestNode::stop);
      papers.saveWithSpare(disk);

      staying.start();

      await("service or a long wait", () -> staying.serves() || staying.giveUp().isNotable());
      assertThat(staying.awaited()).isEmpty();
      write(staying, 1);
    }
  }

  @Test
  void aVoterThatJoinedByAFormerAddressRestartsWithTheOthers() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      List<String> first = cluster.links();
      move(cluster, cluster.node(1));
      TestNode third = new TestNode(cluster, folder.resolve("third"), "");
      cluster.nodes.add(third);
      third.start(first, null);
      awaitState(third, state -> state.cluster().voters().size() == 3);
      await("a whole log", third::hasWholeLog);
      cluster.nodes.forEach(TestNode::stop);

      cluster.others(third).forEach(TestNode::start);
      third.start(first, null);

      showsAWait(third, first.get(1));
    }
  }

  private static void showsAWait(TestNode node, String departed) {
    List<String> alone = List.of(departed);
    await(
        "service or a long wait",
        () -> node.serves() || (node.giveUp().isNotable() && node.awaited().equals(alone)));
    KnownBug.shows("the awaited", () -> assertThat(node.awaited()).as("the awaited").isEmpty());
  }

  /** Returns once all have applied the move. */
  private static long move(TestCluster cluster, TestNode node) {
    node.stop();
    node.move();
    node.start();
    long version = write(node, 1);
    cluster.nodes.forEach(each -> assertThat(version(each)).isEqualTo(version));
    return version;
  }
}

package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.nextChange;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.Settings;
import winnow.base.row.Field;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommand;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.ExtentCommand;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.OrderCommand.Length;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.OrderCommand.Step;
import winnow.cluster.ledger.ShardCommand;
import winnow.cluster.ledger.WatermarkObservation;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.relay.Proposer;
import winnow.cluster.raft.relay.RelayTree;

/** Reads, proposals and membership, on real Ratis servers. */
class RaftLedgerTest {
  @TempDir Path folder;

  @Test
  void everyNodeOfARelayTreeSeesEachCommitAndOutlivesItsRelay() {
    Map<String, String> relayed = Map.of("judge.directNodes", "12");
    try (TestCluster cluster = new TestCluster(folder, 16, 1, relayed)) {
      for (TestNode node : cluster.nodes) {
        long version = write(node, 1);
        cluster.nodes.forEach(reader -> assertThat(version(reader)).isEqualTo(version));
      }
      TestNode leader = cluster.leader();
      LedgerState state = leader.ledger().state();
      assertThat(cluster.nodes.stream().filter(node -> !node.files("raft-meta").isEmpty()))
          .hasSize(7);

      RelayTree tree = new RelayTree(state.cluster(), new Settings(relayed));
      TestNode leaf =
          cluster.others(leader).stream()
              .filter(node -> tree.parentOf(node.id(), leader.id()) != leader.id())
              .findAny()
              .orElseThrow();
      assertQuietEntriesCostOnlyTheirWriters(cluster, leaf);
      int relay = tree.parentOf(leaf.id(), leader.id());
      cluster.cut((from, to) -> from == relay || to == relay);
      long version = write(leader, 1);

      assertThat(version(leaf)).isEqualTo(version);
      assertThat(awaitState(leaf, s -> !s.cluster().isUp(relay)).cluster().isUp(leaf.id()))
          .isTrue();
    }
  }

  private static void assertQuietEntriesCostOnlyTheirWriters(TestCluster cluster, TestNode writer) {
    Ledger leader = cluster.leader().ledger();
    List<Field> fields = List.of(new Field("k", Type.INT8, true));
    long table =
        retry(() -> leader.propose(new CatalogCommand.CreateTable("t", fields, List.of(0))));
    List<Integer> holders = cluster.nodes.stream().map(TestNode::id).limit(3).toList();
    long extent = retry(() -> leader.propose(new ExtentCommand.Open(table, writer.id(), holders)));
    long current = 0;
    int cuts = 50;
    for (int rows = 1; rows <= cuts; rows++) {
      var numbering = new Numbering(List.of(new Length(extent, rows)), List.of(), extent);
      retry(
          () ->
              leader.propose(
                  new Step(List.of(), numbering, false, new WatermarkObservation(0, 0, 0))));
      long numbered = rows;
      awaitState(writer, state -> state.order().numbered() == numbered);
      current +=
          cluster.nodes.stream()
              .filter(n -> n.ledger().state().order().numbered() == numbered)
              .count();
    }
    // The leader, a relay and the writer have each cut at once. Others have it only after a beat.
    assertThat(current).isLessThan((long) cuts * cluster.nodes.size() / 2);
    for (TestNode reader : cluster.nodes) {
      retry(reader.ledger()::read);
      LedgerState fresh = retry(() -> reader.ledger().replica().awaitCommitted(5_000));
      assertThat(fresh.order().numbered()).isEqualTo(cuts);
    }
  }

  @Test
  void aRejectedCommandFailsWithItsOwnErrorOnAnyNode() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode follower = cluster.node(1);
      Command change = nextChange(retry(follower.ledger()::read));
      long index = retry(() -> follower.ledger().propose(change));

      assertThat(follower.ledger().state().keyMap().version()).isEqualTo(index);
      assertThatThrownBy(() -> retry(() -> follower.ledger().propose(change)))
          .hasMessage("the key map has changed");
    }
  }

  @Test
  void aHugeCommandOutlivesARestartAndALargerOneIsRefused() {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode node = cluster.node(0);
      String zone = "z".repeat(Proposer.MAX_COMMAND_BYTES - 100);
      retry(
          () ->
              node.ledger().propose(new MemberCommand.Move(1, TestNode.place(node.link(), zone))));
      long version = write(node, 1);
      Command larger = new MemberCommand.Move(1, TestNode.place(node.link(), zone + zone));
      assertThatThrownBy(() -> retry(() -> node.ledger().propose(larger)))
          .hasMessageContaining("is over");
      node.stop();
      node.start();

      assertThat(version(node)).isEqualTo(version);
    }
  }

  @Test
  void aLeaderThatIsCutOffRefusesReadsWhileTheOthersGoOn() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode old = cluster.leader();
      write(old, 1);
      Command change = nextChange(old.ledger().state());
      cluster.isolate(old);
      CompletableFuture<?> read = old.ledger().read();
      CompletableFuture<?> proposal = old.ledger().propose(change);
      TestNode other = cluster.others(old).getFirst();
      long version = write(other, 2);

      for (CompletableFuture<?> call : List.of(read, proposal)) {
        assertThatThrownBy(() -> WinnowException.await(call))
            .isInstanceOfSatisfying(
                WinnowException.class,
                error -> assertThat(error.state()).isEqualTo(SqlState.UNAVAILABLE));
      }
      awaitState(other, state -> !state.cluster().isUp(old.id()));
      cluster.heal();
      assertThat(version(old)).isEqualTo(version);
      awaitState(other, state -> state.cluster().active().stream().allMatch(Member::up));
    }
  }

  @Test
  void aBusyLeaderThatKeepsOnlyAMinorityStepsDown() {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      TestNode leader = cluster.leader();
      List<Integer> side = List.of(leader.id(), cluster.others(leader).getFirst().id());
      cluster.cut((from, to) -> side.contains(from) != side.contains(to));

      await(
          "its resignation",
          () -> {
            leader.ledger().propose(new MemberCommand.SetWritable(1, true));
            return !leader.ledger().leads();
          });
      assertThat(write(cluster.others(leader).getLast(), 1)).isPositive();
    }
  }

  @Test
  void theOnlyVoterThatALeaderStillReachesSucceedsItBeforeAChangeIsRefused() {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      TestNode leader = cluster.leader();
      write(leader, 1);
      int old = leader.id();
      List<TestNode> others = cluster.others(leader);
      int bridge = others.getFirst().id();
      int absent = others.getLast().id();
      cluster.cut(
          (from, to) ->
              from == absent
                  || to == absent
                  || (from == old && to != bridge)
                  || (to == old && from != bridge));
      // Now the bridge has the only log that can win, and the old leader's is as recent.
      leader.ledger().propose(new MemberCommand.SetWritable(old, true));

      WinnowException.await(
          others.get(1).ledger().propose(new MemberCommand.SetWritable(bridge, true)));

      assertThat(cluster.leader().id()).isEqualTo(bridge);
    }
  }

  @Test
  void aNodeThatCannotReachTheLeaderIsServedThroughAnother() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      TestNode far = cluster.others(leader).getFirst();
      List<Integer> ends = List.of(leader.id(), far.id());
      cluster.cut((from, to) -> ends.contains(from) && ends.contains(to));

      assertThat(write(far, 3)).isEqualTo(version(leader));
    }
  }

  @Test
  void aNodeThatReachesOnlyTheLeaderReadsThroughIt() {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      TestNode leader = cluster.leader();
      TestNode far = cluster.others(leader).getFirst();
      int lead = leader.id();
      int lone = far.id();
      cluster.cut((from, to) -> (from == lone && to != lead) || (to == lone && from != lead));

      assertThat(write(leader, 1)).isEqualTo(version(far));
    }
  }

  @Test
  void aNodeThreeHopsFromTheLeaderIsUpUntilItFallsSilent() {
    try (TestCluster cluster = new TestCluster(folder, 4, 0, Map.of())) {
      TestNode leader = cluster.leader();
      List<Integer> chain =
          Stream.concat(Stream.of(leader), cluster.others(leader).stream())
              .map(TestNode::id)
              .toList();
      int last = chain.getLast();
      BiPredicate<Integer, Integer> apart =
          (from, to) -> Math.abs(chain.indexOf(from) - chain.indexOf(to)) > 1;
      BiPredicate<Integer, Integer> lastGone = apart.or((from, to) -> from == last || to == last);
      cluster.cut(lastGone);
      awaitState(leader, state -> !state.cluster().isUp(last));

      cluster.cut(apart);
      awaitState(leader, state -> chain.stream().allMatch(state.cluster()::isUp));

      cluster.cut(lastGone);
      assertThat(
              awaitState(leader, state -> !state.cluster().isUp(last)).cluster().isUp(leader.id()))
          .isTrue();
    }
  }

  @Test
  void aNodeCutOffFromTheOnlyVoterIsServedThroughANonVoter() {
    try (TestCluster cluster = new TestCluster(folder, 3, 0, Map.of())) {
      TestNode far = cluster.node(1);
      awaitState(far, state -> state.cluster().active().size() == 3);
      List<Integer> ends = List.of(1, far.id());
      cluster.cut((from, to) -> ends.contains(from) && ends.contains(to));

      assertThat(write(far, 3)).isEqualTo(version(cluster.node(0)));
    }
  }

  @Test
  void anEmptyDiskRetiresTheMemberAtItsAddressAndTakesItsVote() {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 1, Map.of("ledger.snapshot_entries", "10"))) {
      TestNode founder = cluster.node(0);
      long version = write(founder, 40);
      founder.stop();
      founder.wipe();
      founder.start(cluster.links(), null);

      LedgerState state = awaitState(founder, s -> s.cluster().voters().equals(List.of(2, 3, 4)));
      assertThat(state.cluster().member(1).phase()).isEqualTo(Member.Phase.RETIRED);
      assertThat(state.cluster().tolerance()).isEqualTo(1);
      cluster.node(1).stop();
      assertThat(version(founder)).isEqualTo(version);
    }
  }

  @Test
  void restartedVotersDoNotWaitForOneWhoseDiskWasEmptied() {
    try (TestCluster cluster = new TestCluster(folder, 3, 1, Map.of())) {
      TestNode leader = cluster.leader();
      TestNode emptied = cluster.others(leader).getFirst();
      long version = write(leader, 1);
      int old = emptied.id();
      emptied.stop();
      emptied.wipe();
      // So that it cannot take over the vote.
      emptied.stallDisk().completeExceptionally(new IOException("No space left on device"));
      emptied.start(cluster.links(), null);
      for (TestNode node : cluster.nodes) {
        awaitState(node, state -> state.cluster().isRetired(old));
      }

      cluster.nodes.forEach(TestNode::stop);
      cluster.nodes.forEach(TestNode::start);

      assertThat(version(leader)).isEqualTo(version);
    }
  }

  @Test
  void aLeaderWhoseDiskHangsHandsOver() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode stuck = cluster.leader();
      TestNode other = cluster.others(stuck).getFirst();
      long before = write(other, 1);
      stuck.stallDisk();

      assertThat(write(other, 2)).isGreaterThan(before);
      assertThat(other.ledger().leader()).isNotEqualTo(stuck.id());
    }
  }

  @Test
  void aVoterWhoseLogFailsVotesAgainSoonAfterItsDiskRecovers() {
    try (TestCluster cluster = new TestCluster(folder, 3, 1, Map.of())) {
      TestNode leader = cluster.leader();
      TestNode failing = cluster.others(leader).get(0);
      failing.stallDisk().completeExceptionally(new IOException("No space left on device"));
      await("the failure", () -> write(leader, 1) > 0 && failing.hasHitGate());
      failing.stallDisk().complete(null);
      cluster.others(leader).get(1).stop();

      assertThat(CompletableFuture.supplyAsync(() -> write(failing, 1)))
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }

  @Test
  void aFounderThatIsSlowToStartKeepsItsLog() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, Map.of("ledger.voter_away_ms", "100"))) {
      TestNode founder = cluster.node(0);
      CompletableFuture<Void> disk = founder.stallDisk();
      founder.start(List.of(), new RaftLedger.Founding(0));
      Thread.sleep(1500);
      disk.complete(null);

      assertThat(write(founder, 20)).isPositive();
      assertThat(founder.files("log_")).isNotEmpty();
    }
  }

  @Test
  void aVoterThatStaysAwayIsReplaced() {
    try (TestCluster cluster =
        new TestCluster(folder, 4, 1, Map.of("ledger.voter_away_ms", "1500"))) {
      TestNode leader = cluster.leader();
      leader.stop();
      TestNode other = cluster.others(leader).getFirst();

      Cluster after = awaitState(other, s -> !s.cluster().member(leader.id()).voter()).cluster();
      assertThat(after.voters()).hasSize(3);
      leader.start();
      await("the old log to go", () -> !Files.exists(leader.folder.resolve(RaftFolder.ROOT)));
      assertThat(write(leader, 1)).isEqualTo(version(other));
    }
  }

  @Test
  void aNewVoterThatDiesIsGivenUpWhileTheLeaderIsBusy() {
    try (TestCluster cluster = new TestCluster(folder, 3, 1, Map.of())) {
      TestNode leader = cluster.leader();
      TestNode doomed = cluster.add("");
      write(doomed, 1);
      TestNode spare = cluster.add("");
      write(spare, 1);
      // Its Raft log cannot start, so it stays a newcomer until it dies.
      doomed.stallDisk().completeExceptionally(new IOException("No space left on device"));
      int leaving = cluster.others(leader).getFirst().id();
      retry(
          () ->
              leader.ledger().propose(new MemberCommand.SetPhase(leaving, Member.Phase.DRAINING)));
      await("the call to vote", () -> write(leader, 1) > 0 && doomed.hasHitGate());
      doomed.stop();

      int heir = spare.id();
      await(
          "another voter",
          () -> write(leader, 1) > 0 && leader.ledger().state().cluster().member(heir).voter());
    }
  }

  @Test
  void aRetiredVoterThatCannotBeReplacedVotesButDoesNotServe() {
    try (TestCluster cluster = new TestCluster(folder, 3, 1, Map.of())) {
      TestNode retired = cluster.leader();
      List<TestNode> others = cluster.others(retired);
      TestNode absent = cluster.add("");
      write(absent, 1);
      absent.stop();
      awaitState(retired, state -> !state.cluster().isUp(absent.id()));
      Command retire = new MemberCommand.SetPhase(retired.id(), Member.Phase.RETIRED);
      retry(() -> others.getFirst().ledger().propose(retire));
      awaitState(retired, state -> state.cluster().isRetired(retired.id()));

      assertThatThrownBy(() -> WinnowException.await(retired.ledger().read()))
          .hasMessageContaining("has been retired");
      await("another leader", () -> others.stream().anyMatch(node -> node.ledger().leads()));
      others.getLast().stop();
      assertThat(write(others.getFirst(), 1)).isPositive();
      assertThat(retired.ledger().stopped()).isNotDone();
    }
  }

  @Test
  void aVoterThatMissedAChangeOfVotersVotesForTheNewOne() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      TestNode behind = cluster.others(leader).get(0);
      TestNode leaving = cluster.others(leader).get(1);
      TestNode newcomer = cluster.add("");
      write(newcomer, 1);
      await(
          "a voter with a whole log",
          () ->
              behind.files("raft.incomplete").isEmpty()
                  && !behind.files("raft-meta.conf").isEmpty());
      cluster.isolate(behind);
      Command drain = new MemberCommand.SetPhase(leaving.id(), Member.Phase.DRAINING);
      retry(() -> leader.ledger().propose(drain));
      awaitState(newcomer, state -> state.cluster().member(newcomer.id()).voter());
      awaitState(newcomer, state -> !state.cluster().member(leaving.id()).voter());
      long version = write(newcomer, 1);
      leader.stop();
      leaving.stop();
      cluster.heal();

      assertThat(write(behind, 1)).isGreaterThan(version);
    }
  }

  @Test
  void aDrainedLeaderHandsOverRetiresAndIsToldToExit() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode founder = cluster.node(0);
      TestNode other = cluster.node(1);
      retry(() -> other.ledger().propose(new MemberCommand.SetPhase(1, Member.Phase.DRAINING)));
      LedgerState state = awaitState(other, s -> !s.cluster().member(1).voter());
      assertThat(state.cluster().member(1).phase()).isEqualTo(Member.Phase.DRAINING);

      retry(() -> other.ledger().propose(moveAllKeysTo(other.id(), state)));

      assertThat(founder.ledger().stopped())
          .succeedsWithin(Duration.ofSeconds(60))
          .asString()
          .contains("retired");
      assertThat(awaitState(other, s -> s.cluster().voters().size() == 1).cluster().active())
          .hasSize(2);
    }
  }

  @Test
  void aClusterResumesAfterEveryNodeHasMoved() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      long version = write(cluster.node(0), 3);
      cluster.nodes.forEach(TestNode::stop);
      cluster.nodes.forEach(TestNode::move);
      cluster.nodes.forEach(node -> node.start(cluster.links(), null));

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
      assertThat(retry(cluster.node(0).ledger()::read).cluster().active())
          .extracting(member -> member.place().link())
          .containsExactlyInAnyOrderElementsOf(cluster.links());
    }
  }

  private static Command moveAllKeysTo(int node, LedgerState state) {
    KeyMap.Range all = new KeyMap.Range(0, KeyMap.HASH_SPACE, List.of(node));
    return new ShardCommand.Remap(state.keyMap().version(), List.of(all), List.of());
  }
}

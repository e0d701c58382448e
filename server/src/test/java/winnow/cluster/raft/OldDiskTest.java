package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.awaitState;
import static winnow.cluster.raft.TestCluster.retry;
import static winnow.cluster.raft.TestCluster.version;
import static winnow.cluster.raft.TestCluster.write;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import winnow.base.host.Settings;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.raft.membership.RetiredException;

/** Voters that return with old or damaged disks, on real Ratis servers. */
class OldDiskTest {
  @TempDir Path folder;

  /**
   * The restored voter and the one that missed the entries form a majority. They can hear the
   * third, the only one that has them, for long enough to survey it, but it cannot ask for votes.
   */
  @Test
  void aRestoredVoterDoesNotElectALeaderThatLacksCommittedEntries() throws InterruptedException {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode keeper = cluster.leader();
      TestNode behind = cluster.others(keeper).get(0);
      TestNode restored = cluster.others(keeper).get(1);
      behind.stop();
      Path old = restored.backUp();
      long version = write(keeper, 20);
      restored.stop();
      keeper.stop();
      restored.restore(old);
      int keeperId = keeper.id();
      cluster.mute(keeperId, RaftCall.class);
      cluster.nodes.forEach(TestNode::start);
      Thread.sleep(3000);
      assertThat(cluster.nodes).noneMatch(TestNode::serves);

      cluster.heal();
      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  /** Three of five are a majority, and none of them has the last changes or knows of them. */
  @Test
  void restartedVotersWaitForTheAbsentOnesThatMayHaveTheNewestEntries() {
    try (TestCluster cluster = new TestCluster(folder, 5)) {
      List<TestNode> late = List.of(cluster.node(0), cluster.node(3));
      List<TestNode> early = List.of(cluster.node(1), cluster.node(2), cluster.node(4));
      TestNode restored = early.getFirst();
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      Path old = restored.backUp();
      cluster.node(2).stop();
      cluster.node(4).stop();
      long version = write(late.getFirst(), 20);
      cluster.nodes.forEach(TestNode::stop);
      restored.restore(old);

      early.forEach(TestNode::start);
      await("a notable wait", () -> restored.giveUp().isNotable());
      List<String> ids = late.stream().map(node -> "" + node.id()).sorted().toList();
      early.forEach(node -> assertThat(node.awaited()).isEqualTo(ids));
      assertThat(restored.giveUp().describe())
          .contains("winnow give-up --at sql " + String.join(" ", ids));
      assertThat(early).noneMatch(TestNode::serves);

      late.forEach(TestNode::start);
      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  @Test
  void aVoterThatIsGivenUpOnOneNodeIsGivenUpOnAllForThisStartOnly() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<TestNode> back = cluster.others(cluster.node(2));
      List<String> gone = List.of("" + cluster.node(2).id());
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      cluster.node(2).stop();
      long version = write(back.getFirst(), 3);
      for (int start = 0; start < 2; start++) {
        back.forEach(TestNode::stop);
        back.forEach(TestNode::start);
        back.forEach(node -> await("the wait", () -> node.awaited().equals(gone)));
        assertThatThrownBy(() -> back.getFirst().giveUp("9"))
            .hasMessageContaining("not wait for 9");

        back.getFirst().giveUp(gone.getFirst());
        back.forEach(node -> assertThat(version(node)).isEqualTo(version));
      }
    }
  }

  @Test
  void votersWhoseLogsFailedButWhoseProcessesLivedDoNotWaitForADeadOne() {
    try (TestCluster cluster = new TestCluster(folder, 3, 1, Map.of())) {
      TestNode leader = cluster.leader();
      TestNode failing = cluster.others(leader).get(0);
      await("a whole log", failing::hasWholeLog);
      cluster.others(leader).get(1).stop();
      long version = write(leader, 1);
      failing.stallDisk().completeExceptionally(new IOException("No space left on device"));
      leader.ledger().propose(new MemberCommand.SetWritable(failing.id(), false));
      await("the failure", failing::hasHitGate);
      failing.stallDisk().complete(null);

      assertThat(write(failing, 1)).isGreaterThan(version);
    }
  }

  @Test
  void aRetiredMemberThatIsStartedAgainEndsAsRetiredAndNotAsFailed() {
    try (TestCluster cluster = new TestCluster(folder, 2)) {
      TestNode retired = cluster.node(1);
      retired.stop();
      var retire = new MemberCommand.SetPhase(retired.id(), Member.Phase.RETIRED);
      retry(() -> cluster.node(0).ledger().propose(retire));
      retired.start();

      assertThatThrownBy(retired::ledger).hasRootCauseInstanceOf(RetiredException.class);
    }
  }

  @Test
  void aRestoredLeaderCatchesUpFromASnapshotAndCountsAgain() {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 1, Map.of("ledger.snapshot_entries", "10"))) {
      TestNode restored = cluster.leader();
      Path old = restored.backUp();
      write(restored, 40);
      // A restart drops the log before the snapshot.
      cluster.others(restored).forEach(TestNode::stop);
      cluster.others(restored).forEach(TestNode::start);
      cluster.others(restored).forEach(node -> write(node, 1));
      long version = version(restored);
      restored.stop();
      restored.restore(old);
      List<Path> oldSnapshots = restored.files("snapshot.");
      restored.start();
      assertThat(version(restored)).isEqualTo(version);
      await("a new snapshot", () -> !oldSnapshots.containsAll(restored.files("snapshot.")));
      await("a current log", restored::isCurrent);

      cluster.others(restored).getFirst().stop();
      assertThat(write(restored, 1)).isGreaterThan(version);
    }
  }

  @Test
  void aFounderRestoredToWhenItWasAloneDoesNotLeadAClusterOfItsOwn() {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode founder = cluster.node(0);
      Path old = founder.backUp();
      TestNode second = cluster.add("");
      cluster.add("");
      awaitState(second, state -> state.cluster().voters().size() == 3);
      founder.stop();
      long version = write(second, 5);
      List<TestNode> others = cluster.others(founder);
      others.forEach(TestNode::stop);
      founder.restore(old);
      founder.start(cluster.links(), null);
      await("a notable wait", () -> founder.giveUp().isNotable());
      assertThat(founder.awaited())
          .containsExactlyInAnyOrder(second.link(), cluster.node(2).link());
      assertThat(founder.serves()).isFalse();

      others.forEach(TestNode::start);

      assertThat(version(founder)).isEqualTo(version);
    }
  }

  /** It has neither seeds nor a record, and Raft no longer calls it. */
  @Test
  void suchAFounderWaitsForAStrangerThatCallsWhileItListens() {
    try (TestCluster cluster =
        new TestCluster(folder, 1, 1, Map.of("ledger.voter_away_ms", "1000"))) {
      TestNode founder = cluster.node(0);
      Path old = founder.backUp();
      TestNode second = cluster.add("");
      cluster.add("");
      cluster.add("");
      awaitState(second, state -> state.cluster().active().size() == 4);
      awaitState(second, state -> state.cluster().voters().size() == 3);
      founder.stop();
      awaitState(second, state -> state.cluster().voters().equals(List.of(2, 3, 4)));
      long version = write(second, 5);
      founder.restore(old);
      founder.holdClock(true);
      founder.start();
      await("the end of its survey", founder::runsRaft);
      founder.holdClock(false);

      assertThat(version(founder)).isEqualTo(version);
      assertThat(write(second, 1)).isGreaterThan(version);
    }
  }

  /**
   * Three voters become five, so F is 2. Two come back from copies, and the third is as if it had
   * been down since. Their logs agree, and only one of them has a record or a seed that knows
   * better.
   */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void votersFromBeforeTheClusterGrewWaitForTheNewerOnes(boolean byRecord) throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      List<TestNode> first = List.copyOf(cluster.nodes);
      List<TestNode> restored = first.subList(0, 2);
      first.forEach(node -> await("a whole log", node::hasWholeLog));
      first.forEach(TestNode::stop);
      List<Path> copies = restored.stream().map(TestNode::backUp).toList();
      cluster.keepsVoterRecords = byRecord;
      Path slept = first.getLast().backUp();
      first.forEach(TestNode::start);
      List<TestNode> newer = List.of(cluster.add(""), cluster.add(""));
      awaitState(first.getFirst(), state -> state.cluster().voters().size() == 5);
      long version = write(first.getFirst(), 5);
      cluster.nodes.forEach(TestNode::stop);
      first.getLast().restore(slept);
      restored.get(0).restore(copies.get(0));
      restored.get(1).restore(copies.get(1));
      Files.deleteIfExists(first.get(1).voterRecord());
      Files.deleteIfExists(first.get(2).voterRecord());

      first.getFirst().start(byRecord ? List.of() : List.of(newer.getFirst().link()), null);
      first.subList(1, 3).forEach(TestNode::start);
      await("a notable wait", () -> first.getFirst().giveUp().isNotable());
      assertThat(first.get(1).giveUp().waitedMillis()).isPositive();
      assertThat(first).noneMatch(TestNode::serves);
      assertThat(first.getFirst().awaited())
          .isEqualTo(byRecord ? List.of("4", "5") : List.of(newer.getFirst().link()));
      newer.forEach(TestNode::start);
      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
    }
  }

  @Test
  void allVotersRestartWithTornWritesAndOneWithFlippedBits() throws IOException {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 1, Map.of("ledger.snapshot_entries", "25"))) {
      TestNode flipped = cluster.leader();
      long version = write(flipped, 40);
      cluster.nodes.forEach(TestNode::stop);
      for (TestNode node : cluster.nodes) {
        Damage.tear(node.files("log_inprogress").getLast());
      }
      for (String prefix : List.of("log_inprogress", "snapshot.", "raft-meta.conf", "papers")) {
        Damage.flipMiddle(flipped.files(prefix).getLast());
      }
      cluster.nodes.forEach(TestNode::start);

      cluster.nodes.forEach(node -> assertThat(version(node)).isEqualTo(version));
      await("repair", () -> !Files.exists(flipped.folder.resolve("ledger/raft.incomplete")));
    }
  }

  @Test
  void aSoleVoterWithADamagedLogServesOnlyOnceTheLossIsAccepted() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 1)) {
      TestNode node = cluster.node(0);
      long version = write(node, 30);
      node.stop();
      Damage.flipMiddle(node.files("log_inprogress").getLast());
      node.start();
      Thread.sleep(2500);
      assertThat(node.serves()).isFalse();
      node.stop();
      cluster.settings = new Settings(Map.of("ledger.accept_damage", "1"));
      node.start();

      assertThat(version(node)).isBetween(1L, version - 1);
    }
  }

  @Test
  void aNodeWhoseJoinWasGivenUpCannotPassForTheMemberThatGotItsNumber() {
    try (TestCluster cluster = new TestCluster(folder, 1, 0, Map.of())) {
      TestNode voter = cluster.node(0);
      Path old = voter.backUp();
      TestNode second = cluster.add("");
      int number = second.ledger().self();
      cluster.nodes.forEach(TestNode::stop);
      Path forgotten = second.backUp();
      second.wipe();
      voter.restore(old);
      cluster.settings = new Settings(Map.of("ledger.accept_damage", "1"));
      voter.start();
      second.start(cluster.links(), null);
      assertThat(second.ledger().self()).isEqualTo(number);
      second.stop();
      second.restore(forgotten);

      second.start();

      assertThatThrownBy(second::ledger).hasMessageContaining("no record of this node");
    }
  }

  @Test
  void aNodeThatAppliedALostEntryStopsAllServiceUntilItIsRetired() {
    try (TestCluster cluster = new TestCluster(folder, 3, 0, Map.of())) {
      TestNode voter = cluster.node(0);
      TestNode witness = cluster.node(1);
      TestNode bystander = cluster.node(2);
      bystander.stop();
      await("papers that know the others", () -> voter.knownMembers() == 3);
      Path old = voter.backUp();
      write(witness, 5);
      voter.stop();
      voter.restore(old);
      cluster.isolate(witness);
      cluster.settings = new Settings(Map.of("ledger.accept_damage", "1"));
      voter.start();
      bystander.start();
      List<String> absent = List.of(Integer.toString(witness.id()));
      await("the wait for the witness", () -> voter.awaited().equals(absent));
      voter.giveUp(absent.getFirst());
      write(bystander, 10);
      cluster.heal();

      for (TestNode node : cluster.nodes) {
        await("the alarm", () -> node.ledger().read().isCompletedExceptionally());
        assertThatThrownBy(() -> retry(node.ledger()::read))
            .isInstanceOfSatisfying(
                WinnowException.class,
                error -> assertThat(error.state()).isEqualTo(SqlState.DATA_CORRUPTED))
            .hasMessageContaining("[" + witness.id() + "]");
      }
      witness.stop();
      witness.wipe();
      witness.start(cluster.links(), null);
      Cluster after = retry(witness.ledger()::read).cluster();
      assertThat(after.active()).hasSize(3);
    }
  }
}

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
import winnow.base.host.Settings;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;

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
      restored.start();
      assertThat(version(restored)).isEqualTo(version);
      await("a snapshot", () -> !restored.files("snapshot.").isEmpty());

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
      founder.restore(old);
      founder.start();

      assertThat(version(founder)).isEqualTo(version);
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
  void aNodeThatAppliedALostEntryStopsAllServiceUntilItIsRetired() {
    Map<String, String> settings = Map.of("ledger.grace_ms", "300");
    try (TestCluster cluster = new TestCluster(folder, 3, 0, settings)) {
      TestNode voter = cluster.node(0);
      TestNode witness = cluster.node(1);
      TestNode bystander = cluster.node(2);
      bystander.stop();
      Path old = voter.backUp();
      write(witness, 5);
      voter.stop();
      voter.restore(old);
      cluster.isolate(witness);
      voter.start();
      bystander.start();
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

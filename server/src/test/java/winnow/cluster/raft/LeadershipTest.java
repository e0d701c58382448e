package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static winnow.cluster.raft.TestCluster.await;
import static winnow.cluster.raft.TestCluster.write;

import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import winnow.cluster.raft.log.RaftFolder;

/** When a leader keeps its office and when it loses it, on real Ratis servers. */
class LeadershipTest {
  @TempDir Path folder;

  /**
   * Ratis's own timers all end within 1 s. A node that is 1 s late waits 4.5, and one that has
   * lately been so 2.5.
   */
  @ParameterizedTest
  @CsvSource({"true, 2500", "false, 1200"})
  void aSilenceThatPatienceAllowsChangesNoTerm(boolean stillLate, long silenceMillis)
      throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      write(leader, 1);
      long term = leader.ledger().server().term();
      for (TestNode node : cluster.nodes) {
        Arrays.fill((long[]) field(node.patience(), "worstBySecond"), 1000);
        if (stillLate) {
          Field lateAt = node.patience().getClass().getDeclaredField("lateAtAwakeMillis");
          lateAt.setAccessible(true);
          lateAt.setLong(node.patience(), node.patience().awakeMillis() + silenceMillis);
        }
        await("patience", () -> node.patience().latenessMillis() > 0);
      }

      leader.stallLinks(cluster.others(leader).getFirst(), silenceMillis);
      write(leader, 1);

      assertThat(cluster.nodes).allMatch(node -> node.ledger().server().term() == term);
    }
  }

  @Test
  void aLeaderThatIsHeardButCannotBeCalledHandsOver() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode deaf = cluster.leader();
      cluster.muteAll(Reachability.CallBack.class);
      await("an heir", () -> cluster.others(deaf).stream().anyMatch(n -> n.ledger().leads()));
      cluster.heal();

      assertThat(write(deaf, 1)).isPositive();
    }
  }

  @Test
  void aLeaderThatOneVoterCannotCallAndTheOtherCannotHearHandsOver() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      write(leader, 1);
      List<TestNode> others = cluster.others(leader);
      others.forEach(node -> await("a whole log", node::hasWholeLog));
      int old = leader.id();
      int apart = others.getLast().id();
      cluster.mute(others.getFirst().id(), Reachability.CallBack.class);
      cluster.cut((from, to) -> (from == old && to == apart) || (from == apart && to == old));
      await("an heir", () -> others.stream().anyMatch(node -> node.ledger().leads()));

      assertThat(write(others.getLast(), 1)).isPositive();
    }
  }

  /** The third voter is dead, and the heir needs the vote of the leader that it cannot call. */
  @Test
  void anHeirThatCannotWinIsTriedEverMoreSeldom() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      write(leader, 1);
      List<TestNode> others = cluster.others(leader);
      others.forEach(node -> await("a whole log", node::hasWholeLog));
      int heir = others.getFirst().id();
      others.getLast().stop();
      AtomicLong calls = new AtomicLong();
      List<Long> callsBeforeOffers = new CopyOnWriteArrayList<>();
      cluster.mute(
          (from, message) -> {
            if (message instanceof Reachability.CallBack) {
              calls.incrementAndGet();
            } else if (message instanceof RaftCall call
                && call.kind() == RaftCall.Kind.TAKE_OVER
                && calls.get() >= 6) {
              callsBeforeOffers.add(calls.getAndSet(0));
            }
            return from == heir;
          });
      await("an offer", () -> !callsBeforeOffers.isEmpty());
      await("a second offer", () -> callsBeforeOffers.size() > 1);

      assertThat(callsBeforeOffers.get(1)).isGreaterThanOrEqualTo(11);
    }
  }

  /** Each new term would spend the vote that the only voter who can win needs. */
  @Test
  void anHeirThatCannotWinStandsOnlyOnceForAnOffer() {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      cluster.nodes.forEach(node -> await("a whole log", node::hasWholeLog));
      TestNode heir = cluster.others(cluster.leader()).getFirst();
      int id = heir.id();
      List<RequestVoteRequestProto> requests = new CopyOnWriteArrayList<>();
      cluster.mute(
          (from, message) -> {
            if (from == id
                && message instanceof RaftCall call
                && call.kind() == RaftCall.Kind.VOTE) {
              requests.add(
                  assertDoesNotThrow(() -> RequestVoteRequestProto.parseFrom(call.request())));
            }
            return true;
          });
      RatisServer server = heir.ledger().server();
      long term = server.term();

      server.stand();

      await("several rounds", () -> requests.size() > 6);
      assertThat(server.term()).isLessThanOrEqualTo(term + 1);
      assertThat(requests.getLast().getPreVote()).isTrue();
    }
  }

  /**
   * A leader that wakes from a pause takes the later term a moment before it drops its leader's
   * state. The test holds Ratis in that moment, with the followers as silent as after a pause.
   */
  @Test
  void aLeaderThatHasJustLearntOfALaterTermKeepsRunning() throws ReflectiveOperationException {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode woken = cluster.leader();
      long before = write(woken, 1);
      RatisServer server = woken.ledger().server();
      RaftServer.Division division = (RaftServer.Division) field(server, "division");
      synchronized (division) {
        ((AtomicLong) field(field(division, "state"), "currentTerm")).incrementAndGet();
        assertThatThrownBy(() -> division.getInfo().getRoleInfoProto())
            .hasMessageContaining("currentTerm");

        assertThat(server.hasLostMajority(0)).isTrue();
        assertThat(server.silentFor(0)).hasSize(2);
        assertThat(server.trouble()).isNull();
        assertThat(server.leadsIn(server.term() - 1)).isFalse();
        assertThat(server.isConfigurationSettled()).isTrue();
        assertThatCode(server::heldUpEntry).doesNotThrowAnyException();
      }
      cluster.isolate(woken);

      assertThat(write(cluster.others(woken).getFirst(), 1)).isGreaterThan(before);
    }
  }

  /** In that same moment, a follower's thread may be about to send a snapshot. */
  @Test
  void aDeposedLeadersSnapshotDoesNotClaimTheLaterTerm() throws Exception {
    try (TestCluster cluster =
        new TestCluster(folder, 3, 1, Map.of("ledger.snapshot_entries", "10"))) {
      TestNode leader = cluster.leader();
      write(leader, 40);
      var division = (RaftServer.Division) field(leader.ledger().server(), "division");
      await("a snapshot", () -> division.getStateMachine().getLatestSnapshot() != null);
      Object office = ((AtomicReference<?>) field(field(division, "role"), "leaderState")).get();
      var running = (LogAppender) ((Iterable<?>) field(office, "senders")).iterator().next();
      var rpc = (LinkRpc) field(leader.ledger().server(), "rpc");
      var appender =
          (RaftAppender) rpc.newLogAppender(division, (LeaderState) office, running.getFollower());
      List<byte[]> sent = new CopyOnWriteArrayList<>();
      cluster.mute(
          (_, message) -> {
            if (message instanceof RaftCall call && call.kind() == RaftCall.Kind.SNAPSHOT) {
              sent.add(call.request());
            }
            return false;
          });
      long own;
      synchronized (division) {
        own = ((AtomicLong) field(field(division, "state"), "currentTerm")).getAndIncrement();
        // The follower may refuse it.
        var _ =
            catchThrowable(() -> appender.install(division.getStateMachine().getLatestSnapshot()));
      }

      assertThat(InstallSnapshotRequestProto.parseFrom(sent.getFirst()).getLeaderTerm())
          .isEqualTo(own);
    }
  }

  /** A folder in the place of Ratis's draft makes its write fail, as a full disk does. */
  @Test
  void votersThatCouldNotRecordAnElectionStandAgainOnceTheyCan() throws Exception {
    try (TestCluster cluster = new TestCluster(folder, 3)) {
      TestNode leader = cluster.leader();
      List<TestNode> others = cluster.others(leader);
      others.forEach(node -> await("a whole log", node::hasWholeLog));
      long before = write(leader, 1);
      for (TestNode node : others) {
        Files.createDirectories(node.folder.resolve(RaftFolder.LOG + "/raft-meta.tmp/full"));
      }
      leader.stop();
      await("a failed election", () -> others.stream().anyMatch(n -> n.ledger().server() == null));
      for (TestNode node : others) {
        Files.delete(node.folder.resolve(RaftFolder.LOG + "/raft-meta.tmp/full"));
        Files.deleteIfExists(node.folder.resolve(RaftFolder.LOG + "/raft-meta.tmp"));
      }

      assertThat(write(others.getFirst(), 1)).isGreaterThan(before);
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }
}

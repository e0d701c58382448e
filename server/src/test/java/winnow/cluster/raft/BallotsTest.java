package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.RestartNote;

class BallotsTest {
  @Test
  void aVoteDoesNotCountOnceAnEarlierVoterOfItsElectionHasRestarted(@TempDir Path root)
      throws IOException {
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    LocalDisk disk = new LocalDisk(root);
    try (NettyNetwork network = new NettyNetwork("127.0.0.1:0", null, meters);
        Machine host = new Machine(disk, network, new Settings(Map.of()), meters, _ -> {})) {
      AtomicLong runOfTwo = new AtomicLong(20);
      network.identify(1, 2, _ -> Optional.empty());
      network.serve(
          Ballots.AskRun.class,
          Runnable::run,
          (_, _) -> CompletableFuture.completedFuture(runOfTwo.get()));
      Incarnations incarnations = new Incarnations(1);
      Ballots ballots =
          new Ballots(
              host,
              new RaftFolder(disk, root),
              new RestartNote(),
              incarnations,
              () -> new RecoveryPoint(0, LogEnd.EMPTY),
              () -> false,
              () -> false);

      assertThat(counts(ballots, 5, 2, 20)).isTrue();
      assertThat(counts(ballots, 5, 3, 30)).isTrue();
      assertThat(counts(ballots, 6, 2, 20)).isTrue();
      runOfTwo.set(21);
      assertThatThrownBy(() -> counts(ballots, 6, 3, 30)).hasMessageContaining("has restarted");
      assertThat(counts(ballots, 7, 3, 30)).isTrue();
      assertThat(counts(ballots, 8, 2, 21)).isTrue();
      // The second voter tells of a copy of the first, whose original still confirms its vote.
      incarnations.learn(2, new Incarnation(1, 0));
      assertThatThrownBy(() -> counts(ballots, 8, 3, 30)).hasMessageContaining("has restarted");
      assertThat(counts(ballots, 9, 3, 30)).isTrue();
    }
  }

  @Test
  void aVoterThatAwaitsTheSuccessionGivesPreVotesAndAsksForNone(@TempDir Path root)
      throws IOException {
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    LocalDisk disk = new LocalDisk(root);
    try (NettyNetwork network = new NettyNetwork("127.0.0.1:0", null, meters);
        Machine host = new Machine(disk, network, new Settings(Map.of()), meters, _ -> {})) {
      AtomicBoolean awaitsSuccession = new AtomicBoolean(true);
      Ballots ballots =
          new Ballots(
              host,
              new RaftFolder(disk, root),
              new RestartNote(),
              new Incarnations(1),
              () -> new RecoveryPoint(0, LogEnd.EMPTY),
              () -> false,
              awaitsSuccession::get);
      var preVote = RequestVoteRequestProto.newBuilder().setPreVote(true).build();

      ballots.screen(preVote);
      assertThatThrownBy(() -> ballots.beforeAsking(preVote)).hasMessageContaining("only just");
      awaitsSuccession.set(false);
      ballots.beforeAsking(preVote);
    }
  }

  private static boolean counts(Ballots ballots, long term, int voter, long run)
      throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setCandidateTerm(term)
            .setServerRequest(
                RaftRpcRequestProto.newBuilder().setReplyId(Peers.id(voter).toByteString()))
            .build();
    RequestVoteReplyProto reply =
        RequestVoteReplyProto.newBuilder()
            .setServerReply(RaftRpcReplyProto.newBuilder().setSuccess(true).setCallId(run))
            .build();
    ballots.beforeAsking(request);
    return ballots.count(request, reply).getServerReply().getSuccess();
  }
}

package winnow.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerAsynchronousProtocol;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/**
 * Hands other voters' calls to Ratis. One thread takes each to its end before the next, so a vote
 * is never weighed against a log that is still being appended to.
 */
final class RaftCalls {
  private final RaftServer.Division division;
  private final RaftServerProtocol ratis;
  private final Ballots ballots;
  private final VoteRequests votes;
  private final LogMachine machine;

  /** The leader's term and call id of the latest append. */
  private LogEnd latestAppend = LogEnd.EMPTY;

  RaftCalls(RaftServer.Division division, Ballots ballots, VoteRequests votes, LogMachine machine) {
    this.division = division;
    this.ratis = (RaftServerProtocol) division;
    this.ballots = ballots;
    this.votes = votes;
    this.machine = machine;
  }

  byte[] answer(RaftCall call) throws IOException {
    byte[] request = call.request();
    MessageLite reply =
        switch (call.kind()) {
          case APPEND -> append(AppendEntriesRequestProto.parseFrom(request));
          case VOTE -> votes.vote(RequestVoteRequestProto.parseFrom(request));
          case SNAPSHOT -> install(InstallSnapshotRequestProto.parseFrom(request));
          case TAKE_OVER ->
              ratis.startLeaderElection(StartLeaderElectionRequestProto.parseFrom(request));
        };
    ballots.makeDurable(division.getInfo().getCurrentTerm());
    return reply.toByteArray();
  }

  private AppendEntriesReplyProto append(AppendEntriesRequestProto request) throws IOException {
    // Ratis forgets any configuration after the first entry it is sent, even by a late repeat.
    LogEnd call = new LogEnd(request.getLeaderTerm(), request.getServerRequest().getCallId());
    if (call.term() == latestAppend.term() && latestAppend.reaches(call)) {
      throw new IOException("a later append has overtaken this one");
    }
    latestAppend = call.reaches(latestAppend) ? call : latestAppend;
    CompletableFuture<AppendEntriesReplyProto> reply =
        ((RaftServerAsynchronousProtocol) division).appendEntriesAsync(request);
    try {
      AppendEntriesReplyProto result = Waiting.await(reply, this::requireWorking);
      machine.syncIfTruncated();
      return result;
    } catch (IOException | UncheckedIOException failure) {
      machine.fail(failure);
      throw failure;
    }
  }

  /** After some failures of its log, Ratis never answers at all. */
  private void requireWorking() throws IOException {
    if (machine.failure() != null || !division.getInfo().isAlive()) {
      throw new IOException("the log has failed", machine.failure());
    }
  }

  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto request)
      throws IOException {
    try {
      InstallSnapshotReplyProto reply = ratis.installSnapshot(request);
      if (request.getSnapshotChunk().getDone()) {
        ballots.folder().syncSnapshotFolder();
        machine.snapshots().refresh();
      }
      return reply;
    } catch (IOException | UncheckedIOException failure) {
      // Ratis may be left paused, between its old log and the snapshot.
      machine.fail(failure);
      throw failure;
    }
  }
}

package winnow.cluster.raft;

import java.io.IOException;
import java.util.Collection;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.RaftServerProtocol;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.LifeCycle;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.log.Voters;

/**
 * Answers requests for votes. Raft has a server vote whatever its own configuration says. Ratis
 * refuses while it is being added, and refuses a candidate whose addition it has missed. Either can
 * leave a live majority without a leader, so both are worked around here.
 */
final class VoteRequests {
  private final RaftServer.Division division;
  private final RaftServerProtocol ratis;
  private final Ballots ballots;
  private final LoggedVoters logged;
  private final Supplier<LogEnd> ownEnd;

  /** The last term whose vote Ratis recorded under another's name. A restart spends it anyway. */
  private long spentTerm = -1;

  VoteRequests(
      RaftServer.Division division, Ballots ballots, LoggedVoters logged, Supplier<LogEnd> ownEnd) {
    this.division = division;
    this.ratis = (RaftServerProtocol) division;
    this.ballots = ballots;
    this.logged = logged;
    this.ownEnd = ownEnd;
  }

  RequestVoteReplyProto vote(RequestVoteRequestProto sent) throws IOException {
    RequestVoteRequestProto request = overlooksShorterLog(sent) ? withOwnEnd(sent) : sent;
    ballots.screen(request);
    RaftPeerId candidate = RaftPeerId.valueOf(request.getServerRequest().getRequestorId());
    boolean stranger = !isKnown(candidate) && !ownEnd.get().reaches(Ballots.logEnd(request));
    // Once awake, a server outside its own configuration shuts down unless a leader soon calls.
    if (!request.getPreVote() || isKnown(division.getId())) {
      wake(candidate);
    }
    if (request.getPreVote()) {
      boolean asleep = division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING;
      return stranger || asleep ? encourage(request) : ratis.requestVote(request);
    }
    if (request.getCandidateTerm() <= spentTerm) {
      throw new IOException("this term's vote is spent");
    }
    RequestVoteRequestProto named = stranger ? underKnownName(request) : request;
    return ballots.signed(
        isKnown(candidate)
            ? ballots.whileRecording(request.getCandidateTerm(), () -> ratis.requestVote(named))
            : ratis.requestVote(named));
  }

  /**
   * Ratis lets no voter lead that is leaving, so if its log were the longest, the others might
   * never get a vote that they need. Of an even number of voters, any two majorities share two. So
   * some other voter holds a candidate to what is committed, provided that it knows those voters.
   */
  private boolean overlooksShorterLog(RequestVoteRequestProto request) throws IOException {
    RaftConfiguration now = division.getRaftConf();
    Voters voters = Peers.voters(now);
    boolean leavesEvenNumber =
        !isKnown(division.getId())
            && voters.previous().contains(Peers.member(division.getId()))
            && !voters.isLeaping()
            && voters.previous().size() % 2 == 0;
    LogEntryProto settled = leavesEvenNumber ? logged.lastBefore(now.getLogEntryIndex()) : null;
    LogEnd candidate = Ballots.logEnd(request);
    return settled != null
        && candidate.reaches(new LogEnd(settled.getTerm(), settled.getIndex()))
        && !candidate.reaches(ownEnd.get());
  }

  private RequestVoteRequestProto withOwnEnd(RequestVoteRequestProto request) {
    LogEnd own = ownEnd.get();
    return request.toBuilder()
        .setCandidateLastEntry(TermIndex.valueOf(own.term(), own.index()).toProto())
        .build();
  }

  private boolean isKnown(RaftPeerId peer) {
    return division.getRaftConf().getCurrentPeers().stream().anyMatch(p -> p.getId().equals(peer));
  }

  /** An empty heartbeat ends Ratis's wait for a leader's call, and commits nothing. */
  void wake(RaftPeerId candidate) throws IOException {
    if (division.getInfo().getLifeCycleState() == LifeCycle.State.STARTING) {
      RaftPeerId leader = Objects.requireNonNullElse(division.getInfo().getLeaderId(), candidate);
      ratis.appendEntries(
          AppendEntriesRequestProto.newBuilder()
              .setServerRequest(RatisServer.from(leader))
              .setLeaderTerm(division.getInfo().getCurrentTerm())
              .setLeaderCommit(-1)
              .build());
    }
  }

  /** A pre-vote promises nothing. */
  private RequestVoteReplyProto encourage(RequestVoteRequestProto request) {
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(request.getServerRequest().getRequestorId())
                .setReplyId(division.getId().toByteString())
                .setSuccess(Ballots.logEnd(request).reaches(ownEnd.get())))
        .setTerm(division.getInfo().getCurrentTerm())
        .build();
  }

  /** Only for a new term, in which nobody else will then get a vote. */
  private RequestVoteRequestProto underKnownName(RequestVoteRequestProto request) {
    Collection<RaftPeer> known = division.getRaftConf().getCurrentPeers();
    if (known.isEmpty() || request.getCandidateTerm() <= division.getInfo().getCurrentTerm()) {
      return request;
    }
    spentTerm = request.getCandidateTerm();
    return request.toBuilder()
        .setServerRequest(from(known.iterator().next().getId(), request))
        .build();
  }

  private static RaftRpcRequestProto from(RaftPeerId sender, RequestVoteRequestProto request) {
    return request.getServerRequest().toBuilder().setRequestorId(sender.toByteString()).build();
  }
}

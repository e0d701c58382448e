package winnow.cluster.raft;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionReplyProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.relay.LedgerReads;
import winnow.cluster.raft.relay.ReadPoll;
import winnow.cluster.raft.restart.RestartNote;

/**
 * Sends Ratis's calls over the node's own links, which bring encryption, addresses that can change,
 * and the certainty of reaching the member that was meant.
 */
public final class LinkRpc implements RaftServerRpc, ServerFactory {
  private static final long CALL_MILLIS = 1000;
  private static final long SNAPSHOT_MILLIS = 20_000;
  private static final long EXPEDITED_MILLIS = 200;

  private final Network network;
  private final Supplier<AddressClaim.Caller> caller;
  private final Ballots ballots;
  private final Standstills standstills;
  private final LogMachine machine;
  private final Map<Integer, Long> answeredAtMillis = new ConcurrentHashMap<>();
  private final Map<Integer, Long> reachedAtMillis = new ConcurrentHashMap<>();
  private final Map<Integer, Map<Integer, Incarnation>> told = new ConcurrentHashMap<>();
  private final Map<Integer, RaftAppender> appenders = new ConcurrentHashMap<>();
  private volatile boolean displaced;
  private volatile boolean moreComing;
  private volatile long expeditedUntilMillis = Long.MIN_VALUE;
  private volatile Supplier<@Nullable StandIn> standIn = () -> null;

  LinkRpc(
      Network network,
      Supplier<AddressClaim.Caller> caller,
      Ballots ballots,
      Standstills standstills,
      LogMachine machine) {
    this.standstills = standstills;
    this.network = network;
    this.caller = caller;
    this.ballots = ballots;
    this.machine = machine;
  }

  @Override
  public RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    long startMillis = network.patience().awakeMillis();
    ballots.beforeAsking(request);
    StandIn other = standIn.get();
    if (other == null) {
      return ballots.count(
          request, RequestVoteReplyProto.parseFrom(await(askForVote(request, startMillis))));
    }
    RequestVoteRequestProto sent = other.readdress(request);
    RequestVoteReplyProto reply =
        ballots.count(
            sent,
            RequestVoteReplyProto.parseFrom(
                await(other.ask(sent, one -> askForVote(one, startMillis)))));
    return reply.toBuilder()
        .setServerReply(
            reply.getServerReply().toBuilder().setReplyId(request.getServerRequest().getReplyId()))
        .build();
  }

  private CompletableFuture<byte[]> askForVote(RequestVoteRequestProto request, long startMillis) {
    ElectionTimer timer = ballots.timer();
    long millis = request.getPreVote() ? callMillis() : timer.listeningMillis();
    CompletableFuture<byte[]> answer =
        send(RaftCall.Kind.VOTE, request.getServerRequest(), request, millis);
    if (!request.getPreVote()) {
      // Not on this thread, which Ratis interrupts once the election has timed out.
      var _ =
          answer.thenRun(
              () ->
                  timer.noteVote(
                      request.getCandidateTerm(), network.patience().awakeMillis() - startMillis));
    }
    return answer;
  }

  private long callMillis() {
    return network.patience().millis(CALL_MILLIS);
  }

  /** Sends every request for a vote to a stand-in, while there is one. */
  void useStandIn(Supplier<@Nullable StandIn> current) {
    standIn = current;
  }

  @Override
  public AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return appendEntries(request, Waiting.IDLY);
  }

  AppendEntriesReplyProto appendEntries(AppendEntriesRequestProto request, Waiting waiting)
      throws IOException {
    CompletableFuture<byte[]> answer =
        send(RaftCall.Kind.APPEND, request.getServerRequest(), request, callMillis());
    return AppendEntriesReplyProto.parseFrom(Waiting.await(answer, waiting));
  }

  @Override
  public InstallSnapshotReplyProto installSnapshot(InstallSnapshotRequestProto request)
      throws IOException {
    return InstallSnapshotReplyProto.parseFrom(
        await(send(RaftCall.Kind.SNAPSHOT, request.getServerRequest(), request, SNAPSHOT_MILLIS)));
  }

  @Override
  public StartLeaderElectionReplyProto startLeaderElection(StartLeaderElectionRequestProto request)
      throws IOException {
    return StartLeaderElectionReplyProto.parseFrom(
        await(send(RaftCall.Kind.TAKE_OVER, request.getServerRequest(), request, callMillis())));
  }

  /** Asks a voter for its term, which it tells without waiting for its disk. */
  CompletableFuture<Long> termOf(RaftPeerId voter) {
    return network
        .call(Peers.member(voter), new LedgerReads.AskVoter(), CALL_MILLIS)
        .thenApply(ReadPoll.Answer::term);
  }

  private CompletableFuture<byte[]> send(
      RaftCall.Kind kind, RaftRpcRequestProto header, MessageLite request, long timeoutMillis) {
    int to = Peers.member(RaftPeerId.valueOf(header.getReplyId()));
    Incarnations incarnations = ballots.incarnations();
    Map<Integer, Incarnation> known = incarnations.all();
    return network
        .call(
            to,
            new RaftCall(
                caller.get(),
                ballots.incarnation(),
                incarnations.of(to),
                known.equals(told.get(to)) ? Map.of() : known,
                kind,
                request.toByteArray(),
                standstills.toTell()),
            timeoutMillis)
        .whenComplete(
            (_, failure) -> {
              if (failure != null && AddressClaim.isTaken(failure)) {
                displaced = true;
              }
            })
        .thenApply(
            reply -> {
              told.put(to, known);
              incarnations.learn(reply.incarnations());
              standstills.hear(to, reply.uptime());
              if (isOutranked()) {
                throw new WinnowException(SqlState.UNAVAILABLE, "this voter has to survey again");
              }
              return reply.answer();
            });
  }

  /** Whether some voter has taken another process for this member. */
  boolean isDisplaced() {
    return displaced || isOutranked();
  }

  private boolean isOutranked() {
    return ballots.incarnations().isOutranked();
  }

  RestartNote note() {
    return ballots.note();
  }

  Incarnation incarnation() {
    return ballots.incarnation();
  }

  private static byte[] await(CompletableFuture<byte[]> answer) throws IOException {
    return Waiting.await(answer, Waiting.IDLY);
  }

  /** A follower has taken a call to its end, or has only now been given an appender. */
  void noteAnswer(RaftPeerId follower) {
    answeredAtMillis.put(Peers.member(follower), network.patience().awakeMillis());
    noteReached(follower);
  }

  /** A follower still follows, though it may be waiting for its disk. */
  void noteReached(RaftPeerId follower) {
    reachedAtMillis.put(Peers.member(follower), network.patience().awakeMillis());
  }

  /** Says whether another entry follows at once on the one that is being appended. */
  void setMoreComing(boolean coming) {
    moreComing = coming;
  }

  boolean isMoreComing() {
    return moreComing;
  }

  void expedite() {
    expeditedUntilMillis = network.patience().awakeMillis() + EXPEDITED_MILLIS;
  }

  boolean isExpedited() {
    return network.patience().awakeMillis() < expeditedUntilMillis;
  }

  boolean isSilentFor(int follower, long millis) {
    return isLongAgo(answeredAtMillis.get(follower), millis);
  }

  boolean isOutOfReachFor(int follower, long millis) {
    return isLongAgo(reachedAtMillis.get(follower), millis);
  }

  private boolean isLongAgo(@Nullable Long awakeMillis, long millis) {
    return awakeMillis == null || network.patience().awakeMillis() - awakeMillis >= millis;
  }

  @Override
  public LogAppender newLogAppender(
      RaftServer.Division server, LeaderState leader, FollowerInfo follower) {
    RaftAppender appender = new RaftAppender(server, leader, follower, this, machine);
    appenders.put(Peers.member(follower.getId()), appender);
    return appender;
  }

  /** Call it before a change of voters, and never during one. */
  void dropAppendersOfFormerVoters() {
    appenders.values().forEach(RaftAppender::dropIfLeft);
  }

  @Override
  public RaftServerRpc newRaftServerRpc(RaftServer server) {
    return this;
  }

  @Override
  public RpcType getRpcType() {
    return new LinkRpcType();
  }

  /** Ratis only prints it. Nothing listens there. */
  @Override
  public InetSocketAddress getInetSocketAddress() {
    return new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  }

  // The network makes, mends and closes its own connections, so the rest has nothing to do.

  @Override
  public void start() {}

  @Override
  public void addRaftPeers(Collection<RaftPeer> peers) {}

  @Override
  public void handleException(RaftPeerId peer, Exception failure, boolean reconnect) {}

  @Override
  public void close() {}
}

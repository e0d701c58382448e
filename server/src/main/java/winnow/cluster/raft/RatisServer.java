package winnow.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.LeaderElectionManagementRequest;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientAsynchronousProtocol;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftClientRequest;
import org.apache.ratis.protocol.RaftGroup;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.protocol.SetConfigurationRequest;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.rpc.CallId;
import org.apache.ratis.server.DivisionInfo;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.apache.ratis.util.ProtoUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.AddressClaim;

/**
 * A running Ratis server, in this project's terms. Safe from any thread: whatever can wait for
 * Ratis's lock is passed to the voter's loop.
 */
public final class RatisServer {
  private record Configuration(RaftConfiguration source, Voters voters) {}

  private interface Order {
    CompletableFuture<RaftClientReply> give() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(RatisServer.class);
  private static final RaftGroupId GROUP = RaftGroupId.valueOf(RaftFolder.GROUP);
  private static final long HAND_OVER_MILLIS = 1000;

  private final int self;
  private final Executor loop;
  private final RaftFolder folder;
  private final LogMachine machine;
  private final LinkRpc rpc;
  private final RaftServer server;
  private final RaftServer.Division division;
  private final RatisShutdown shutdown;
  private boolean heldBack;
  private volatile long lastHeldUp = -1;
  private volatile long yieldedAt = LogEnd.EMPTY.index();
  private final RaftCalls calls;
  private final ClientId client = ClientId.randomId();
  private volatile @Nullable Configuration configuration;

  /** Starts the server. A founder is its own first configuration; others have theirs in the log. */
  RatisServer(
      Host host,
      Executor loop,
      int self,
      Supplier<AddressClaim.Caller> caller,
      Ballots ballots,
      Standstills standstills,
      LogMachine machine,
      Voters known,
      boolean founder)
      throws IOException {
    this.self = self;
    this.loop = loop;
    this.machine = machine;
    folder = ballots.folder();
    Parameters transport = new Parameters();
    rpc = new LinkRpc(host.network(), caller, ballots, standstills, machine);
    transport.put(LinkRpcType.PARAMETER, rpc, LinkRpc.class);
    boolean alone = founder || known.all().equals(List.of(self));
    server =
        RaftServer.newBuilder()
            .setServerId(Peers.id(self))
            .setGroup(RaftGroup.valueOf(GROUP, founder ? List.of(Peers.peer(self)) : List.of()))
            .setOption(RaftStorage.StartupOption.RECOVER)
            .setStateMachine(machine)
            .setProperties(RatisOptions.of(host.settings(), ballots.folder(), alone))
            .setParameters(transport)
            .build();
    try {
      server.start();
      division = server.getDivision(GROUP);
      ballots.timer().govern(division, ballots::awaitRecord);
    } catch (IOException | RuntimeException failure) {
      server.close();
      throw failure;
    }
    ballots.onStanding(() -> ForcedElection.limitToThisRound(division));
    shutdown = new RatisShutdown(division);
    LoggedVoters logged = new LoggedVoters(division, machine);
    VoteRequests votes = new VoteRequests(division, ballots, logged, this::end);
    calls = new RaftCalls(division, ballots, votes, logged);
    logged.check();
  }

  public int self() {
    return self;
  }

  /** On the voter's loop only. */
  byte[] answer(RaftCall.Kind kind, byte[] request) throws IOException {
    byte[] reply = calls.answer(kind, request);
    rpc.note().promise(end());
    return reply;
  }

  /** Not while Ratis's own timer has it ask for pre-votes, however briefly. */
  boolean canStand() {
    return division.getInfo().isFollower();
  }

  /** Starts an election now, as if the leader had handed over. On the voter's loop only. */
  public void stand() {
    LOG.info("A majority hears no leader, so this node stands for election");
    RaftPeerId leader =
        Objects.requireNonNullElse(division.getInfo().getLeaderId(), division.getId());
    LogEnd end = end();
    StartLeaderElectionRequestProto request =
        StartLeaderElectionRequestProto.newBuilder()
            .setServerRequest(from(leader))
            .setLeaderLastEntry(TermIndex.valueOf(end.term(), end.index()).toProto())
            .build();
    try {
      answer(RaftCall.Kind.TAKE_OVER, request.toByteArray());
    } catch (IOException | RuntimeException refused) {
      LOG.info("Could not stand: {}", refused.toString());
    }
  }

  /**
   * Ends the log with a configuration of this voter alone, in a new term. On the voter's loop only.
   */
  void takeBackOnlyVote() throws IOException {
    LogEnd end = end();
    long term = term() + 1;
    LogEntryProto.Builder alone =
        LogEntryProto.newBuilder()
            .setTerm(term)
            .setIndex(end.index() + 1)
            .setConfigurationEntry(
                RaftConfigurationProto.newBuilder().addPeers(Peers.peer(self).getRaftPeerProto()));
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(from(division.getId()))
            .setLeaderTerm(term)
            .setPreviousLog(TermIndex.valueOf(end.term(), end.index()).toProto())
            .addEntries(alone)
            .build();
    answer(RaftCall.Kind.APPEND, request.toByteArray());
  }

  /**
   * If two voters are adding a third, lets this one stand without the lost one of the two. On the
   * voter's loop only.
   */
  void standWithout(int lost) throws IOException {
    RaftConfiguration now = division.getRaftConf();
    Voters voters = Peers.voters(now);
    List<Integer> others =
        voters.current().stream().filter(id -> id != self && id != lost).toList();
    if (voters.pair().contains(lost) && voters.current().size() == 3 && others.size() == 1) {
      StandIn standIn = new StandIn(others.getFirst());
      rpc.useStandIn(() -> division.getRaftConf() == now ? standIn : null);
      calls.wake(Peers.id(lost));
    }
  }

  static RaftRpcRequestProto.Builder from(RaftPeerId leader) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(leader.toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(GROUP));
  }

  /**
   * Ratis elects a lone voter without asking anyone, so {@link Ballots} cannot hold that to its
   * floor. {@link LogMachine} does, at the price of a restart, which a pause of elections avoids.
   * On the voter's loop only.
   */
  void setBelowFloor(boolean below) {
    machine.setBelowFloor(below);
    boolean hold = below && voters().isOnly(self);
    if (hold == heldBack) {
      return;
    }
    long call = CallId.getAndIncrement();
    try {
      server.leaderElectionManagement(
          hold
              ? LeaderElectionManagementRequest.newPause(client, division.getId(), GROUP, call)
              : LeaderElectionManagementRequest.newResume(client, division.getId(), GROUP, call));
      heldBack = hold;
    } catch (IOException asleep) {
      LOG.debug("Raft holds no elections yet", asleep);
    }
    if (!hold && division.getInfo().isCandidate()) {
      machine.fail(new IOException("Raft does not resume an election that was held back"));
    }
  }

  /**
   * Counts a term that Ratis could not record as a failure. It would otherwise stay a candidate
   * that never stands again, even once its disk has room. On the voter's loop only.
   */
  void checkTermIsRecorded() {
    // An election begins under this lock, but its thread records the term without it.
    synchronized (division) {
      try {
        if (division.getInfo().isCandidate()
            && !hasElectionThread()
            && folder.ratisTerm().orElse(-1) < term()) {
          machine.fail(new IOException("Raft could not record term " + term()));
        }
      } catch (UncheckedIOException unreadable) {
        machine.fail(unreadable);
      }
    }
  }

  /** A failed write ends that thread, and Ratis tells of it in no other way. */
  private boolean hasElectionThread() {
    ThreadGroup group = division.getThreadGroup();
    // No further election can begin meanwhile, but other threads may.
    Thread[] threads = new Thread[2 * group.activeCount() + 1];
    return Arrays.stream(threads, 0, group.enumerate(threads))
        .anyMatch(ElectionTimer::holdsElection);
  }

  /** Why it must be restarted, or null. */
  public @Nullable String trouble() {
    Throwable failure = machine.failure();
    if (failure != null) {
      return failure.toString();
    }
    if (isDisplaced()) {
      return "another process may have voted as this member";
    }
    return division.getInfo().isAlive() ? null : "it has shut itself down";
  }

  boolean isDisplaced() {
    return rpc.isDisplaced();
  }

  public Incarnation incarnation() {
    return rpc.incarnation();
  }

  /** Whom it takes for the leader, which may be itself. */
  Optional<Integer> leader() {
    return Optional.ofNullable(division.getInfo().getLeaderId()).map(Peers::member);
  }

  public long term() {
    return division.getInfo().getCurrentTerm();
  }

  long electionTimeoutMillis() {
    return division.properties().minRpcTimeoutMs();
  }

  public boolean leads() {
    return division.getInfo().isLeader();
  }

  boolean follows(int member) {
    return Peers.id(member).equals(division.getInfo().getLeaderId());
  }

  public boolean leadsIn(long term) {
    DivisionInfo info = division.getInfo();
    return info.isLeaderReady() && info.isAlive() && info.getCurrentTerm() == term;
  }

  long commitIndex() {
    return division.getRaftLog().getLastCommittedIndex();
  }

  LogEnd appliedEnd() {
    TermIndex applied = machine.getLastAppliedTermIndex();
    return applied == null ? LogEnd.EMPTY : new LogEnd(applied.getTerm(), applied.getIndex());
  }

  LogEnd end() {
    TermIndex last = division.getRaftLog().getLastEntryTermIndex();
    LogEnd snapshot = machine.snapshots().latestEnd();
    return last == null || last.getIndex() < snapshot.index()
        ? snapshot
        : new LogEnd(last.getTerm(), last.getIndex());
  }

  /** None once the log is closed, which a write that fails does at any moment. */
  Optional<LogEnd> endIfOpen() {
    try {
      return Optional.of(end());
    } catch (IllegalArgumentException | IllegalStateException _) {
      return Optional.empty();
    }
  }

  /** The last entry that has been synced. None once the log is closed. */
  Optional<LogEnd> syncedEnd() {
    try {
      RaftLog log = division.getRaftLog();
      LogEnd end = end();
      TermIndex synced = log.getTermIndex(Math.min(log.getFlushIndex(), end.index()));
      return Optional.of(
          synced == null
              ? machine.snapshots().latestEnd()
              : new LogEnd(synced.getTerm(), synced.getIndex()));
    } catch (IllegalArgumentException | IllegalStateException _) {
      return Optional.empty();
    }
  }

  public Voters voters() {
    RaftConfiguration now = division.getRaftConf();
    Configuration known = configuration;
    if (known == null || known.source() != now) {
      known = new Configuration(now, Peers.voters(now));
      configuration = known;
    }
    return known.voters();
  }

  public boolean isConfigurationSettled() {
    RaftConfiguration now = division.getRaftConf();
    return now.getPreviousPeers().isEmpty() && now.getLogEntryIndex() <= commitIndex();
  }

  /** The entry that this leader's own disk holds up although most voters have it, or else -1. */
  public long heldUpEntry() {
    long[] followers = division.getInfo().getFollowerMatchIndices();
    if (followers == null) {
      return -1;
    }
    long next = division.getRaftLog().getFlushIndex() + 1;
    long ahead = Arrays.stream(followers).filter(i -> i >= next).count();
    lastHeldUp = 2 * ahead > voters().current().size() ? next : -1;
    return lastHeldUp;
  }

  /** The first entry that this leader has committed and not applied, or else -1. */
  long unappliedEntry() {
    long next = appliedEnd().index() + 1;
    return leads() && next <= commitIndex() ? next : -1;
  }

  /** Keeps this voter from status until it has applied the entry. */
  void yieldUntilApplied(long entry) {
    yieldedAt = entry;
  }

  /** Whether its disk still holds up the entry that it held up when it last led. */
  boolean isHeldUp() {
    long entry = lastHeldUp;
    return appliedEnd().index() < yieldedAt
        || (entry >= 0
            && division.getRaftLog().getFlushIndex() < entry
            && endIfOpen().filter(end -> entry <= end.index()).isPresent());
  }

  /** The followers that have not answered this leader for so long. */
  public List<Integer> silentFor(long millis) {
    return voters().all().stream().filter(id -> id != self && rpc.isSilentFor(id, millis)).toList();
  }

  /**
   * Whether most followers have been out of reach for so long. Waiting for a disk does not count.
   */
  public boolean hasLostMajority(long millis) {
    return !voters().hasMajority(id -> id == self || !rpc.isOutOfReachFor(id, millis));
  }

  /**
   * Puts entries in the log if this server leads, and sends them to each follower in one call. Only
   * an entry's being applied tells that it worked.
   */
  public void append(List<byte[]> entries) {
    loop.execute(
        () -> {
          for (int i = 0; i < entries.size(); i++) {
            rpc.setMoreComing(i < entries.size() - 1);
            submit(entries.get(i));
          }
        });
  }

  private void submit(byte[] entry) {
    RaftClientRequest request =
        RaftClientRequest.newBuilder()
            .setClientId(client)
            .setServerId(division.getId())
            .setGroupId(GROUP)
            .setCallId(CallId.getAndIncrement())
            .setMessage(Message.valueOf(UnsafeByteOperations.unsafeWrap(entry)))
            .setType(RaftClientRequest.writeRequestType())
            .build();
    try {
      var _ = ((RaftClientAsynchronousProtocol) division).submitClientRequestAsync(request);
    } catch (IOException | RuntimeException refused) {
      LOG.debug("Raft refused an entry", refused);
    }
  }

  /** See {@link RaftAppender}. */
  void expedite() {
    rpc.expedite();
  }

  /** Ratis lets a new voter count only once it has caught up. */
  public CompletableFuture<?> reconfigure(List<Integer> voters) {
    SetConfigurationRequest request =
        new SetConfigurationRequest(
            client,
            division.getId(),
            GROUP,
            CallId.getAndIncrement(),
            voters.stream().map(Peers::peer).toList());
    RaftConfiguration from = division.getRaftConf();
    boolean settled = isConfigurationSettled();
    Order change =
        () -> {
          if (!settled || division.getRaftConf().getLogEntryIndex() != from.getLogEntryIndex()) {
            throw new IOException("the voters are changing already");
          }
          rpc.dropAppendersOfFormerVoters();
          return server.setConfigurationAsync(request);
        };
    // The record may be on another disk. If that hangs, the loop must go on taking entries.
    return CompletableFuture.runAsync(
            () -> {
              if (settled) {
                machine.changesFrom(from.getLogEntryIndex());
              }
            },
            Thread.ofPlatform().daemon().name("voter-change")::start)
        .thenCompose(_ -> order(change));
  }

  public CompletableFuture<?> handOver(int heir) {
    return transferTo(Peers.id(heir));
  }

  public CompletableFuture<?> stepDown() {
    return transferTo(null);
  }

  private CompletableFuture<?> transferTo(@Nullable RaftPeerId heir) {
    TransferLeadershipRequest request =
        new TransferLeadershipRequest(
            client, division.getId(), GROUP, CallId.getAndIncrement(), heir, HAND_OVER_MILLIS);
    return order(() -> server.transferLeadershipAsync(request));
  }

  private CompletableFuture<?> order(Order order) {
    Supplier<CompletableFuture<RaftClientReply>> giving =
        () -> {
          try {
            return order.give();
          } catch (IOException refused) {
            return CompletableFuture.failedFuture(refused);
          }
        };
    return CompletableFuture.supplyAsync(giving, loop)
        .thenCompose(reply -> reply)
        .thenCompose(
            reply ->
                reply.isSuccess()
                    ? CompletableFuture.completedFuture(reply)
                    : CompletableFuture.failedFuture(new IOException(reply.getException())));
  }

  /** False after {@link #close} for as long as Ratis is still shutting down. */
  boolean hasLeftItsFiles() {
    return !shutdown.isUnderWay();
  }

  void close() {
    shutdown.run();
  }
}

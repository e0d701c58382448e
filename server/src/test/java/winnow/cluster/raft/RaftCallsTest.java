package winnow.cluster.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.FileChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.util.ProtoUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import winnow.base.host.LocalDisk;
import winnow.base.host.Machine;
import winnow.base.host.Settings;
import winnow.base.net.NettyNetwork;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Salvage;
import winnow.cluster.raft.log.Snapshots;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.RestartNote;

/** One real Ratis server, whose leaders the test plays. Its voters must be those of its log. */
class RaftCallsTest {
  private static final Voters THREE = Voters.of(List.of(1, 2, 3));
  private static final Voters FOUR = Voters.of(List.of(1, 2, 3, 4));
  private static final Voters FIVE = Voters.of(List.of(1, 2, 3, 4, 5));

  @TempDir Path path;
  private NettyNetwork network;
  private Machine host;
  private RaftFolder folder;
  private RatisServer server;
  private long calls;
  private boolean belowFloor;
  private volatile RecoveryPoint floor = new RecoveryPoint(0, LogEnd.EMPTY);

  @BeforeEach
  void start() throws IOException {
    SimpleMeterRegistry meters = new SimpleMeterRegistry();
    network = new NettyNetwork("127.0.0.1:0", null, meters);
    folder = new RaftFolder(new LocalDisk(path.resolve("node")), path.resolve("node"));
    host = new Machine(folder.disk(), network, new Settings(Map.of()), meters, _ -> {});
    run(Voters.NONE);
    append(1, LogEnd.EMPTY, voters(1, 0, THREE));
  }

  @AfterEach
  void stop() {
    server.close();
    host.close();
    network.close();
  }

  @Test
  void anAppendThatCutsTheTailKeepsTheVotersThatItBrings() throws IOException {
    append(1, new LogEnd(1, 0), changes(1, 1, 3));

    append(2, new LogEnd(1, 1), voters(2, 2, THREE), change(2, 3), voters(2, 4, FOUR));

    assertVoters(FOUR, new LogEnd(2, 4));
    restart();
    assertVoters(FOUR, new LogEnd(2, 4));
  }

  /** Ratis ignores the I/O error (RATIS-2902), and fails only at the entry that follows the cut. */
  @Test
  void anAppendWhoseCutFailsOnDiskIsNotAcknowledged() throws IOException {
    append(1, new LogEnd(1, 0), changes(1, 1, 3));
    Path log;
    try (Stream<Path> files = Files.walk(path)) {
      log = files.filter(file -> file.endsWith("log_inprogress_0")).findAny().orElseThrow();
    }
    Path aside = Files.move(log, path.resolve("aside"));
    Files.createDirectory(log);

    assertThatIOException().isThrownBy(() -> append(2, new LogEnd(1, 1), changes(2, 2, 4)));
    assertThat(server.trouble()).isNotNull();

    Files.move(aside, log, StandardCopyOption.REPLACE_EXISTING);
    restart();
    assertThat(server.end()).isIn(new LogEnd(1, 1), new LogEnd(1, 3));
    append(2, new LogEnd(1, 1), changes(2, 2, 4));
    restart();
    assertVoters(THREE, new LogEnd(2, 4));
  }

  @Test
  void theVeryEntryThatCutsTheTailMayChangeTheVoters() throws IOException {
    append(2, new LogEnd(1, 0), change(1, 1), voters(2, 2, THREE));

    append(3, new LogEnd(1, 0), change(1, 1), voters(1, 2, FOUR));

    assertVoters(FOUR, new LogEnd(1, 2));
  }

  @Test
  void votersThatAreCutOffAreForgotten() throws IOException {
    append(2, new LogEnd(1, 0), voters(2, 1, FOUR));

    append(3, new LogEnd(1, 0), change(1, 1));

    assertVoters(THREE, new LogEnd(1, 1));
  }

  @Test
  void entriesThatAreSentAgainLeaveLaterVotersAlone() throws IOException {
    append(1, new LogEnd(1, 0), change(1, 1), change(1, 2), voters(1, 3, FOUR));

    append(2, new LogEnd(1, 0), change(1, 1));

    assertVoters(FOUR, new LogEnd(1, 3));
  }

  @Test
  void aSnapshotBringsItsOwnVoters() throws Exception {
    install(2, new LogEnd(2, 9), voters(2, 5, FOUR), voters(2, 5, FOUR), true);
    append(2, new LogEnd(2, 9), change(2, 10));

    assertVoters(FOUR, new LogEnd(2, 10));
  }

  @Test
  void aPartOfASnapshotChangesNoVoters() throws Exception {
    install(2, new LogEnd(2, 9), voters(2, 5, FOUR), voters(2, 5, FOUR), false);

    assertVoters(THREE, new LogEnd(1, 0));
  }

  @Test
  void aDeposedLeadersSnapshotChangesNoVoters() throws Exception {
    append(2, new LogEnd(1, 0), voters(2, 1, FOUR));

    install(1, new LogEnd(1, 9), voters(1, 0, THREE), voters(1, 0, THREE), true);

    assertVoters(FOUR, new LogEnd(2, 1));
  }

  @Test
  void aSnapshotThatComesWithOtherVotersRestartsTheServer() throws Exception {
    install(2, new LogEnd(2, 9), voters(2, 5, FOUR), voters(2, 20, FIVE), true);

    assertThat(server.trouble()).contains("voters");
    restart();
    assertVoters(FOUR, new LogEnd(2, 9));
  }

  /** A leader sends every newcomer its snapshot, even one that voted a moment ago. */
  @Test
  void aLogThatHasASnapshotsEntriesGoesOnWithoutIt() throws Exception {
    append(1, new LogEnd(1, 0), changes(1, 1, 12));

    install(1, new LogEnd(1, 9), voters(1, 0, THREE), voters(1, 0, THREE), true);
    append(1, new LogEnd(1, 12), change(1, 13));

    assertVoters(THREE, new LogEnd(1, 13));
  }

  /** As leader it would send those entries to others, as if they had been committed. */
  @Test
  void aTailThatOutlastsASnapshotIsDropped() throws Exception {
    append(1, new LogEnd(1, 0), changes(1, 1, 12));

    install(2, new LogEnd(2, 9), voters(2, 5, FOUR), voters(2, 5, FOUR), true);

    assertThat(server.trouble()).contains("snapshot");
    restart();
    assertVoters(FOUR, new LogEnd(2, 9));
  }

  @Test
  void aVoterThatLeavesFourBacksAShorterLogThatKnowsTheFour() throws IOException {
    Voters leaving = new Voters(List.of(2, 3, 4), FOUR.current());
    append(1, new LogEnd(1, 0), voters(1, 1, FOUR), change(1, 2), voters(1, 3, leaving));

    assertThat(votesFor(3, new LogEnd(1, 0))).isFalse();
    assertThat(votesFor(5, new LogEnd(1, 1))).isTrue();
  }

  @Test
  void aVoterThatLeavesFiveBacksNoShorterLog() throws IOException {
    Voters leaving = new Voters(List.of(2, 3, 4, 5), FIVE.current());
    append(1, new LogEnd(1, 0), voters(1, 1, FIVE), change(1, 2), voters(1, 3, leaving));

    assertThat(votesFor(3, new LogEnd(1, 1))).isFalse();
    assertThat(votesFor(5, new LogEnd(1, 3))).isTrue();
  }

  @Test
  void aVoterBacksNoCandidateBelowItsFloor() throws IOException {
    floor = new RecoveryPoint(1, new LogEnd(1, 9));

    assertThatThrownBy(() -> votesFor(2, new LogEnd(1, 8))).hasMessageContaining("floor");
    assertThat(votesFor(3, new LogEnd(1, 9))).isTrue();
  }

  @Test
  void aLoneVoterBelowItsFloorWritesNothingEvenIfItIsElected() throws IOException {
    Voters alone = Voters.of(List.of(1));
    append(1, new LogEnd(1, 0), voters(1, 1, alone));
    belowFloor = true;

    restart();

    TestCluster.await("the election", () -> server.trouble() != null || server.leadsIn(2));
    assertThat(server.trouble()).contains("floor");
    assertThat(server.end()).isEqualTo(new LogEnd(1, 1));
  }

  private boolean votesFor(long term, LogEnd end) throws IOException {
    RequestVoteRequestProto request =
        RequestVoteRequestProto.newBuilder()
            .setServerRequest(fromLeaderOf(term))
            .setCandidateTerm(term)
            .setCandidateLastEntry(TermIndex.valueOf(end.term(), end.index()).toProto())
            .build();
    byte[] reply = server.answer(RaftCall.Kind.VOTE, request.toByteArray());
    return RequestVoteReplyProto.parseFrom(reply).getServerReply().getSuccess();
  }

  private void assertVoters(Voters voters, LogEnd end) {
    assertThat(server.trouble()).isNull();
    assertThat(server.voters()).isEqualTo(voters);
    assertThat(server.end()).isEqualTo(end);
  }

  private void restart() throws IOException {
    server.close();
    Salvage files = Salvage.read(folder);
    files.mend();
    run(files.status().voters());
  }

  private void run(Voters known) throws IOException {
    folder.makeSnapshotFolder();
    Ballots ballots =
        new Ballots(
            host,
            folder,
            new RestartNote(),
            new Incarnations(1),
            () -> floor,
            () -> true,
            () -> true);
    LogMachine machine = new LogMachine(folder, new Drain(), Runnable::run);
    machine.setBelowFloor(belowFloor);
    server =
        new RatisServer(
            host,
            Runnable::run,
            1,
            () -> new AddressClaim.Caller("", -1),
            ballots,
            new Standstills(host, 1, ballots.incarnations()),
            machine,
            known,
            false);
  }

  private void append(long term, LogEnd previous, LogEntryProto... entries) throws IOException {
    AppendEntriesRequestProto.Builder request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(fromLeaderOf(term))
            .setLeaderTerm(term)
            .setLeaderCommit(-1)
            .setInitializing(true)
            .addAllEntries(List.of(entries));
    if (!previous.equals(LogEnd.EMPTY)) {
      request.setPreviousLog(TermIndex.valueOf(previous.term(), previous.index()).toProto());
    }
    byte[] reply = server.answer(RaftCall.Kind.APPEND, request.build().toByteArray());
    assertThat(AppendEntriesReplyProto.parseFrom(reply).getResult())
        .isEqualTo(AppendEntriesReplyProto.AppendResult.SUCCESS);
  }

  private void install(
      long term, LogEnd end, LogEntryProto inside, LogEntryProto sent, boolean done)
      throws Exception {
    RaftFolder leaders =
        new RaftFolder(new LocalDisk(path.resolve("other")), path.resolve("other"));
    new Snapshots(leaders).write(end, new Snapshots.Content(inside.toByteArray(), Image.EMPTY));
    byte[] file = leaders.disk().readAll(Snapshots.file(end));
    InstallSnapshotRequestProto request =
        InstallSnapshotRequestProto.newBuilder()
            .setServerRequest(fromLeaderOf(term))
            .setLeaderTerm(term)
            .setLastRaftConfigurationLogEntryProto(sent)
            .setSnapshotChunk(
                InstallSnapshotRequestProto.SnapshotChunkProto.newBuilder()
                    .setRequestId("only")
                    .setTermIndex(TermIndex.valueOf(end.term(), end.index()).toProto())
                    .setDone(done)
                    .addFileChunks(
                        FileChunkProto.newBuilder()
                            .setFilename("sm/snapshot." + end.term() + "_" + end.index())
                            .setData(ByteString.copyFrom(file))
                            .setFileDigest(
                                ByteString.copyFrom(MessageDigest.getInstance("MD5").digest(file)))
                            .setDone(done)))
            .build();
    server.answer(RaftCall.Kind.SNAPSHOT, request.toByteArray());
  }

  private RaftRpcRequestProto.Builder fromLeaderOf(long term) {
    return RaftRpcRequestProto.newBuilder()
        .setRequestorId(Peers.id(2 + (int) term % 2).toByteString())
        .setReplyId(Peers.id(1).toByteString())
        .setRaftGroupId(ProtoUtils.toRaftGroupIdProtoBuilder(RaftGroupId.valueOf(RaftFolder.GROUP)))
        .setCallId(++calls);
  }

  private static LogEntryProto voters(long term, long index, Voters voters) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setConfigurationEntry(
            RaftConfigurationProto.newBuilder()
                .addAllPeers(peers(voters.current()))
                .addAllOldPeers(peers(voters.previous())))
        .build();
  }

  private static Iterable<RaftPeerProto> peers(List<Integer> ids) {
    return ProtoUtils.toRaftPeerProtos(ids.stream().map(Peers::peer).toList());
  }

  private static LogEntryProto change(long term, long index) {
    return LogEntryProto.newBuilder()
        .setTerm(term)
        .setIndex(index)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder()
                .setClientId(ClientId.randomId().toByteString())
                .setLogData(ByteString.copyFromUtf8("change")))
        .build();
  }

  private static LogEntryProto[] changes(long term, long first, long last) {
    return LongStream.rangeClosed(first, last)
        .mapToObj(index -> change(term, index))
        .toArray(LogEntryProto[]::new);
  }

  private static final class Drain implements Voter.Sink {
    @Override
    public void commit(LedgerEntry entry) {}

    @Override
    public void install(Image snapshot) {}

    @Override
    public CompletableFuture<Image> image() {
      return new CompletableFuture<>();
    }

    @Override
    public void deposed() {}

    @Override
    public void changesFrom(long configuration) {}

    @Override
    public CompletableFuture<LedgerState> read() {
      return new CompletableFuture<>();
    }
  }
}

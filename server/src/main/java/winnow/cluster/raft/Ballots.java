package winnow.cluster.raft;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.function.CheckedSupplier;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Peers;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.RestartNote;

/**
 * Every request for a vote passes here, to or from this voter, and is held to its floor. There is
 * one for each run of Ratis. Safe from any thread.
 */
final class Ballots {
  /** Asks for the number of the voter's present run. */
  record AskRun() implements Request<Long> {}

  private record Vote(long term, int voter, long run) {}

  private static final long ASK_MILLIS = 1000;

  private final Host host;
  private final Network network;
  private final ElectionTimer timer;
  private final RaftFolder folder;
  private final RestartNote note;
  private final Supplier<RecoveryPoint> floor;
  private final BooleanSupplier trustsLeader;
  private final BooleanSupplier awaitsSuccession;
  private final long run;
  private final List<Vote> received = new ArrayList<>();
  private final Incarnations incarnations;
  private final Incarnation incarnation;
  private long durableTerm = -1;
  private long electionTerm = -1;
  private volatile boolean recording;
  private volatile long recordedAtMillis;
  private volatile Map<Integer, Incarnation> knownAtElection;
  private volatile Runnable onStanding = () -> {};

  Ballots(
      Host host,
      RaftFolder folder,
      RestartNote note,
      Incarnations incarnations,
      Supplier<RecoveryPoint> floor,
      BooleanSupplier trustsLeader,
      BooleanSupplier awaitsSuccession) {
    this.incarnations = incarnations;
    incarnation = incarnations.own();
    knownAtElection = incarnations.all();
    this.host = host;
    this.network = host.network();
    timer = new ElectionTimer(RatisOptions.timeoutMillis(host.settings()));
    this.folder = folder;
    this.note = note;
    this.floor = floor;
    this.trustsLeader = trustsLeader;
    this.awaitsSuccession = awaitsSuccession;
    run = host.random().nextLong(1, Long.MAX_VALUE);
  }

  static LogEnd logEnd(RequestVoteRequestProto request) {
    TermIndexProto last = request.getCandidateLastEntry();
    return new LogEnd(last.getTerm(), last.getIndex());
  }

  RaftFolder folder() {
    return folder;
  }

  RestartNote note() {
    return note;
  }

  ElectionTimer timer() {
    return timer;
  }

  long run() {
    return run;
  }

  Incarnations incarnations() {
    return incarnations;
  }

  /** That under which this run began. */
  Incarnation incarnation() {
    return incarnation;
  }

  /** Runs whenever this voter is about to ask for a vote, other than a pre-vote. */
  void onStanding(Runnable action) {
    onStanding = action;
  }

  void beforeAsking(RequestVoteRequestProto request) throws IOException {
    if (!request.getPreVote()) {
      // Also for a candidate that the screen stops.
      onStanding.run();
    }
    screen(request);
    if (!request.getPreVote()) {
      makeDurable(request.getCandidateTerm());
      noteElection(request.getCandidateTerm());
    } else if (awaitsSuccession.getAsBoolean()) {
      throw new IOException("this voter has only just given up on its leader");
    } else if (recording || timer.mayStillWin(host.patience().awakeMillis() - recordedAtMillis)) {
      // Its timeout ran while it recorded its vote. It still backs others, or the slowest would
      // win.
      throw new IOException("this voter awaits the outcome of a slow election");
    }
  }

  private synchronized void noteElection(long term) {
    if (term > electionTerm) {
      electionTerm = term;
      knownAtElection = incarnations.all();
    }
  }

  void screen(RequestVoteRequestProto request) throws IOException {
    if (!floor.get().permits(logEnd(request))) {
      throw new IOException("the candidate's log is below this voter's floor");
    }
    if (request.getPreVote() && trustsLeader.getAsBoolean()) {
      throw new IOException("this voter has not given up on its leader");
    }
  }

  void awaitRecord(long term) {
    try {
      makeDurable(term);
    } catch (IOException _) {
      // A request for a vote needs the same record, and fails without it.
    }
  }

  /**
   * Records a term while Ratis takes it up, so that the two wait for the disk together. If Ratis
   * does not, the record is only ahead, which spends a vote that was never given.
   */
  <T> T whileRecording(long term, CheckedSupplier<T, IOException> call) throws IOException {
    Thread recorder =
        Thread.ofPlatform().daemon().name("ledger-term").start(() -> awaitRecord(term));
    try {
      return call.get();
    } finally {
      // It must not write after this run of Ratis has ended.
      Uninterruptibles.joinUninterruptibly(recorder);
    }
  }

  /** Must precede anything that is said in a term. A restart spends that term's vote. */
  synchronized void makeDurable(long term) throws IOException {
    if (term > durableTerm) {
      long startMillis = host.patience().awakeMillis();
      recording = true;
      try {
        folder.keepTerm(term);
      } catch (UncheckedIOException failure) {
        throw new IOException("could not record term " + term, failure);
      } finally {
        recordedAtMillis = host.patience().awakeMillis();
        // A vote waits for this twice: on the candidate, and on the voter.
        timer.noteVote(term, 2 * (recordedAtMillis - startMillis));
        recording = false;
      }
      note.promise(term);
      durableTerm = term;
    }
  }

  /** Puts this run's number in the reply's call id, which Ratis does not use for votes. */
  RequestVoteReplyProto signed(RequestVoteReplyProto reply) {
    return reply.toBuilder()
        .setServerReply(reply.getServerReply().toBuilder().setCallId(run))
        .build();
  }

  /**
   * Lets a vote count only if those who voted before it have not restarted since. One that has may
   * have forgotten its vote, and have surveyed the others before they heard of this election. Nor
   * may a later incarnation have come to light, since a vote may then be an outranked process's.
   */
  RequestVoteReplyProto count(RequestVoteRequestProto request, RequestVoteReplyProto reply)
      throws IOException {
    if (request.getPreVote() || !reply.getServerReply().getSuccess()) {
      return reply;
    }
    int voter = Peers.member(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
    Vote vote = new Vote(request.getCandidateTerm(), voter, reply.getServerReply().getCallId());
    for (CompletableFuture<Boolean> stands : receive(vote).stream().map(this::confirm).toList()) {
      if (!Waiting.await(stands, Waiting.IDLY)) {
        throw new IOException("a voter has restarted since it voted in this election");
      }
    }
    if (incarnations.all().entrySet().stream().anyMatch(this::isNewClaim)) {
      throw new IOException("a voter has restarted since this election began");
    }
    return reply;
  }

  private boolean isNewClaim(Map.Entry<Integer, Incarnation> known) {
    return !known
        .getValue()
        .continues(knownAtElection.getOrDefault(known.getKey(), Incarnation.NONE));
  }

  private CompletableFuture<Boolean> confirm(Vote vote) {
    return network
        .call(vote.voter(), new AskRun(), network.patience().millis(ASK_MILLIS))
        .thenApply(now -> now == vote.run());
  }

  /** Returns the earlier votes of the same election. */
  private List<Vote> receive(Vote vote) {
    synchronized (received) {
      received.removeIf(earlier -> earlier.term() < vote.term());
      List<Vote> earlier = List.copyOf(received);
      received.add(vote);
      return earlier;
    }
  }
}

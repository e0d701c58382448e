package winnow.cluster.raft;

import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.log.CommittedLog;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.log.LogStatus.Trust;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Salvage;
import winnow.cluster.raft.log.Secrecy;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.restart.Absentees;
import winnow.cluster.raft.restart.LogClaim;
import winnow.cluster.raft.restart.NoteHandover;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.RestartNote;
import winnow.cluster.raft.restart.Survey;
import winnow.cluster.raft.restart.Witnesses;

/**
 * Runs Ratis for as long as this node is a voter. Every start takes the same road, be it after a
 * crash, a restored disk, a failed write or a promotion: read the files, find the floor, and only
 * then start Ratis, held to it. A process that still has all it promised is its own floor. Any
 * other needs a survey, which a {@link RestartNote} shortens.
 */
final class Voter {
  /** What a voter needs of the rest of the node. Called from Ratis's threads, in log order. */
  interface Sink {
    void commit(LedgerEntry entry);

    void install(Image snapshot);

    /** An image that has all that was handed over before this call. */
    CompletableFuture<Image> image();

    void deposed();

    /** Before this voter proposes or acknowledges a change of voters. It waits for a disk. */
    void changesFrom(long configuration);

    CompletableFuture<LedgerState> read();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final long CHECK_MILLIS = 500;
  private static final long WITNESS_MILLIS = 50;
  private static final long REST_MILLIS = 2000;

  /** How long a voter waits for a leader to bring it to its floor before it surveys again. */
  private static final long STRANDED_MILLIS = 3000;

  private final Host host;
  private final Loop loop;
  private final Executor chores;
  private final Roster roster;
  private final Incarnations incarnations;
  private final int self;
  private final RaftFolder folder;
  private final RestartNote note;
  private final NoteHandover handover;
  private final WitnessWatch witnessWatch;
  private final Standstills standstills;
  private final Sink sink;
  private final Surveyor surveyor;
  private final PairWatch pairWatch;
  private final boolean acceptsDamage;
  private volatile @Nullable RatisServer server;
  private volatile RecoveryPoint floor = new RecoveryPoint(0, LogEnd.EMPTY);
  private volatile long run;
  private volatile @Nullable LeaderWatch watch;
  private @Nullable RatisServer stopped;
  private @Nullable Expunger expunger;
  private @Nullable Predecessor predecessor;

  /** The files as they were last read, while Ratis does not run. */
  private @Nullable Salvage files;

  /** The last entry that this process has promised to keep. Null until it has been current. */
  private @Nullable LogEnd promised;

  /** Of the running server. */
  private volatile Trust trust = Trust.INCOMPLETE;

  /** Where the log ended when a survey last found one of two voters lost. */
  private LogEnd bereftAt = LogEnd.EMPTY;

  private long calledAtMillis;
  private long ledAtMillis;
  private long surveyedAtMillis;
  private long restUntilMillis;
  private boolean closed;

  Voter(Host host, Executor chores, Roster roster, RaftFolder folder, RestartNote note, Sink sink) {
    this.note = note;
    this.host = host;
    this.chores = chores;
    this.roster = roster;
    incarnations = roster.incarnations();
    this.self = roster.self();
    this.folder = folder;
    this.sink = sink;
    loop = host.loop("ledger-voter");
    surveyor = new Surveyor(host, loop, roster, this::surveyed, this::outranked);
    handover = new NoteHandover(host, incarnations, note);
    witnessWatch = new WitnessWatch(host, loop, roster, note);
    standstills = new Standstills(host, self, incarnations);
    pairWatch = new PairWatch(host, loop, roster);
    acceptsDamage = acceptsDamage(host);
    Gauge.builder("winnow.ledger.current", () -> isCurrentOrNoVoter() ? 1 : 0)
        .register(host.meters());
  }

  static boolean acceptsDamage(Host host) {
    return host.settings().getLong(Setting.LEDGER_ACCEPT_DAMAGE) != 0;
  }

  /** See {@link Surveyor#expect}. Call it before {@link #start}. */
  void expect(List<String> seeds) {
    loop.execute(() -> surveyor.expect(seeds));
  }

  /** See {@link Surveyor#noteStranger}. */
  void noteStranger(String link) {
    loop.execute(() -> surveyor.noteStranger(link));
  }

  /**
   * Holds back a sole voter whose folder last ran at another address. Call it before {@link
   * #start}, and {@link #succeed} with what it finds.
   */
  CompletableFuture<Optional<Predecessor>> findPredecessor(Member.Place here) {
    return loop.submit(
        () -> {
          Member last = roster.cluster().member(self);
          if (last != null
              && !last.place().link().equals(here.link())
              && status().voters().isOnly(self)) {
            predecessor = new Predecessor(host, last, here, roster.secrets());
          }
          return Optional.ofNullable(predecessor);
        });
  }

  /** Blocks until that process has ended. */
  void succeed(Predecessor earlier) {
    earlier.awaitEnd();
    loop.execute(this::wake);
  }

  private CompletableFuture<Absentees> obey(List<String> names) {
    if (predecessor != null && !predecessor.isGone()) {
      return CompletableFuture.completedFuture(predecessor.obey(names));
    }
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(
          pairWatch.isBusy() ? pairWatch.absentees() : surveyor.obey(names));
    }
    if (pairWatch.isBusy()) {
      pairWatch.absentees().requireAwaited(names);
      surveyAfresh();
    }
    surveyor.obey(names);
    CompletableFuture<Absentees> left = new CompletableFuture<>();
    tellWhoIsLeft(left);
    return left;
  }

  /** Not before the others have had time to answer, or the operator might give them up too. */
  private void tellWhoIsLeft(CompletableFuture<Absentees> left) {
    Absentees awaited = surveyor.obey(List.of());
    if (surveyor.isBusy() && !awaited.isNotable()) {
      loop.after(CHECK_MILLIS, () -> tellWhoIsLeft(left));
    } else {
      left.complete(awaited);
    }
  }

  private void heed(Surveyor.GivenUp word) {
    RatisServer running = server;
    if (running != null
        && !isLed(running)
        && running.voters().pair().stream()
            .anyMatch(id -> id != self && word.names().contains(id.toString()))) {
      surveyAfresh();
    }
    surveyor.giveUp(word.names());
  }

  void start(boolean founder) {
    loop.execute(
        () -> {
          host.network().serve(RaftCall.class, loop, this::answer);
          host.network()
              .serve(
                  LogClaim.Ask.class, loop, (_, _) -> CompletableFuture.completedFuture(testify()));
          host.network().listen(LeaderWatch.Resigned.class, loop, (from, _) -> resigned(from));
          host.network()
              .serve(
                  Ballots.AskRun.class,
                  Runnable::run,
                  (_, _) -> CompletableFuture.completedFuture(run));
          host.network().serve(Absentees.GiveUp.class, loop, (_, order) -> obey(order.names()));
          host.network().listen(Surveyor.GivenUp.class, loop, (_, word) -> heed(word));
          surveyor.serve(this::mayVote);
          Reachability.serve(host);
          standstills.serve();
          calledAtMillis = host.nowMillis();
          if (founder) {
            run(LogStatus.EMPTY, true);
          } else if (folder.exists() || votes(roster.cluster().member(self))) {
            wake();
          }
          loop.every(CHECK_MILLIS, this::check);
          loop.every(WITNESS_MILLIS, this::nameWitnesses);
        });
  }

  private boolean mayVote() {
    return server != null
        || surveyor.isBusy()
        || promised != null
        || votes(roster.cluster().member(self));
  }

  /** See {@link Surveyor#introduceTo}. */
  void introduceTo(String link) {
    loop.execute(() -> surveyor.introduceTo(link));
  }

  void expunge(Secrecy secrecy) {
    loop.execute(() -> expunger = new Expunger(secrecy, folder, sink, loop, chores));
  }

  boolean isCurrentOrNoVoter() {
    return !votes(roster.cluster().member(self)) || (server != null && trust == Trust.CURRENT);
  }

  /** Null unless Ratis runs. Safe from any thread. */
  @Nullable RatisServer server() {
    return server;
  }

  CompletableFuture<?> close() {
    return loop.submit(
        () -> {
          closed = true;
          nameWitnesses();
          stop();
          surveyor.close();
          note.close();
          return true;
        });
  }

  private CompletableFuture<RaftCall.Reply> answer(int from, RaftCall call) {
    calledAtMillis = host.nowMillis();
    incarnations.learn(self, call.to());
    incarnations.learn(call.news());
    standstills.hear(from, call.uptime());
    RatisServer running = server;
    if (running == null || running.trouble() != null) {
      wake();
      surveyor.await(from);
      throw new WinnowException(SqlState.UNAVAILABLE, "node " + self + " does not vote yet");
    }
    if (incarnations.of(from).outranks(call.from()) || !roster.admits(from, call.caller())) {
      throw AddressClaim.taken(from, roster.addressOf(from).orElse(call.caller().link()));
    }
    incarnations.learn(from, call.from());
    try {
      Voters before = running.voters();
      byte[] reply = running.answer(call.kind(), call.request());
      if (!running.voters().equals(before)) {
        nameWitnesses();
      }
      if (call.kind() != RaftCall.Kind.VOTE && running.follows(from) && watch != null) {
        watch.heard(from);
        noteProgress(running);
      }
      boolean tells = call.kind() == RaftCall.Kind.VOTE || !call.to().equals(running.incarnation());
      return CompletableFuture.completedFuture(
          new RaftCall.Reply(reply, tells ? incarnations.all() : Map.of(), standstills.toTell()));
    } catch (IOException | RuntimeException refused) {
      throw new WinnowException(SqlState.UNAVAILABLE, "Raft refused: " + refused, null, refused);
    } finally {
      restIfTroubled();
    }
  }

  /** Safe from any thread. */
  private boolean trustsLeader() {
    LeaderWatch watching = watch;
    return watching != null && watching.trustsLeader();
  }

  /** Safe from any thread. */
  private boolean awaitsSuccession() {
    LeaderWatch watching = watch;
    return watching != null && watching.awaitsSuccession();
  }

  /** See {@link ZoneProbe#lostZone}. Safe from any thread. */
  Optional<String> lostZone() {
    return Optional.ofNullable(watch).flatMap(LeaderWatch::lostZone);
  }

  private void resigned(int leader) {
    if (watch != null) {
      watch.resigned(leader);
    }
  }

  private LogClaim testify() {
    // First, so that a process which this outranks does not go on to call itself current.
    Incarnation incarnation = incarnations.of(self);
    restIfTroubled();
    RatisServer running = server;
    // Before the status, so that this is no later than the log that is shown with it.
    long known = roster.index();
    LogStatus status = status();
    return new LogClaim(
        status,
        incarnation,
        incarnations.all(),
        known,
        running != null && running.leadsIn(status.term()),
        watch != null && watch.isLeaderless(),
        watch != null && watch.isHopeless());
  }

  private LogStatus status() {
    RatisServer running = server;
    if (running != null) {
      noteProgress(running);
      return new LogStatus(running.term(), running.end(), running.voters(), trust);
    }
    if (files == null && folder.exists()) {
      files = Salvage.read(folder);
    }
    if (files == null) {
      return LogStatus.EMPTY;
    }
    LogStatus found = files.status();
    if (incarnations.isOutranked()) {
      promised = null;
    }
    if (found.trust() == Trust.UNCHECKED && promised != null && found.end().reaches(promised)) {
      return found.trusted(Trust.CURRENT);
    }
    if (!acceptsDamage) {
      return found;
    }
    return found.trusted(found.hasLog() ? Trust.UNCHECKED : Trust.INCOMPLETE);
  }

  private void noteProgress(RatisServer running) {
    if (trust != Trust.CURRENT && running.end().reaches(floor.end())) {
      folder.markComplete();
      note.begin(running.incarnation(), floor);
      trust = Trust.CURRENT;
      surveyor.finish();
      nameWitnesses();
    }
    running.setBelowFloor(trust != Trust.CURRENT);
    if (trust == Trust.CURRENT) {
      running.syncedEnd().ifPresent(end -> promised = end);
    }
  }

  private void nameWitnesses() {
    RatisServer running = server;
    if (running != null && trust == Trust.CURRENT) {
      witnessWatch.name(running);
    }
  }

  private void wake() {
    if (server != null || surveyor.isBusy() || closed || host.nowMillis() < restUntilMillis) {
      return;
    }
    if ((stopped != null && !stopped.hasLeftItsFiles())
        || (predecessor != null && !predecessor.isGone())) {
      return;
    }
    stopped = null;
    try {
      files = null;
      LogStatus own = status();
      if (own.trust() == Trust.CURRENT) {
        floor = new RecoveryPoint(own.term(), own.end());
        run(own, false);
      } else {
        survey(own);
      }
    } catch (UncheckedIOException failure) {
      rest(failure.toString());
    }
  }

  private void survey(LogStatus own) {
    boolean awaitsAll = own.voters().isOnly(self) && !roster.others().isEmpty();
    if (awaitsAll && own.trust() == Trust.UNCHECKED && !acceptsDamage) {
      // A crash may have kept a retirement from the papers.
      Image committed = CommittedLog.replay(folder);
      roster.learn(committed.index(), committed.state().cluster());
    }
    if (!acceptsDamage && handover.begin(own)) {
      surveyor.begin(own, note.witnesses());
    } else {
      forgetPromises();
      incarnations.claim(host);
      surveyor.begin(own, Witnesses.NONE);
    }
  }

  private void forgetPromises() {
    promised = null;
    note.erase();
  }

  private void outranked() {
    restIfTroubled();
    wake();
  }

  private void surveyed(RecoveryPoint found, Survey survey) {
    floor = found;
    surveyedAtMillis = host.nowMillis();
    LogStatus own = status();
    if (server != null) {
      return;
    }
    if (handover.finish()) {
      surveyor.begin(own, note.witnesses());
      return;
    }
    boolean behind = !own.end().reaches(floor.end());
    if (behind) {
      LOG.info("This voter's log ends at {}, below its floor at {}", own.end(), floor.end());
      note.erase();
    }
    // The others can elect a leader without it, and it may have led a while on its own.
    boolean outgrown =
        behind && own.voters().isOnly(self) && survey.voters().hasMajority(id -> id != self);
    run(outgrown ? LogStatus.EMPTY : own, false);
    if (survey.leavesOnlyVoteToSelf() || (acceptsDamage && survey.floorOfSurvivor().isPresent())) {
      takeBackOnlyVote();
    } else {
      survey.lostOfPair().ifPresent(this::standWithout);
    }
  }

  private void standWithout(int lost) {
    RatisServer running = server;
    if (running != null) {
      bereftAt = running.end();
      try {
        running.standWithout(lost);
      } catch (IOException failure) {
        rest(failure.toString());
      }
    }
  }

  private void takeBackOnlyVote() {
    try {
      if (server != null) {
        LOG.warn("No leader can be elected, so this node makes itself the only voter");
        server.takeBackOnlyVote();
      }
    } catch (IOException failure) {
      rest(failure.toString());
      forgetPromises();
    }
  }

  private void run(LogStatus own, boolean founder) {
    try {
      if (files == null || own.equals(LogStatus.EMPTY)) {
        folder.discard();
      } else {
        files.mend();
      }
      files = null;
      Ballots ballots =
          new Ballots(
              host,
              folder,
              note,
              incarnations,
              () -> floor,
              this::trustsLeader,
              this::awaitsSuccession);
      ballots.makeDurable(floor.term());
      folder.spendVote(floor.term(), self);
      folder.makeSnapshotFolder();
      LogMachine machine = new LogMachine(folder, sink, chores);
      boolean behind = !own.end().reaches(floor.end());
      machine.setBelowFloor(behind);
      run = ballots.run();
      Voters known = behind ? Voters.NONE : own.voters();
      RatisServer started =
          new RatisServer(
              host, loop, self, roster::caller, ballots, standstills, machine, known, founder);
      trust = own.trust();
      server = started;
      watch = new LeaderWatch(host, loop, started, incarnations, roster::cluster, this::testify);
      noteProgress(started);
    } catch (IOException | UncheckedIOException | CompletionException failure) {
      LOG.debug("Raft did not start", failure);
      rest(failure.toString());
    }
  }

  private void check() {
    RatisServer running = server;
    if (running != null && !trustsLeader()) {
      running.checkTermIsRecorded();
    }
    if (running != null) {
      standstills.ask(running.voters());
    }
    restIfTroubled();
    watchPair();
    if (server != null && trust == Trust.CURRENT) {
      witnessWatch.ask(server.voters());
    }
    boolean votes = votes(roster.cluster().member(self));
    if (server == null && votes) {
      wake();
    } else if (watch != null
        && !surveyor.isBusy()
        && trust != Trust.CURRENT
        && Math.min(watch.silentMillis(), host.nowMillis() - surveyedAtMillis) > STRANDED_MILLIS) {
      // The floor may have been an uncommitted entry, on a voter that has since gone.
      loop.submit(this::status).thenAcceptAsync(this::surveyAgain, loop);
    }
    if (!votes
        && host.nowMillis() - calledAtMillis > MembershipManager.awayMillis(host)
        && folder.disk().surelyExists(RaftFolder.ROOT)) {
      confirmUnwanted();
    }
    if (expunger != null && running != null && server == running && trust == Trust.CURRENT) {
      expunger.advance(running, (applied, image) -> startOverFrom(running, applied, image));
    }
  }

  /** Ratis may elect the founder of a pair alone, though it can commit nothing. */
  private boolean isLed(RatisServer running) {
    return running.leads() ? running.leadsIn(running.term()) : trustsLeader();
  }

  private void watchPair() {
    RatisServer running = server;
    if (running == null || isLed(running)) {
      ledAtMillis = host.nowMillis();
    }
    long silentMillis = host.nowMillis() - ledAtMillis;
    if (running == null
        || trust != Trust.CURRENT
        || silentMillis <= STRANDED_MILLIS
        || !running.voters().current().contains(self)
        || running.end().equals(bereftAt)) {
      pairWatch.cancel();
    } else {
      pairWatch.look(running.voters().pair(), silentMillis);
    }
  }

  /** As after a restart, so that the log stands still while the others are asked for theirs. */
  private void surveyAfresh() {
    stop();
    forgetPromises();
    wake();
  }

  /** Ratis keeps thousands of entries before a snapshot, and only a start drops them all. */
  private void startOverFrom(RatisServer running, LogEnd applied, Image image) {
    if (server != running) {
      return;
    }
    LOG.info("Raft restarts on this node, to drop files that hold a secret in clear");
    stop();
    try {
      if (running.hasLeftItsFiles()) {
        Salvage.read(folder).supersede(applied, image);
      }
      wake();
    } catch (UncheckedIOException failure) {
      rest(failure.toString());
    }
  }

  private void surveyAgain(LogStatus own) {
    if (server != null && trust != Trust.CURRENT && !surveyor.isBusy()) {
      surveyor.begin(own, Witnesses.NONE);
    }
  }

  private void restIfTroubled() {
    RatisServer running = server;
    String trouble = running == null ? null : running.trouble();
    if (trouble != null) {
      rest(trouble);
    }
  }

  private void confirmUnwanted() {
    long askedAt = host.nowMillis();
    calledAtMillis = askedAt;
    sink.read()
        .thenAcceptAsync(
            state -> {
              Member member = state.cluster().member(self);
              boolean needed =
                  member == null || member.voter() || (server != null && server.leads());
              if (!needed && calledAtMillis == askedAt && !closed) {
                LOG.info("This node no longer votes, and drops its Raft log");
                stop();
                forgetPromises();
                folder.discard();
              }
            },
            loop);
  }

  private static boolean votes(@Nullable Member member) {
    return member != null && member.voter();
  }

  private void rest(String why) {
    LOG.warn("Raft stops on this node, and will start again if it is needed: {}", why);
    stop();
    restUntilMillis = host.nowMillis() + REST_MILLIS;
  }

  private void stop() {
    RatisServer running = server;
    server = null;
    watch = null;
    files = null;
    run = 0;
    bereftAt = LogEnd.EMPTY;
    surveyor.cancel();
    pairWatch.cancel();
    if (running != null) {
      if (trust == Trust.CURRENT) {
        running.syncedEnd().ifPresent(end -> promised = end);
      }
      if (running.isDisplaced()) {
        // The other process may have promised more.
        forgetPromises();
      }
      running.close();
      stopped = running;
      sink.deposed();
    }
  }
}

package winnow.cluster.raft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.raft.Standing.Trust;

/**
 * Runs Ratis for as long as this node is a voter. Every start takes the same road, be it after a
 * crash, a restored disk, a failed write or a promotion: salvage the files, survey the voters, and
 * only then start Ratis, held to the floor.
 */
final class Voter {
  /** What a voter needs of the rest of the node. Called from Ratis's threads, in log order. */
  interface Sink {
    void commit(LedgerEntry entry);

    void install(Image snapshot);

    /** An image that has all that was handed over before this call. */
    CompletableFuture<Image> image();

    void deposed();

    CompletableFuture<LedgerState> read();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Voter.class);
  private static final long CHECK_MILLIS = 500;
  private static final long SURVEY_MILLIS = 100;
  private static final long ASK_MILLIS = 1000;
  private static final long REST_MILLIS = 2000;

  /** How long a lone voter listens for members that its disk is too old to know of. */
  private static final long LISTEN_MILLIS = 1500;

  private final Host host;
  private final Loop loop;
  private final Executor chores;
  private final Roster roster;
  private final int self;
  private final RaftFolder folder;
  private final Sink sink;
  private final long graceMillis;
  private final boolean acceptsDamage;
  private volatile @Nullable RatisServer server;
  private volatile Floor floor = new Floor(0, LogEnd.EMPTY);
  private @Nullable LeaderWatch watch;
  private @Nullable Survey survey;
  private Standing standing = Standing.EMPTY;
  private long committed = -1;
  private long calledAtMillis;
  private long surveyedAtMillis;
  private long restUntilMillis;
  private long listenUntilMillis;
  private long complainAtMillis;
  private boolean closed;

  Voter(Host host, Executor chores, Roster roster, RaftFolder folder, Sink sink) {
    this.host = host;
    this.chores = chores;
    this.roster = roster;
    this.self = roster.self();
    this.folder = folder;
    this.sink = sink;
    loop = host.loop("ledger-voter");
    graceMillis = host.settings().getLong("ledger.grace_ms", 8000);
    acceptsDamage = acceptsDamage(host);
  }

  static boolean acceptsDamage(Host host) {
    return host.settings().getLong("ledger.accept_damage", 0) != 0;
  }

  void start(boolean founder) {
    loop.execute(
        () -> {
          host.network().serve(RaftCall.class, loop, this::answer);
          host.network()
              .serve(
                  LogClaim.Ask.class, loop, (_, _) -> CompletableFuture.completedFuture(testify()));
          host.network().listen(LeaderWatch.Resigned.class, loop, (from, _) -> resigned(from));
          listenUntilMillis = host.nowMillis() + LISTEN_MILLIS;
          calledAtMillis = host.nowMillis();
          if (founder) {
            folder.discard();
            standing = new Standing(0, LogEnd.EMPTY, Voters.NONE, Trust.UNCHECKED);
            run(true);
          } else if (folder.exists() || votes(roster.cluster().member(self))) {
            wake();
          }
          loop.every(CHECK_MILLIS, this::check);
        });
  }

  /** Null unless Ratis runs. Safe from any thread. */
  @Nullable RatisServer server() {
    return server;
  }

  CompletableFuture<?> close() {
    return loop.submit(
        () -> {
          closed = true;
          stop();
          return true;
        });
  }

  private CompletableFuture<byte[]> answer(int from, RaftCall call) {
    calledAtMillis = host.nowMillis();
    RatisServer running = server;
    if (running == null || running.trouble() != null) {
      wake();
      if (survey != null) {
        survey.await(List.of(from));
      }
      throw new WinnowException(SqlState.UNAVAILABLE, "node " + self + " does not vote yet");
    }
    try {
      byte[] reply = running.answer(call);
      if (call.kind() != RaftCall.Kind.VOTE && running.follows(from) && watch != null) {
        watch.heard(from);
        noteProgress(running);
      }
      return CompletableFuture.completedFuture(reply);
    } catch (IOException | RuntimeException refused) {
      throw new WinnowException(SqlState.UNAVAILABLE, "Raft refused: " + refused, null, refused);
    }
  }

  private void resigned(int leader) {
    if (watch != null) {
      watch.resigned(leader);
    }
  }

  private LogClaim testify() {
    if (server == null && survey == null && folder.exists()) {
      standing = salvage();
    }
    long known = roster.index();
    return new LogClaim(
        standing(),
        known,
        watch != null && watch.isLeaderless(),
        watch != null && watch.isHopeless());
  }

  private Standing standing() {
    RatisServer running = server;
    if (running == null) {
      return standing;
    }
    if (running.trouble() != null) {
      return Standing.EMPTY;
    }
    noteProgress(running);
    return new Standing(running.term(), running.end(), running.voters(), standing.trust());
  }

  private void noteProgress(RatisServer running) {
    if (standing.trust() != Trust.CURRENT && running.end().reaches(floor.end())) {
      folder.markComplete();
      standing = new Standing(running.term(), running.end(), running.voters(), Trust.CURRENT);
      survey = null;
    }
  }

  private void wake() {
    if (server != null || survey != null || closed || host.nowMillis() < restUntilMillis) {
      return;
    }
    try {
      standing = folder.exists() ? salvage() : Standing.EMPTY;
      beginSurvey();
    } catch (UncheckedIOException failure) {
      rest(failure.toString());
    }
  }

  private Standing salvage() {
    Standing found = Salvage.of(folder);
    return acceptsDamage
        ? new Standing(found.term(), found.end(), found.voters(), Trust.UNCHECKED)
        : found;
  }

  private void beginSurvey() {
    Survey begun = new Survey(self, standing(), graceMillis);
    survey = begun;
    committed = Math.max(committed, roster.index());
    complainAtMillis = host.nowMillis() + graceMillis;
    poll(begun);
  }

  private void poll(Survey polled) {
    if (survey != polled) {
      return;
    }
    polled.ask(roster.cluster().voters());
    if (isAlone()) {
      polled.await(roster.others());
    }
    roster.replaced().forEach(polled::giveUpOn);
    for (int voter : polled.others()) {
      host.network()
          .call(voter, new LogClaim.Ask(), ASK_MILLIS)
          .thenAccept(
              answer ->
                  loop.execute(
                      () -> {
                        committed = Math.max(committed, answer.committed());
                        polled.add(voter, answer.standing());
                        conclude(polled);
                      }));
    }
    conclude(polled);
    loop.after(SURVEY_MILLIS, () -> poll(polled));
  }

  private void conclude(Survey polled) {
    if (survey != polled || (polled.others().isEmpty() && host.nowMillis() < listenUntilMillis)) {
      return;
    }
    Optional<Floor> found = polled.floor(acceptsDamage ? -1 : committed, host.nowMillis());
    if (found.isEmpty()) {
      complain(polled);
      return;
    }
    survey = null;
    floor = found.get();
    surveyedAtMillis = host.nowMillis();
    if (server != null) {
      return;
    }
    if (!standing.end().reaches(floor.end())) {
      LOG.info("This voter's log ends at {}, below its floor at {}", standing.end(), floor.end());
      // Ratis elects a lone voter without asking anyone, so no floor could stop it.
      if (isAlone() && polled.voters().hasMajority(voter -> voter != self)) {
        standing = Standing.EMPTY;
      }
    }
    run(false);
  }

  private boolean isAlone() {
    List<Integer> alone = List.of(self);
    return standing.voters().current().equals(alone) || standing.voters().previous().equals(alone);
  }

  private void complain(Survey polled) {
    if (host.nowMillis() > complainAtMillis) {
      complainAtMillis = host.nowMillis() + 2 * graceMillis;
      LOG.warn(
          "Waiting for enough of the voters {} to answer with undamaged logs, one of them up to entry {}. If they never will, restore their disks, or give up what is lost with --set ledger.accept_damage=1",
          polled.voters().all(),
          committed);
    }
  }

  private void run(boolean founder) {
    try {
      if (standing.equals(Standing.EMPTY)) {
        folder.discard();
      }
      folder.spendVote(floor.term(), self);
      folder.makeSnapshotFolder();
      Ballots ballots = new Ballots(folder, () -> floor);
      LogMachine machine = new LogMachine(folder, sink, chores);
      RatisServer started =
          new RatisServer(host, loop, self, ballots, machine, standing.voters(), founder);
      server = started;
      watch = new LeaderWatch(host, loop, started, this::testify);
      noteProgress(started);
    } catch (IOException | UncheckedIOException | CompletionException failure) {
      LOG.error("Raft did not start", failure);
      rest(failure.toString());
    }
  }

  private void check() {
    RatisServer running = server;
    String trouble = running == null ? null : running.trouble();
    boolean votes = votes(roster.cluster().member(self));
    if (trouble != null) {
      rest(trouble);
    } else if (running == null && votes) {
      wake();
    } else if (watch != null
        && survey == null
        && standing.trust() != Trust.CURRENT
        && Math.min(watch.silentMillis(), host.nowMillis() - surveyedAtMillis) > graceMillis) {
      // The floor may have been an uncommitted entry, on a voter that has since gone.
      beginSurvey();
    }
    if (!votes && host.nowMillis() - calledAtMillis > Steward.awayMillis(host) && folder.exists()) {
      confirmUnwanted();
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
    survey = null;
    standing = Standing.EMPTY;
    if (running != null) {
      running.close();
      sink.deposed();
    }
  }
}

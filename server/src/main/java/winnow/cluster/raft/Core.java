package winnow.cluster.raft;

import com.google.common.collect.Maps;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.ThreadRanks;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Replica;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;
import winnow.cluster.raft.log.History;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.Leadership;
import winnow.cluster.raft.log.LedgerEntry;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.log.LogEnd;
import winnow.cluster.raft.log.Proposal;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Refusals;
import winnow.cluster.raft.log.Voters;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.membership.VoterRecord;
import winnow.cluster.raft.relay.EntryRelay;
import winnow.cluster.raft.relay.ImageTransfer;
import winnow.cluster.raft.relay.LedgerReads;
import winnow.cluster.raft.relay.Proposer;
import winnow.cluster.raft.relay.Pulse;
import winnow.cluster.raft.relay.ReadPoll.Answer;
import winnow.cluster.raft.relay.ReadPoll.Claim;
import winnow.cluster.raft.relay.ReadPoll.Mark;
import winnow.cluster.raft.restart.RestartNote;

/**
 * The ledger's loop, which joins the history to the voter, the feed, the proposer and the reads.
 */
public final class Core implements Voter.Sink {
  private record Read(CompletableFuture<Mark> mark, CompletableFuture<LedgerState> state) {}

  private static final Logger LOG = LoggerFactory.getLogger(Core.class);
  private static final long MAX_RECENT_BYTES = 16 << 20;

  private final Host host;
  private final Loop loop;
  private final Roster roster;
  private final RestartNote note;
  private final VoterRecord record;
  private final RandomGenerator random;
  private final Counter entries;
  private final Replica replica;
  private final History history;
  private final Voter voter;
  private final Proposer proposer;
  private final LedgerReads reads;
  private final EntryRelay feed;
  private final ApplyWatch applyWatch;
  private final LeaderLoad load;
  private volatile @Nullable MembershipManager manager;
  private volatile EntryRelay.Route route = EntryRelay.Route.NONE;
  private volatile @Nullable Read latestRead;
  private int lastLeader = Network.NOBODY;

  /** The term of the last of Raft's own entries. A leader's first entry is one of those. */
  private long termBegun = -1;

  private boolean closed;

  /** Call it on the loop, so that no message is taken before all the parts exist. */
  Core(
      Host host,
      Loop loop,
      Loop chores,
      Roster roster,
      RaftFolder folder,
      RestartNote note,
      VoterRecord record) {
    this.note = note;
    this.host = host;
    this.loop = loop;
    this.roster = roster;
    this.record = record;
    random = host.random();
    entries = host.meters().counter("winnow.ledger.entries");
    replica = new Replica(loop);
    history =
        new History(Math.min(MAX_RECENT_BYTES, HeapShare.LEDGER_HISTORY.of(host)), this::advanced);
    voter = new Voter(host, chores, roster, folder, note, this);
    proposer = new Proposer(host, loop, roster.self(), this::append);
    ImageTransfer images = new ImageTransfer(host, loop, chores, history);
    feed =
        new EntryRelay(host, loop, roster, history, images, this::heard, this::gone, this::reroute);
    load = new LeaderLoad(host, loop, chores, roster.self());
    applyWatch = new ApplyWatch(host);
    reads = new LedgerReads(host, loop, roster, this::answerRead);
    host.network().serve(MembershipManager.Ping.class, loop, this::pinged);
  }

  void start(boolean founder) {
    ThreadRanks.start(host);
    voter.start(founder);
    loop.execute(this::beat);
    loop.every(Pulse.BEAT_MILLIS, this::beat);
  }

  CompletableFuture<?> close() {
    loop.execute(() -> closed = true);
    return voter.close();
  }

  Voter voter() {
    return voter;
  }

  Replica replica() {
    return replica;
  }

  History history() {
    return history;
  }

  int leader() {
    return route.leader();
  }

  /** The members whose alarm stands, so far as this node knows. */
  public List<Integer> witnesses() {
    return history.isContradicted() ? List.of(roster.self()) : history.image().standingWitnesses();
  }

  public CompletableFuture<Long> propose(Command command) {
    return proposer.propose(command);
  }

  /** Callers share the result. */
  @Override
  public CompletableFuture<LedgerState> read() {
    CompletableFuture<Mark> mark = reads.next();
    Read read = latestRead;
    if (read == null || read.mark() != mark) {
      read = new Read(mark, mark.thenCompose(this::reach));
      latestRead = read;
    }
    return read.state();
  }

  private CompletableFuture<LedgerState> reach(Mark mark) {
    replica.noteCommitted(mark.committed());
    return replica
        .awaitEntry(mark.index(), Refusals.PATIENCE_MILLIS)
        .thenApply(
            state -> {
              history.require(mark.tip());
              List<Integer> witnesses = witnesses();
              if (!witnesses.isEmpty()) {
                throw Refusals.lostEntries(witnesses);
              }
              return state;
            });
  }

  /** Safe from any thread. */
  private CompletableFuture<Answer> answerRead() {
    RatisServer server = voter.server();
    if (server == null || server.trouble() != null) {
      return CompletableFuture.completedFuture(Answer.ABSTAIN);
    }
    Incarnations incarnations = roster.incarnations();
    Incarnation leader = server.leader().map(incarnations::of).orElse(null);
    MembershipManager office = manager;
    Lineage.Tip tip = history.image().lineage().tip();
    if (office != null && tip.leadership() == office.leadership().id()) {
      long committed = Math.max(server.commitIndex(), tip.index());
      Voters voters = server.voters();
      if (server.leadsIn(office.leadership().term())) {
        // Only once an entry is applied is it known whether readers need it.
        return replica
            .awaitEntry(committed, Refusals.PATIENCE_MILLIS)
            .thenApply(
                _ -> {
                  Claim claim =
                      new Claim(
                          mark(committed), voters, Maps.toMap(voters.all(), incarnations::of));
                  return new Answer(
                      office.leadership().term(), server.incarnation(), leader, claim);
                });
      }
    }
    return CompletableFuture.completedFuture(
        new Answer(server.term(), server.incarnation(), leader, null));
  }

  private Mark mark(long committed) {
    Image shared = history.shared();
    return new Mark(shared.index(), shared.lineage().tip(), committed);
  }

  @Override
  public void commit(LedgerEntry entry) {
    note.promise(new LogEnd(entry.term(), entry.index()));
    // Entries that were committed together share one push.
    RatisServer server = voter.server();
    boolean isLast = server == null || entry.index() >= server.commitIndex();
    loop.execute(
        () -> {
          history.offer(entry);
          if (entry.bytes().length == 0 && entry.term() != termBegun) {
            termBegun = entry.term();
            beat();
          } else if (route.leader() != roster.self() && leaderships()) {
            beat();
          }
          if (isLast) {
            feed.flush();
          }
        });
  }

  @Override
  public void install(Image snapshot) {
    loop.execute(() -> history.install(snapshot));
  }

  @Override
  public CompletableFuture<Image> image() {
    return loop.submit(
        () -> {
          if (history.isContradicted()) {
            throw Refusals.lostEntries(witnesses());
          }
          return history.image();
        });
  }

  @Override
  public void deposed() {
    loop.execute(this::beat);
  }

  @Override
  public void changesFrom(long configuration) {
    record.noteChangeFrom(configuration, roster);
  }

  /** Not before the term's first entry has arrived, so that the history has all earlier terms. */
  private void takeOffice() {
    long term = termBegun;
    RatisServer server = voter.server();
    if (server == null || !server.leadsIn(term) || manager != null) {
      return;
    }
    LOG.info("This node leads the ledger, in term {}", term);
    Leadership leadership =
        new Leadership(random.nextLong(), term, history.image().lineage().tip());
    manager =
        new MembershipManager(host, loop, server, leadership, lastLeader, roster::caller, load);
  }

  /** Whether this node leads, and has applied its leadership's first entry. */
  private boolean leaderships() {
    MembershipManager office = manager;
    return office != null
        && history.image().lineage().tip().leadership() == office.leadership().id();
  }

  private void beat() {
    if (closed) {
      return;
    }
    host.patience().setLargeCluster(Seating.of(roster.cluster()).size() > Routes.SMALL_MEMBERS);
    if (manager != null && !manager.isInOffice()) {
      LOG.info("This node no longer leads the ledger");
      manager = null;
    }
    takeOffice();
    applyWatch.beat(voter.server());
    MembershipManager office = manager;
    if (office != null && leaderships()) {
      feed.lead(office.leadership().term());
      office.beat(replica.state(), voter.lostZone());
    } else {
      append(List.of(new Proposal.Begin().encode()));
      feed.follow();
    }
    reroute();
    proposer.beat();
    if (history.isContradicted()) {
      proposer.suggest(new Proposal.Dispute(roster.self()));
    }
  }

  private void reroute() {
    EntryRelay.Route now = feed.route();
    if (!now.equals(route)) {
      route = now;
      lastLeader = now.leader() == Network.NOBODY ? lastLeader : now.leader();
      proposer.reroute(now);
      reads.reroute(now);
    }
  }

  private void advanced(Image image) {
    entries.increment();
    roster.learn(image.index(), image.state().cluster());
    replica.install(image.state(), image.index());
    proposer.settle(image);
  }

  private void append(List<byte[]> proposals) {
    MembershipManager office = manager;
    if (office != null) {
      office.append(proposals);
    }
  }

  private void heard(int member) {
    MembershipManager office = manager;
    if (office != null) {
      office.heard(member);
    }
  }

  private void gone(int member) {
    MembershipManager office = manager;
    if (office != null) {
      office.gone(member);
    }
  }

  private CompletableFuture<Boolean> pinged(int from, MembershipManager.Ping ping) {
    if (roster.cluster().member(from) == null) {
      voter.noteStranger(ping.caller().link());
    }
    if (roster.admits(from, ping.caller())) {
      feed.foundBy(from);
    }
    return feed.withholdsSignsOfLife()
        ? CompletableFuture.failedFuture(
            new WinnowException(SqlState.UNAVAILABLE, "its disk does not answer"))
        : CompletableFuture.completedFuture(true);
  }
}

package winnow.cluster.raft;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand;
import winnow.cluster.ledger.Replica;
import winnow.cluster.raft.log.Image;
import winnow.cluster.raft.log.Lineage;
import winnow.cluster.raft.log.NodePaths;
import winnow.cluster.raft.log.RaftFolder;
import winnow.cluster.raft.log.Refusals;
import winnow.cluster.raft.log.Secrecy;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.membership.Hello;
import winnow.cluster.raft.membership.KnownSeeds;
import winnow.cluster.raft.membership.NodeIdentity;
import winnow.cluster.raft.membership.Occupant;
import winnow.cluster.raft.membership.RetiredException;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.membership.VoterRecord;
import winnow.cluster.raft.restart.RestartNote;

/** The ledger of a real node: a Raft group among the voters, which all other nodes follow. */
public final class RaftLedger implements Ledger, AutoCloseable {
  /**
   * Permission to found a cluster, if the disk has never been a member's.
   *
   * @param tolerance F, or {@code Cluster.AUTOMATIC}
   * @param spend uses the permission up, at the last moment. No cluster is left if it throws.
   */
  public record Founding(int tolerance, Runnable spend) {
    public Founding(int tolerance) {
      this(tolerance, () -> {});
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(RaftLedger.class);
  private static final int FOUNDER = 1;
  private static final long SAVE_MILLIS = 5000;
  private static final long RETRY_MILLIS = 200;

  private final Host host;
  private final Member.Place place;
  private final Roster roster;
  private final Loop loop;
  private final Loop chores;
  private final Core core;
  private final Counter markedDown;
  private final CompletableFuture<String> stopped = new CompletableFuture<>();

  /** Used by the ledger's loop. */
  private Cluster counted = LedgerState.EMPTY.cluster();

  /** Once the node has started, only the loop for chores uses it. */
  private NodeIdentity papers;

  private RaftLedger(
      Host host,
      NodePaths paths,
      VoterRecord record,
      Member.Place place,
      NodeIdentity papers,
      long clusterId) {
    this.host = host;
    this.place = place;
    this.papers = papers;
    roster = new Roster(papers, place.link(), paths.secrets());
    if (!Voter.acceptsDamage(host)) {
      roster.noteCommitted(record.settledIn(clusterId));
    }
    host.network().identify(clusterId, papers.member(), roster);
    loop = host.lightLoop("ledger");
    chores = host.loop("ledger-chores");
    RaftFolder folder = new RaftFolder(host.disk(), paths.data().toAbsolutePath());
    RestartNote note = RestartNote.open(paths, papers.identity(), roster.incarnations());
    core =
        WinnowException.await(
            loop.submit(() -> new Core(host, loop, chores, roster, folder, note, record)));
    core.replica().subscribeToClusterAndCatalog(loop, this::watchForRetirement);
    roster.evicted().whenComplete((_, taken) -> stopped.completeExceptionally(taken));
    Gauge.builder("winnow.ledger.term", core.history()::term).register(host.meters());
    markedDown = host.meters().counter("winnow.nodes.marked.down");
    core.replica().subscribeToClusterAndCatalog(loop, state -> countMarkedDown(state.cluster()));
  }

  /**
   * Resumes the member on this disk, or else founds a cluster or joins one. Returns once a
   * linearizable read has succeeded, so it waits for a majority. An interrupt ends the wait.
   *
   * @param seeds link addresses of any other nodes. They are needed to join, or if all have moved.
   *     A restarted voter also waits for those that its folder does not know.
   * @throws RetiredException if the member has been retired
   */
  public static RaftLedger start(
      Host host,
      NodePaths paths,
      VoterRecord record,
      Member.Place place,
      List<String> seeds,
      @Nullable Founding founding) {
    // A cluster may have admitted the identity that tried to join it, so a founder takes a new one.
    NodeIdentity saved =
        founding != null && isBlank(host.disk()) ? null : NodeIdentity.load(host.disk());
    NodeIdentity papers =
        record.remind(saved != null ? saved : NodeIdentity.blank(host.random().nextLong()));
    CompletableFuture<Roster> joined = new CompletableFuture<>();
    Occupant.serve(host, papers, place.link(), joined);
    if (saved == null && founding != null) {
      RaftLedger ledger = found(host, paths, record, place, papers, founding);
      ledger.remember(seeds);
      joined.complete(ledger.roster);
      return ledger;
    }
    if (!papers.hasJoined()) {
      papers = join(host, paths, place, seeds, papers);
    }
    SupersededFolder folder = new SupersededFolder(host.disk(), paths, papers);
    folder.refuse();
    if (Voter.acceptsDamage(host)) {
      LOG.warn(
          "ledger.accept_damage is set, so lost entries go unnoticed. Start without it next time");
      papers = papers.forgetting();
    }
    RaftLedger ledger = new RaftLedger(host, paths, record, place, papers, papers.cluster().id());
    joined.complete(ledger.roster);
    return ledger.finish(() -> ledger.resume(folder, seeds));
  }

  /** Whether the disk has never been a member's, as far as it knows. */
  public static boolean isBlank(Disk disk) {
    return memberOn(disk) == Network.NOBODY;
  }

  public static int memberOn(Disk disk) {
    NodeIdentity papers = NodeIdentity.load(disk);
    return papers == null ? Network.NOBODY : papers.member();
  }

  /** The papers are written last, so a founding that is cut short leaves no cluster behind. */
  private static RaftLedger found(
      Host host,
      NodePaths paths,
      VoterRecord record,
      Member.Place place,
      NodeIdentity blank,
      Founding founding) {
    RandomGenerator random = host.random();
    NodeIdentity papers =
        new NodeIdentity(blank.identity(), FOUNDER, blank.index(), blank.cluster(), blank.tip());
    long clusterId = random.nextLong(1, Long.MAX_VALUE);
    Command found =
        new MemberCommand.Found(
            clusterId, random.nextLong(), founding.tolerance(), papers.identity(), place);
    RaftLedger ledger = new RaftLedger(host, paths, record, place, papers, clusterId);
    return ledger.finish(
        () -> {
          ledger.core.start(true);
          ledger.persist(() -> ledger.propose(found));
          founding.spend().run();
          new SupersededFolder(host.disk(), paths, papers).takeOver();
          ledger.savePapersWithSpare();
          ledger.admitOthers();
        });
  }

  private static NodeIdentity join(
      Host host, NodePaths paths, Member.Place place, List<String> seeds, NodeIdentity blank) {
    List<String> others = seeds.stream().filter(seed -> !seed.equals(place.link())).toList();
    if (others.isEmpty()) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "this folder belongs to no cluster",
          "Use --join to add it to one, or --found to begin a new one.");
    }
    RaftFolder folder = new RaftFolder(host.disk(), paths.data());
    if (folder.exists()) {
      folder.discard();
    }
    blank.save(host.disk());
    NodeIdentity papers = MemberAdmission.join(host, blank, place, others);
    papers.saveWithSpare(host.disk());
    return papers;
  }

  private RaftLedger finish(Runnable starting) {
    long identity = papers.identity();
    try {
      starting.run();
    } catch (RuntimeException failure) {
      core.close().join();
      throw failure;
    }
    core.replica()
        .subscribeToClusterAndCatalog(loop, state -> watchForMove(state.cluster().member(self())));
    chores.every(SAVE_MILLIS, this::savePapers);
    loop.every(SAVE_MILLIS, this::lookForCopies);
    loop.every(SAVE_MILLIS, () -> MemberAdmission.recallMoved(host, roster));
    host.network().serve(MemberAdmission.Recall.class, loop, (_, call) -> recalled(identity, call));
    core.replica()
        .subscribeToClusterAndCatalog(chores, state -> saveIfMembersChanged(state.cluster()));
    return this;
  }

  private void resume(SupersededFolder folder, List<String> seeds) {
    long identity = papers.identity();
    WinnowException.await(AddressClaim.requireOwnAddress(host, roster));
    remember(seeds);
    Optional<Predecessor> predecessor = WinnowException.await(core.voter().findPredecessor(place));
    core.voter().expect(seeds);
    core.start(false);
    // Greetings and their answers tell the others of this address, so they come later.
    predecessor.ifPresent(core.voter()::succeed);
    admitOthers();
    loop.after(hasMoved() ? 0 : MemberAdmission.GREET_MILLIS, () -> greetUntilLed(identity, seeds));
    persist(core::read);
    core.history().require(papers.tip());
    persist(this::read);
    requireMembership(identity);
    if (hasMoved()) {
      Member last = requireNonNull(roster.cluster().member(self()));
      WinnowException.await(
          AddressClaim.requireVacant(host, last, last.place().link(), place.link()));
      persist(() -> propose(new MemberCommand.Move(self(), place.orInZoneOf(last.place()))));
    }
    folder.takeOver();
    warnIfUnsaved(this::savePapersWithSpare);
    warnOfMissingZones();
  }

  private void warnOfMissingZones() {
    List<Member> active = state().cluster().active();
    List<Integer> zoneless =
        active.stream().filter(member -> member.place().zone().isEmpty()).map(Member::id).toList();
    if (!zoneless.isEmpty() && zoneless.size() < active.size()) {
      LOG.warn("The nodes {} have no zone, though others do. Start each with --zone", zoneless);
    }
  }

  /** A ledger that has lost this node's join may have given its number to another. */
  private void requireMembership(long identity) {
    Member member = state().cluster().member(self());
    if (member == null || member.identity() != identity) {
      throw new WinnowException(
          SqlState.WRONG_STATE,
          "the ledger has no record of this node, which joined as member " + self(),
          "That entry was lost. Empty the folder to join as a new member.");
    }
  }

  private void remember(List<String> seeds) {
    KnownSeeds known = new KnownSeeds(host.disk(), roster, seeds);
    warnIfUnsaved(known::save);
    core.replica().subscribeToClusterAndCatalog(chores, _ -> warnIfUnsaved(known::save));
  }

  private void greetUntilLed(long identity, List<String> seeds) {
    if (!stopped.isDone() && (leader() == Network.NOBODY || hasMoved())) {
      checkOwnAddress();
      var hello = new Hello(true, server() != null, identity, place);
      long gapMillis = MemberAdmission.greetWhileWaiting(host, roster, hello, seeds, hasMoved());
      loop.after(gapMillis, () -> greetUntilLed(identity, seeds));
    }
  }

  /**
   * A voter's greeting would change nothing, since it takes its place only with its incarnation.
   */
  private CompletableFuture<Boolean> recalled(long identity, MemberAdmission.Recall recall) {
    boolean meant = recall.identity() == identity && !stopped.isDone();
    if (meant && server() != null) {
      core.voter().introduceTo(recall.callerLink());
    } else if (meant) {
      var hello = new Hello(true, false, identity, place);
      MemberAdmission.greet(host, roster, hello, List.of(recall.callerLink()));
    }
    return CompletableFuture.completedFuture(meant);
  }

  /** The leader sends nothing to a process whose place another has, so that one must ask. */
  private void lookForCopies() {
    if (leader() == Network.NOBODY) {
      checkOwnAddress();
      AddressClaim.askAVoter(host, roster)
          .thenAccept(
              voter -> {
                if (voter.cluster().id() == roster.cluster().id()
                    && voter.index() > roster.index()) {
                  watchForMove(voter.cluster().member(self()));
                }
              });
    }
  }

  private void checkOwnAddress() {
    AddressClaim.requireOwnAddress(host, roster)
        .whenComplete((_, failure) -> roster.evictIfTaken(failure));
  }

  private void admitOthers() {
    MemberAdmission.serve(host, loop, chores, roster, core);
  }

  private boolean hasMoved() {
    Member member = roster.cluster().member(self());
    return member != null && !member.place().equals(place.orInZoneOf(member.place()));
  }

  /** Tries until it works. Under the alarm that is never, so no service acts on a wrong state. */
  private void persist(Supplier<CompletableFuture<?>> step) {
    long complainAt = 0;
    while (true) {
      try {
        WinnowException.await(CompletableFuture.anyOf(step.get(), stopped));
        break;
      } catch (WinnowException failure) {
        if (failure.state().equals(SqlState.CANCELED) || stopped.isCompletedExceptionally()) {
          throw failure;
        }
        if (host.nowMillis() >= complainAt) {
          complainAt = host.nowMillis() + 10_000;
          LOG.warn("Waiting to start: {}. {}", failure.getMessage(), failure.hint());
        }

        MemberAdmission.pause(RETRY_MILLIS);
      }
    }
    if (isRetired(state())) {
      throw new RetiredException(retirement());
    }
  }

  private void countMarkedDown(Cluster cluster) {
    if (cluster != counted) {
      Collection<Member> members = cluster.members().values();
      markedDown.increment(
          (double) members.stream().filter(m -> !m.up() && counted.isUp(m.id())).count());
      counted = cluster;
    }
  }

  private void watchForRetirement(LedgerState state) {
    if (!stopped.isDone() && isRetired(state)) {
      stopped.complete(retirement());
    }
  }

  private void watchForMove(@Nullable Member member) {
    if (member != null && !member.place().link().equals(place.link())) {
      stopped.completeExceptionally(AddressClaim.taken(self(), member.place().link()));
    }
  }

  /** A retired voter stays until it has been replaced, as its vote may be needed for that. */
  private boolean isRetired(LedgerState state) {
    Member member = state.cluster().member(self());
    return member != null && member.phase() == Member.Phase.RETIRED && !member.voter();
  }

  private String retirement() {
    return "member "
        + self()
        + " has been retired from its cluster, which no longer needs this folder."
        + " Empty the folder to join as a new member.";
  }

  private void savePapersWithSpare() {
    papers = papers.knowing(core.history().image());
    papers.saveWithSpare(host.disk());
  }

  /** A restarted voter can call, and if it is alone waits for, just those that its papers know. */
  private void saveIfMembersChanged(Cluster cluster) {
    Cluster saved = papers.cluster();
    boolean votes = cluster.voters().contains(self());
    if (!saved.voters().equals(cluster.voters())
        || saved.tolerance() != cluster.tolerance()
        || (votes && !cluster.members().values().stream().allMatch(one -> knows(saved, one)))) {
      savePapers();
    }
  }

  private static boolean knows(Cluster saved, Member member) {
    Member known = saved.member(member.id());
    return known != null && known.phase() == member.phase() && known.place().equals(member.place());
  }

  private void savePapers() {
    Image image = core.history().image();
    if (image.index() > papers.index()) {
      NodeIdentity newer = papers.knowing(image);
      warnIfUnsaved(
          () -> {
            newer.save(host.disk());
            papers = newer;
          });
    }
  }

  /** The older papers remain good, and a node whose disk is full can still serve. */
  private static void warnIfUnsaved(Runnable saving) {
    try {
      saving.run();
    } catch (UncheckedIOException failure) {
      LOG.warn("Could not update this node's papers: {}", failure.getMessage());
    }
  }

  /**
   * Completes, with the reason, when this node is no longer a member and should exit. Fails if
   * another process has taken its place.
   */
  public CompletableFuture<String> stopped() {
    return stopped;
  }

  @Override
  public int self() {
    return roster.self();
  }

  @Override
  public int leader() {
    return core.leader();
  }

  @Override
  public boolean isCurrent() {
    return core.voter().isCurrentOrNoVoter();
  }

  @Override
  public Bookmark bookmark(long index) {
    Lineage.Tip tip = core.history().image().lineage().tipAt(index);
    return new Bookmark(tip.leadership(), tip.index());
  }

  @Override
  public boolean includes(Bookmark bookmark) {
    Lineage.Tip tip = new Lineage.Tip(bookmark.leadership(), bookmark.index());
    return core.history().image().lineage().contains(tip);
  }

  @Override
  public Replica replica() {
    return core.replica();
  }

  @Override
  public CompletableFuture<LedgerState> read() {
    return unlessUnfit(() -> core.read().copy());
  }

  @Override
  public CompletableFuture<Long> propose(Command command) {
    return unlessUnfit(() -> core.propose(command));
  }

  @Override
  public void expedite() {
    RatisServer server = server();
    if (server != null) {
      server.expedite();
    }
  }

  @Override
  public void expunge(String prefix, Predicate<String> isSecret) {
    core.voter().expunge(new Secrecy(prefix, isSecret));
  }

  /** A retired voter that nobody can replace goes on voting, but serves no client. */
  private <T> CompletableFuture<T> unlessUnfit(Supplier<CompletableFuture<T>> call) {
    if (state().cluster().isRetired(self())) {
      return CompletableFuture.failedFuture(Refusals.retired(self()));
    }
    List<Integer> witnesses = core.witnesses();
    return witnesses.isEmpty()
        ? call.get()
        : CompletableFuture.failedFuture(Refusals.lostEntries(witnesses));
  }

  /** Null unless this node votes. */
  public @Nullable RatisServer server() {
    return core.voter().server();
  }

  /** Stops Ratis. Call it before closing the host. */
  @Override
  public void close() {
    core.close().thenRunAsync(this::savePapers, chores).join();
  }
}

package winnow.cluster.raft;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Request;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.overlay.SpareVoters;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.IncarnationFile;
import winnow.cluster.raft.log.Incarnations;
import winnow.cluster.raft.log.LogStatus;
import winnow.cluster.raft.membership.AddressClaim;
import winnow.cluster.raft.membership.Occupant;
import winnow.cluster.raft.membership.Roster;
import winnow.cluster.raft.membership.Welcome;
import winnow.cluster.raft.restart.Absentees;
import winnow.cluster.raft.restart.Absentees.Absentee;
import winnow.cluster.raft.restart.Absentees.Role;
import winnow.cluster.raft.restart.LogClaim;
import winnow.cluster.raft.restart.RecoveryPoint;
import winnow.cluster.raft.restart.RestartNote;
import winnow.cluster.raft.restart.Survey;
import winnow.cluster.raft.restart.SurveyRounds;
import winnow.cluster.raft.restart.Witnesses;

/**
 * Gathers the answers for a {@link Survey}, for as long as that takes, and says whom it waits for.
 * Only an operator ends the wait for a node that does not answer, unless that is one of the {@link
 * SpareVoters}. Runs on the voter's loop.
 */
public final class Surveyor {
  /**
   * The operator's word, passed on once to the others that wait just then. A later restart must not
   * inherit it, since the absent may have been back in between.
   */
  record GivenUp(List<String> names) implements Message {}

  /**
   * Comes before each question, and takes the member's place there. See {@link AddressClaim} and
   * {@link Incarnations}.
   */
  public record Introduce(String link, Map<Integer, Incarnation> incarnations)
      implements Request<Known> {}

  /**
   * @param strangers the link addresses of the nodes that a voter waits for without knowing them
   * @param stored whether the caller's incarnations will outlast the answering process
   */
  record Known(
      Welcome roster,
      List<String> strangers,
      Map<Integer, Incarnation> incarnations,
      boolean stored) {}

  private static final Logger LOG = LoggerFactory.getLogger(Surveyor.class);
  private static final long POLL_MILLIS = 100;
  private static final long LARGE_POLL_MILLIS = 1000;
  private static final long ASK_MILLIS = 1000;

  /** Going on without a voter is safe at any time, but makes that one survey again. */
  private static final long SPARE_AFTER_MILLIS = 5000;

  /**
   * For so long after its start, a cluster's only member listens for others. If its machine is from
   * before the cluster grew, their leader calls it twice a second, unless it is cut off.
   */
  private static final long LISTEN_MILLIS = 1000;

  private final Host host;
  private final Loop loop;
  private final Roster roster;
  private final Incarnations incarnations;
  private final IncarnationFile incarnationFile;
  private final boolean acceptsDamage;
  private final long listensUntilMillis;
  private final BiConsumer<RecoveryPoint, Survey> onFloor;
  private final Runnable onOutranked;
  private final Map<Integer, Boolean> stored = new HashMap<>();
  private final Set<String> unheardSeeds = new TreeSet<>();
  private final Set<String> givenUp = new HashSet<>();
  private final Set<Integer> asking = new HashSet<>();
  private final Map<Integer, Long> askedAtMillis = new HashMap<>();
  private final Set<String> probing = new HashSet<>();
  private @Nullable SurveyRounds rounds;
  private boolean closed;
  private boolean alone;

  /** The floor that a matching {@link RestartNote} gives, once it is confirmed. */
  private @Nullable RecoveryPoint noted;

  private Witnesses witnesses = Witnesses.NONE;
  private long committed = -1;
  private long begunAtMillis;
  private long complainAtMillis;
  private long spareAtMillis;

  /**
   * @param onOutranked told that a survey has ended without a floor, and needs a later incarnation
   */
  Surveyor(
      Host host,
      Loop loop,
      Roster roster,
      BiConsumer<RecoveryPoint, Survey> onFloor,
      Runnable onOutranked) {
    this.host = host;
    this.loop = loop;
    this.roster = roster;
    this.onFloor = onFloor;
    this.onOutranked = onOutranked;
    incarnations = roster.incarnations();
    incarnationFile = new IncarnationFile(host, incarnations);
    acceptsDamage = Voter.acceptsDamage(host);
    listensUntilMillis = host.nowMillis() + LISTEN_MILLIS;
  }

  /**
   * Only a node that {@code mayVote} without a survey of its own makes others wait for its disk.
   */
  void serve(BooleanSupplier mayVote) {
    loop.every(ASK_MILLIS, incarnationFile::keep);
    host.network()
        .serve(
            Introduce.class,
            loop,
            (from, caller) ->
                AddressClaim.moveIn(host, roster, from, caller.link())
                    .thenComposeAsync(_ -> introduced(from, caller, mayVote.getAsBoolean()), loop));
  }

  private CompletableFuture<Known> introduced(int from, Introduce caller, boolean mayVote) {
    if (closed) {
      throw new WinnowException(SqlState.UNAVAILABLE, "node " + roster.self() + " is stopping");
    }
    incarnations.learn(caller.incarnations());
    Welcome welcome = roster.welcome(from);
    List<String> strangers = strangers();
    Map<Integer, Incarnation> known = incarnations.all();
    CompletableFuture<Boolean> kept = incarnationFile.keep();
    return (mayVote ? kept : CompletableFuture.completedFuture(kept.getNow(false)))
        .thenApply(written -> new Known(welcome, strangers, known, written));
  }

  /**
   * Tells one that its survey missed where this voter is. If the process that was elsewhere has the
   * later incarnation, that node still takes no call from this one, and its answer says so.
   */
  void introduceTo(String link) {
    host.network()
        .call(link, introduction(), host.patience().millis(ASK_MILLIS))
        .thenAccept(known -> incarnations.learn(known.incarnations()))
        .whenComplete((_, failure) -> roster.evictIfTaken(failure));
  }

  private Introduce introduction() {
    return new Introduce(roster.caller().link(), incarnations.all());
  }

  /**
   * Takes the link addresses of nodes that are known from outside the folder. One that the folder
   * does not know shows that the folder may be older than some of the voters.
   */
  void expect(List<String> seeds) {
    unheardSeeds.addAll(seeds);
  }

  /** A member that the folder does not know has called, so a sole voter's folder is an old one. */
  void noteStranger(String link) {
    if (rounds != null && alone) {
      unheardSeeds.add(link);
    }
  }

  private boolean isListening() {
    return alone && awaitedIfAlone().isEmpty() && host.nowMillis() < listensUntilMillis;
  }

  /**
   * Those who may have become voters since a sole voter's folder was written. A newcomer that had
   * failed by then counts as one that had never come, but only if the wait for each {@linkplain
   * #expect expected} address goes on without it. The ledger forgets where a member was before, so
   * any known address without another member may have been that newcomer's.
   */
  private Set<Integer> awaitedIfAlone() {
    Set<Integer> rest = roster.others();
    roster.cluster().failedNewcomers().forEach(newcomer -> rest.remove(newcomer.id()));
    Set<String> unwatched = new HashSet<>(unheardSeeds);
    strangers().forEach(unwatched::remove);
    unwatched.removeAll(givenUp);
    unwatched.remove(roster.caller().link());
    rest.forEach(member -> roster.addressOf(member).ifPresent(unwatched::remove));
    return unwatched.isEmpty() ? rest : roster.others();
  }

  boolean isBusy() {
    return rounds != null;
  }

  /**
   * @param ofNote none unless the files match a {@link RestartNote}
   */
  void begin(LogStatus own, Witnesses ofNote) {
    noted = new RecoveryPoint(own.term(), own.end());
    witnesses = ofNote;
    SurveyRounds begun = new SurveyRounds(new Survey(roster.self(), own), incarnations);
    rounds = begun;
    stored.clear();
    alone = own.voters().isOnly(roster.self());
    begunAtMillis = host.nowMillis();
    complainAtMillis = begunAtMillis + Absentees.NOTABLE_MILLIS;
    spareAtMillis = begunAtMillis + SPARE_AFTER_MILLIS;
    poll(begun);
  }

  void await(int member) {
    if (rounds != null) {
      rounds.survey().await(List.of(member));
    }
  }

  void cancel() {
    rounds = null;
  }

  /** It hears of no more incarnations, since its {@link RestartNote} would lack them. */
  void close() {
    closed = true;
  }

  /** The voter is current, and nothing that was given up or expected matters any more. */
  void finish() {
    cancel();
    givenUp.clear();
    unheardSeeds.clear();
  }

  private void poll(SurveyRounds polled) {
    if (rounds != polled) {
      return;
    }
    conclude(polled);
    if (rounds == polled) {
      polled.survey().others().stream()
          .filter(isDue(polled.survey()))
          .forEach(member -> ask(polled, member));
      silent(polled.survey()).forEach(member -> roster.addressOf(member).ifPresent(this::probe));
      strangers().forEach(this::probe);
      loop.after(POLL_MILLIS, () -> poll(polled));
    }
  }

  /**
   * Each answer carries all members. So in a large cluster, those whose answers still count are
   * asked more rarely, which leaves the starting voters some of their processors.
   */
  private Predicate<Integer> isDue(Survey polled) {
    Set<Integer> silent = silent(polled);
    long sinceMillis = host.nowMillis() - LARGE_POLL_MILLIS;
    return member ->
        !host.patience().isLargeCluster()
            || silent.contains(member)
            || askedAtMillis.getOrDefault(member, sinceMillis) <= sinceMillis;
  }

  private void ask(SurveyRounds polled, int member) {
    if (asking.add(member)) {
      askedAtMillis.put(member, host.nowMillis());
      int round = polled.round();
      long timeoutMillis = host.patience().millis(ASK_MILLIS);
      // One voter's evidence of newer nodes holds for all, or the rest would go on without it.
      host.network()
          .call(member, introduction(), timeoutMillis)
          .thenComposeAsync(
              known -> {
                roster.learn(known.roster());
                incarnations.learn(known.incarnations());
                if (rounds == polled) {
                  unheardSeeds.addAll(known.strangers());
                  stored.put(member, known.stored());
                }
                return host.network().call(member, new LogClaim.Ask(), timeoutMillis);
              },
              loop)
          .whenComplete((_, failure) -> roster.evictIfTaken(failure))
          .whenComplete((claim, _) -> loop.execute(() -> answered(polled, member, claim, round)));
    }
  }

  private void answered(SurveyRounds polled, int member, @Nullable LogClaim claim, int round) {
    asking.remove(member);
    if (claim == null) {
      polled.unanswered(member);
      return;
    }
    committed = Math.max(committed, claim.committed());
    polled.answered(member, claim, round);
    conclude(polled);
  }

  /** Whoever is there may know newer members, or have the empty disk that ends a wait. */
  private void probe(String link) {
    if (probing.add(link)) {
      host.network()
          .call(link, new Occupant.Ask(), host.patience().millis(ASK_MILLIS))
          .whenComplete((occupant, _) -> loop.execute(() -> probed(link, occupant)));
    }
  }

  private void probed(String link, @Nullable Occupant occupant) {
    probing.remove(link);
    if (occupant != null) {
      roster.learn(occupant.index(), occupant.cluster());
      if (!occupant.joined()) {
        roster.noteNewcomer(link, occupant.identity());
      }
      unheardSeeds.remove(link);
    }
  }

  private void conclude(SurveyRounds reviewed) {
    if (rounds != reviewed) {
      return;
    }
    if (incarnations.isOutranked() || incarnations.hasRival()) {
      cancel();
      onOutranked.run();
      return;
    }
    review(reviewed);
    Survey polled = reviewed.survey();
    if (polled.lostOfPair().isPresent()) {
      polled.await(roster.others());
    } else if (alone) {
      polled.ask(roster.others());
      polled.await(awaitedIfAlone());
    } else if (!polled.voters().pair().isEmpty()) {
      polled.ask(roster.others());
    }
    Optional<RecoveryPoint> floor =
        Optional.ofNullable(noted)
            .filter(_ -> polled.hasHeard(witnesses) && polled.confirmsNote(knownCommitted()))
            .or(() -> polled.floor(knownCommitted(), !strangers().isEmpty()));
    if (floor.isEmpty() && acceptsDamage && strangers().isEmpty()) {
      floor = polled.floorOfSurvivor();
    }
    if (floor.isPresent() && !isListening() && !fearsLoss(polled) && forgetful(polled).isEmpty()) {
      rounds = null;
      var _ = incarnationFile.keep();
      onFloor.accept(floor.get(), polled);
    } else if (host.nowMillis() >= complainAtMillis
        && reviewed.dispensable(spare(polled)).isEmpty()) {
      complain(absentees());
    }
  }

  private void complain(Absentees absent) {
    if (!absent.equals(Absentees.NONE)) {
      complainAtMillis = host.nowMillis() + Absentees.COMPLAINT_MILLIS;
      LOG.warn("{}", absent.describe());
    }
  }

  private void review(SurveyRounds reviewed) {
    int spare = spare(reviewed.survey());
    reviewed.limitSpared(spare);
    Set<Integer> dispensable = reviewed.dispensable(spare);
    if (dispensable.isEmpty()) {
      spareAtMillis = host.nowMillis() + SPARE_AFTER_MILLIS;
    } else if (host.nowMillis() >= spareAtMillis) {
      LOG.warn("The other voters are enough, so this one no longer waits for {}", dispensable);
      reviewed.spare(spare);
    }
    reviewed.review(
        roster.cluster().voters(), roster.replaced(), id -> givenUp.contains(Integer.toString(id)));
  }

  private int spare(Survey polled) {
    Cluster cluster = roster.cluster();
    return Math.min(SpareVoters.of(cluster), polled.spare(cluster.voters(), cluster.tolerance()));
  }

  /** The voters that could not store this one's incarnation, if they are more than may forget. */
  private List<Integer> forgetful(Survey polled) {
    List<Integer> failed =
        polled.voters().all().stream()
            .filter(id -> !stored.getOrDefault(id, true) && !givenUp.contains(id.toString()))
            .toList();
    Set<Integer> spared = Objects.requireNonNull(rounds).spared();
    return polled.voters().hasMajority(id -> !failed.contains(id) && !spared.contains(id))
        ? List.of()
        : failed;
  }

  private boolean hasEnoughLogs(Survey polled) {
    return polled.hasEnoughLogs(knownCommitted()) && !fearsLoss(polled);
  }

  private boolean fearsLoss(Survey polled) {
    return !acceptsDamage && polled.mayBeOutvoted(roster.cluster().voters());
  }

  private long knownCommitted() {
    return acceptsDamage ? -1 : Math.max(committed, roster.index());
  }

  private List<String> strangers() {
    Set<String> strangers = new TreeSet<>(unheardSeeds);
    strangers.removeAll(givenUp);
    strangers.removeIf(roster::hasKnown);
    for (int member : roster.cluster().members().keySet()) {
      roster.addressOf(member).ifPresent(strangers::remove);
    }
    return List.copyOf(strangers);
  }

  private Absentees absentees() {
    if (rounds == null) {
      return Absentees.NONE;
    }
    Survey survey = rounds.survey();
    List<Absentee> absent = new ArrayList<>();
    boolean asksAgain = false;
    for (int id : hasEnoughLogs(survey) ? survey.absent() : silent(survey)) {
      if (rounds.isAnswering(id)) {
        // It is only being asked again, so no operator should give it up.
        asksAgain = true;
        continue;
      }
      Role role = survey.isPartner(id) ? Role.PARTNER : Role.SURVEYED;
      absent.add(Absentee.member(roster.cluster(), id, role));
    }
    if (absent.isEmpty() && hasEnoughLogs(survey)) {
      forgetful(survey).forEach(id -> absent.add(Absentee.member(roster.cluster(), id, Role.FULL)));
    }
    for (String link : strangers()) {
      absent.add(new Absentee(link, "the node with the link address " + link));
    }
    if (absent.isEmpty() && asksAgain) {
      return Absentees.NONE;
    }
    return new Absentees(
        Absentees.sqlAddress(roster.cluster(), roster.self()),
        roster.secrets(),
        host.nowMillis() - begunAtMillis,
        absent,
        hasEnoughLogs(survey));
  }

  private Set<Integer> silent(Survey polled) {
    return polled.silent(roster.cluster().voters());
  }

  /** Takes an operator's {@link Absentees.GiveUp}. */
  Absentees obey(List<String> names) {
    Absentees before = absentees();
    if (names.isEmpty()) {
      return before;
    }
    before.requireAwaited(names);
    Stream.concat(
            Objects.requireNonNull(rounds).survey().others().stream(), roster.others().stream())
        .distinct()
        .forEach(member -> host.network().send(member, new GivenUp(names)));
    giveUp(names);
    return absentees();
  }

  void giveUp(List<String> names) {
    if (rounds != null) {
      LOG.warn("On an operator's word, this voter no longer waits for {}", names);
      givenUp.addAll(names);
      conclude(rounds);
    }
  }
}

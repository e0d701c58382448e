package winnow.verdict.round;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.OrderCommand;
import winnow.cluster.ledger.OrderCommand.Numbering;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.WatermarkObservation;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.verdict.round.credit.Accounts;
import winnow.verdict.round.credit.Grants;
import winnow.verdict.round.credit.Pace;

/**
 * On the ledger's leader, turns reports into paced entries: the losers of finished rounds, and the
 * rows that the {@link Cutter} chooses. It keeps nothing that a new leader cannot learn from
 * repeated reports.
 */
public final class Sequencer {
  /** Asks the leader what the watermark waits for. The answer is empty if nothing. */
  public record AskHoldup() implements Request<String> {}

  /** A client waits for this watermark. If it is lost, the wait is a little longer. */
  record Awaited(long seq) implements Message {}

  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);

  /** Half of the largest entry. Further rounds are covered by the next. */
  private static final long COVERAGE_BYTES = 2 << 20;

  /** After this long, a large cluster's leader asks whether a second answer will come at all. */
  private static final long SECOND_ANSWER_MILLIS = 50;

  /** A round that takes this long after a prompt one has met a fault, so it asks at once. */
  private static final long LATE_ROUND_MILLIS = 750;

  /** How many rounds may be rechecked at once. */
  private static final int RECHECKED_ROUNDS = 8;

  private static final long TIE_MILLIS = 2_000;
  private static final long COMPARE_MILLIS = 10_000;
  private static final long PROPOSAL_PATIENCE_MILLIS = 500;
  private static final long RECHECK_MILLIS = 20;

  /** A large cluster's leader rests between looks at an open round for this part of its age. */
  private static final int LOOK_PART = 12;

  /** How often the leader looks for work that no report will tell it of. */
  private static final long IDLE_MILLIS = 100;

  private final class Entry {
    VerdictTally tally = new VerdictTally(this::countsAlone);
    final Rechecks rechecks =
        new Rechecks(host, loop, () -> wakeAt(nextEntryMillis), Sequencer.this::orderRebuild);
    final long sinceMillis;
    @Nullable Round round;

    /** Since when it has lacked only second answers. */
    long answeredMillis = Long.MAX_VALUE;

    boolean disputed;

    /** The catalog by which the tally knows the rows of dropped tables. */
    @Nullable Catalog catalog;

    Entry(long sinceMillis) {
      this.sinceMillis = sinceMillis;
    }

    /** Why the others are absent decides only which check is awaited: theirs, or the recheck. */
    private boolean countsAlone(Round of, KeyMap.Range range, Report.Verdict answer) {
      boolean hasSiblings = range.copies().stream().anyMatch(node -> node != answer.node());
      return isLast(of, range, answer) && (!hasSiblings || rechecks.uphold(answer));
    }

    private boolean isLast(Round of, KeyMap.Range range, Report.Verdict answer) {
      answeredMillis = Math.min(answeredMillis, host.nowMillis());
      long millis = host.nowMillis() - answeredMillis;
      boolean faulted = lastRoundWasPrompt && host.nowMillis() - sinceMillis > LATE_ROUND_MILLIS;
      boolean late =
          !grants.pace(state).large()
              || faulted
              || millis > host.patience().millis(SECOND_ANSWER_MILLIS);
      return absent.allBut(
          answer.node(), range, of, state, new AbsentCopies.Wait(millis, late, disputed));
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final WatermarkObserver observer;
  private final Grants grants;
  private final BacklogQueue backlog;
  private final Intake intake;
  private final Cutter cutter;
  private final Previews previews;
  private final RebuildOrders rebuilds;
  private final AbsentCopies absent;
  private final TreeMap<Long, Entry> rounds = new TreeMap<>();
  private LedgerState state;
  private long firstUncovered;
  private long nextRound;
  private long nextEntryMillis;
  private @Nullable CompletableFuture<Long> proposal;
  private long proposedMillis;

  /**
   * The preview whose verdicts were last proposed, until the ledger shows a round of its number.
   */
  private Previews.@Nullable Decided previewed;

  private Loop.@Nullable Timer wakeUp;
  private long wakeUpMillis;
  private boolean advanceQueued;
  private boolean lastRoundWasPrompt;

  private Sequencer(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    this.observer = new WatermarkObserver(host, ledger, loop);
    this.state = ledger.state();
    this.grants = new Grants(host, state);
    this.backlog = new BacklogQueue(new Accounts(host, ledger, loop), HeapShare.KEY_INBOX.of(host));
    this.rebuilds = new RebuildOrders(host, ledger, loop);
    this.absent = new AbsentCopies(host, ledger, loop);
    this.intake = new Intake(backlog);
    this.previews = new Previews(host);
    this.cutter = new Cutter(intake, grants, previews);
  }

  /** Starts this node's sequencer, which acts while it leads, and returns the way to the leader. */
  public static Reports start(Host host, Ledger ledger) {
    Loop loop = host.lightLoop("order");
    Sequencer sequencer = new Sequencer(host, ledger, loop);
    host.network()
        .listen(Bundle.ToLeader.class, loop, (_, bundle) -> sequencer.take(bundle.reports()));
    host.network()
        .serve(
            AskHoldup.class, loop, (_, _) -> CompletableFuture.completedFuture(sequencer.holdup()));
    host.network().listen(Awaited.class, loop, (_, awaited) -> sequencer.hurry(awaited.seq));
    host.network().listen(Preview.Offer.class, loop, (_, offer) -> sequencer.take(offer));
    host.network().listen(Preview.Answer.class, loop, (_, answer) -> sequencer.take(answer));
    loop.after(IDLE_MILLIS, sequencer::lookAround);
    return new Reporter(host, ledger, loop);
  }

  /** Has the leader of a small cluster judge and cover these numbered rows without delay. */
  public static void hurry(Host host, Ledger ledger, long endSeq) {
    LedgerState state = ledger.state();
    int leader = ledger.leader();
    if (endSeq > state.watermark()
        && leader != Network.NOBODY
        && !Pace.of(state.cluster(), host.settings()).large()) {
      host.network().send(leader, new Awaited(endSeq));
    }
  }

  private void hurry(long seq) {
    cutter.awaited(seq);
    wakeAt(nextEntryMillis);
  }

  private void lookAround() {
    absent.prune(state.keyMap());
    observer.look();
    observer.noteRepeatedTimes();
    LedgerState latest = ledger.state();
    Order order = latest.order();
    boolean hasRows = !order.tail().isEmpty() || !order.backlog().isEmpty();
    if (ledger.leads() && (latest.timeline().lacksRise(order) || hasRows)) {
      wakeAt(nextEntryMillis);
    }
    loop.after(IDLE_MILLIS * (ledger.leads() ? 1 : 4), this::lookAround);
  }

  private void take(List<Report> reports) {
    refresh();
    for (Report report : reports) {
      switch (report) {
        case Report.Durable durable -> intake.add(durable, state);
        case Report.Whole whole -> intake.add(whole, state);
        case Report.Verdict verdict -> count(verdict);
      }
    }
    wakeAt(nextEntryMillis);
  }

  private void take(Preview.Offer offer) {
    if (offer.report() != null) {
      take(List.of(offer.report()));
    } else {
      previews.take(offer);
      wakeAt(nextEntryMillis);
    }
  }

  private void take(Preview.Answer answer) {
    Previews.Asked asked = previews.asked();
    if (asked != null && asked.id() == answer.id()) {
      answer.verdicts().stream()
          .filter(one -> !rebuilds.distrusts(one))
          .forEach(asked.tally()::add);
      advance();
    }
  }

  private void count(Report.Verdict verdict) {
    absent.heard(verdict);
    Entry entry =
        verdict.round() >= state.order().firstUncoveredRound()
            ? entry(verdict.round())
            : rounds.get(verdict.round());
    if (entry == null || rebuilds.distrusts(verdict)) {
      return;
    }
    Round round = entry.round;
    if (round != null) {
      grants.judged(verdict.node(), verdict.hashFrom(), round.endSeq());
      if (entry.catalog != state.catalog()) {
        entry.catalog = state.catalog();
        entry.tally.disregard(droppedRows(round));
      }
    }
    entry.tally.add(verdict);
    if (round != null) {
      raiseAlarm(round, entry.tally.misjudged(verdict.hashFrom()));
    }
    entry.tally.takeOutvoted(verdict.hashFrom()).forEach(this::orderRebuild);
    if (round != null && round.number() < firstUncovered) {
      KeyMap.Range range = round.keyMap().exactly(verdict.hashFrom(), verdict.hashTo());
      if (range != null) {
        entry.tally.forgetIfAgreed(range);
      }
    }
  }

  /** Those of tables whose keys the index has dropped. */
  private RoaringBitmap droppedRows(Round round) {
    Catalog catalog = state.catalog();
    RoaringBitmap rows = new RoaringBitmap();
    for (Round.Slice slice : round.slices()) {
      if ((slice.extent() < catalog.version() && catalog.table(slice.table()) == null)
          || catalog.objects().lifetimeOf(slice.table()).keysLost()) {
        long start = slice.firstSeq() - round.firstSeq();
        rows.add(start, start + slice.rows());
      }
    }
    return rows;
  }

  private void raiseAlarm(Round round, RoaringBitmap misjudged) {
    for (int i = 0; !misjudged.isEmpty() && i < round.slices().size(); i++) {
      Round.Slice slice = round.slices().get(i);
      long start = slice.firstSeq() - round.firstSeq();
      if (misjudged.intersects(start, start + slice.rows())) {
        LOG.error("ALARM: the committed verdicts of round {} were outvoted", round.number());
        Distrust.raise(ledger, loop, new OrderCommand.Doubt(slice.table(), round.firstSeq()));
      }
    }
  }

  private void orderRebuild(Report.Verdict wrong) {
    LOG.warn(
        "Node {} disagrees with its siblings or its recheck on round {}",
        wrong.node(),
        wrong.round());
    rebuilds.give(wrong);
    for (Entry entry : rounds.tailMap(firstUncovered).values()) {
      entry.tally.withdrawCopyOf(wrong);
      entry.disputed = true;
    }
    Previews.Asked asked = previews.asked();
    if (asked != null) {
      asked.tally().withdrawCopyOf(wrong);
    }
    Distrust.raiseOnSupersessions(ledger, loop);
  }

  private void refresh() {
    state = ledger.state();
    Order order = state.order();
    if (order.nextRound() == nextRound && order.firstUncoveredRound() == firstUncovered) {
      return;
    }
    for (Entry covered : rounds.subMap(firstUncovered, order.firstUncoveredRound()).values()) {
      if (covered.round != null) {
        covered.tally.forgetAgreed(covered.round);
      }
    }
    firstUncovered = order.firstUncoveredRound();
    nextRound = order.nextRound();
    for (Round round : order.uncovered()) {
      entry(round.number()).round = round;
    }
    if (previewed != null && previewed.round().number() < nextRound) {
      keepForComparing(previewed);
      previewed = null;
    }
    while (!rounds.isEmpty()
        && rounds.firstKey() < state.order().firstUncoveredRound()
        && host.nowMillis() - rounds.firstEntry().getValue().sinceMillis > COMPARE_MILLIS) {
      rounds.pollFirstEntry();
    }
  }

  /** Every copy still judges a previewed round, and its answer checks the committed one. */
  private void keepForComparing(Previews.Decided preview) {
    if (preview.round().isLastCoveredIn(state)) {
      Entry entry = entry(preview.round().number());
      entry.round = preview.round();
      entry.tally = preview.tally();
      entry.catalog = null;
      entry.tally.notePreviewed();
      long now = host.nowMillis();
      previews.eagerWait().committed(preview.eager(), now - preview.sinceMillis(), now);
    }
  }

  private Entry entry(long round) {
    return rounds.computeIfAbsent(round, _ -> new Entry(host.nowMillis()));
  }

  private void wakeAt(long millis) {
    if (millis <= host.nowMillis()) {
      advanceSoon();
      return;
    }
    if (wakeUp != null) {
      if (wakeUpMillis <= millis) {
        return;
      }
      wakeUp.cancel();
    }
    wakeUpMillis = millis;
    wakeUp =
        loop.after(
            millis - host.nowMillis(),
            () -> {
              wakeUp = null;
              advance();
            });
  }

  /** Reports that are queued together share an entry. A timer would wake the loop's own thread. */
  private void advanceSoon() {
    if (!advanceQueued) {
      advanceQueued = true;
      loop.execute(
          () -> {
            advanceQueued = false;
            advance();
          });
    }
  }

  private void advance() {
    long now = host.nowMillis();
    if (!ledger.leads()) {
      intake.clear();
      previews.clear();
      return;
    }
    Previews.Asked asked = previews.asked();
    if (asked != null) {
      proposeOnceAnswered(asked, now);
      return;
    }
    if (now < nextEntryMillis) {
      wakeAt(nextEntryMillis);
      return;
    }
    long patienceMillis = host.patience().millis(PROPOSAL_PATIENCE_MILLIS);
    if (proposal != null && !proposal.isDone() && now < proposedMillis + patienceMillis) {
      wakeAt(proposedMillis + patienceMillis);
      return;
    }
    refresh();
    backlog.follow(state);
    List<OrderCommand.Coverage> coverage = finishedRounds(now);
    List<Round> uncovered = state.order().uncovered();
    List<Round> open = uncovered.subList(coverage.size(), uncovered.size());
    long waitedMillis = open.isEmpty() ? 0 : now - entry(open.getFirst().number()).sinceMillis;
    Cutter.Cut cut = cutter.next(state, open, waitedMillis, now);
    // A stamp within a restore would give the times since its backup a watermark.
    boolean stampDue =
        state.timeline().lacksRise(state.order())
            && Restoration.running(state.catalog()) == null
            && observer.knowsTime()
            && now - proposedMillis >= stampGapMillis();
    if (cut == null && coverage.isEmpty() && !stampDue) {
      if (grants.pace(state).large()) {
        // Each look goes through all ranges and extents, and reports come by the hundred.
        nextEntryMillis = now + Math.min(RECHECK_MILLIS, waitedMillis / LOOK_PART);
      }
      if (!intake.isEmpty()
          || !state.order().backlog().isEmpty()
          || state.watermark() < state.order().numbered()) {
        long dueMillis = cutter.roundDueMillis(state, open);
        wakeAt(dueMillis > now ? dueMillis : now + RECHECK_MILLIS);
      }
      return;
    }
    if (cut != null && cut.preview() != null) {
      wakeAt(previews.ask(state, cut.preview()).untilMillis());
      return;
    }
    nextEntryMillis = now + cutter.gapMillis(state, now);
    Numbering rows = cut == null ? Numbering.NONE : cut.rows();
    WatermarkObservation observation = observer.now();
    boolean afterTail = cut != null && cut.afterTail();
    if (afterTail
        || (!coverage.isEmpty()
            && rows.atomicWrites().stream().anyMatch(one -> one.changes() != null))) {
      // Changes to the catalog may fill an entry. If this one is lost, a later one covers, and the
      // tail shares the next round.
      var _ =
          ledger.propose(new OrderCommand.Step(coverage, Numbering.NONE, afterTail, observation));
      coverage = List.of();
    }
    boolean seal = cut != null && cut.seal();
    propose(new OrderCommand.Step(coverage, rows, seal, observation), now);
  }

  /** While rows keep coming, the next round's entry brings the stamp. */
  private long stampGapMillis() {
    Pace pace = grants.pace(state);
    return pace.large() ? Math.max(IDLE_MILLIS, pace.mostMillis()) : IDLE_MILLIS;
  }

  /** Without the answers in time, its durable rows make a round that is judged in the usual way. */
  private void proposeOnceAnswered(Previews.Asked asked, long now) {
    Previews.Outcome outcome = previews.tryToEnd(asked, intake);
    if (outcome == null) {
      wakeAt(asked.untilMillis());
      return;
    }
    if (outcome.rows().isEmpty()) {
      advanceSoon();
      return;
    }
    previewed = outcome.decided();
    if (previewed != null && EagerWait.awaits(previewed.eager())) {
      ledger.expedite();
    }
    var verdicts =
        previewed == null
            ? null
            : new OrderCommand.Previewed(
                previewed.round().slices(),
                previewed.round().keyMap().version(),
                previewed.losers());
    Numbering rows = intake.serve(outcome.rows());
    propose(new OrderCommand.Step(List.of(), rows, true, observer.now(), true, verdicts), now);
  }

  private void propose(OrderCommand.Step step, long now) {
    proposedMillis = now;
    proposal = ledger.propose(step);
    proposal.whenComplete((_, _) -> loop.execute(this::committed));
    wakeAt(now + host.patience().millis(PROPOSAL_PATIENCE_MILLIS));
  }

  private void committed() {
    previews.noteCommit(host.nowMillis() - proposedMillis);
    wakeAt(nextEntryMillis);
  }

  private List<OrderCommand.Coverage> finishedRounds(long now) {
    List<OrderCommand.Coverage> coverage = new ArrayList<>();
    long bytes = 0;
    for (Round round : state.order().uncovered()) {
      Entry entry = entry(round.number());
      RoaringBitmap losers = entry.tally.losers(round);
      if (losers == null) {
        if (now - entry.sinceMillis > host.patience().millis(TIE_MILLIS)) {
          entry.tally.takeTied().forEach(this::orderRebuild);
        }
        if (entry.rechecks.isAnyAwaited()) {
          startRechecksAfter(round);
        }
        break;
      }
      bytes += losers.serializedSizeInBytes();
      if (bytes > COVERAGE_BYTES && !coverage.isEmpty()) {
        break;
      }
      cutter.covered(now - entry.sinceMillis, now);
      lastRoundWasPrompt = now - entry.sinceMillis < LATE_ROUND_MILLIS / 3;
      coverage.add(new OrderCommand.Coverage(round.number(), losers));
    }
    return coverage;
  }

  private void startRechecksAfter(Round first) {
    for (Round round : state.order().uncovered()) {
      if (round.number() > first.number() && round.number() < first.number() + RECHECKED_ROUNDS) {
        var _ = entry(round.number()).tally.isComplete(round);
      }
    }
  }

  private String holdup() {
    refresh();
    for (Round round : state.order().uncovered()) {
      Entry entry = entry(round.number());
      if (entry.tally.losers(round) == null) {
        List<KeyMap.Range> ranges = entry.tally.unanswered(round);
        if (ranges.isEmpty()) {
          return "round " + round.number() + ": the key shards' row counts do not add up";
        }
        String nodes =
            ranges.stream()
                .flatMap(range -> range.copies().stream())
                .distinct()
                .sorted()
                .limit(12)
                .map(node -> node + (state.cluster().isUp(node) ? "" : " (down)"))
                .collect(Collectors.joining(", "));
        return "round %d awaits %d of %d key shards, on nodes %s"
            .formatted(round.number(), ranges.size(), round.keyMap().ranges().size(), nodes);
      }
    }
    return "";
  }
}

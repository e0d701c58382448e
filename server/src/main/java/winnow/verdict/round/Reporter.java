package winnow.verdict.round;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;
import winnow.verdict.round.credit.Pace;

/**
 * Carries a node's reports to the leader, and repeats them until the ledger shows their effect. In
 * a large cluster they pass through the relay of the node's row. There they gather for as long as
 * the relay or the leader is behind with its messages, so one that is overrun gets fewer.
 */
final class Reporter implements Reports {
  private static final long REPEAT_MILLIS = 100;
  private static final long HAND_OVER_LOOK_MILLIS = 5;
  private static final int PACES_BEFORE_REPEAT = 4;
  private static final int MAX_DOUBLINGS = 2;
  private static final long GATHER_MILLIS = 15;
  private static final long UNHURRIED_MILLIS = 20;

  /** How often a node that gets reports is asked how far behind it is. */
  private static final long ECHO_MILLIS = 500;

  /** A delay up to this is the way there and back, and no queue. */
  private static final long PROMPT_MILLIS = 100;

  private static final long LONGEST_HOLD_MILLIS = 1000;

  /** Patience stretches it. */
  private static final long SILENT_MILLIS = 125;

  /** It is answered once the reports that were sent before it have been taken up. */
  record Echo() implements Request<Boolean> {
    @Override
    public boolean goesStraight() {
      return true;
    }
  }

  private record Answer(long round, long hashFrom) {}

  private record Sent(Report report, long atMillis, int repeats) {}

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Routes routes;

  /** By extent id for lengths, and by {@link Answer} for verdicts. */
  private final Map<Object, Sent> unsettled = new LinkedHashMap<>();

  private final Queue<Runnable> unhurried = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean unhurriedAreDue = new AtomicBoolean();

  private final AnswerTimes delays;
  private final ReportBuffer fresh;
  private final ReportBuffer relayed;
  private long relayedMillis = Long.MIN_VALUE / 2;
  private @Nullable Cluster cluster;

  private Pace pace;
  private int lastLeader = Network.NOBODY;
  private int repeats;
  private int detours;
  private boolean watching;

  Reporter(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    this.routes = new Routes(host, ledger);
    this.delays = new AnswerTimes(host.patience()::awakeMillis, ECHO_MILLIS);
    this.fresh = new ReportBuffer(host, loop, this::sendFresh);
    this.relayed = new ReportBuffer(host, loop, this::sendRelayed);
    host.network().serve(Echo.class, loop, (_, _) -> CompletableFuture.completedFuture(true));
    this.pace = Pace.of(ledger.state().cluster(), host.settings());
    host.network().listen(Bundle.ToRelay.class, loop, (_, bundle) -> relay(bundle.reports()));
    host.network()
        .listen(Bundle.ToStandIn.class, loop, (_, bundle) -> sendToRelay(bundle.reports()));
    host.network()
        .listen(Bundle.ToVoter.class, loop, (_, bundle) -> sendToLeader(bundle.reports()));
  }

  @Override
  public void submit(Report report) {
    if (report instanceof Report.Verdict
        && isSettled(report, ledger.state())
        && routes.isDirect()) {
      takeUpLater(() -> fresh.add(List.of(report), 0));
      return;
    }
    loop.execute(
        () -> {
          fresh.add(List.of(report), ledger.leads() ? 0 : holdMillis(ownRelay()));
          remember(report);
        });
  }

  /** Nobody waits for these, so many share one wake-up and one message. */
  private void takeUpLater(Runnable task) {
    unhurried.add(task);
    if (!unhurriedAreDue.getAndSet(true)) {
      loop.after(UNHURRIED_MILLIS, this::takeUpUnhurried);
    }
  }

  private void takeUpUnhurried() {
    unhurriedAreDue.set(false);
    for (Runnable task; (task = unhurried.poll()) != null; ) {
      task.run();
    }
  }

  @Override
  public void withdrawVerdicts(long hashFrom, long hashTo) {
    loop.execute(
        () ->
            unsettled
                .values()
                .removeIf(
                    sent ->
                        sent.report instanceof Report.Verdict verdict
                            && verdict.hashFrom() == hashFrom
                            && verdict.hashTo() == hashTo));
  }

  private void remember(Report report) {
    long now = host.nowMillis();
    switch (report) {
      case Report.Verdict verdict ->
          unsettled.put(new Answer(verdict.round(), verdict.hashFrom()), new Sent(report, now, 0));
      case Report.Whole whole -> unsettled.put(whole.key(), new Sent(report, now, 0));
      case Report.Durable durable -> {
        Sent older = unsettled.get(durable.extent());
        Extent extent = ledger.state().extents().unfrozen().get(durable.extent());
        int numbered = extent == null ? 0 : extent.rows();
        // The older time is kept, or a stream of new lengths would put the repeat off for ever.
        unsettled.put(
            durable.extent(),
            older != null && older.report instanceof Report.Durable old && old.rows() > numbered
                ? new Sent(old.merge(durable, numbered), older.atMillis, 0)
                : new Sent(report, now, 0));
      }
    }
    if (!watching) {
      watching = true;
      lookLater();
    }
  }

  /** A node that is not asked, or whose answers cannot come, would keep its delay for ever. */
  private long holdMillis(int node) {
    if (routes.isDirect() || !(node == ledger.leader() ? routes.seemsUp(node) : answers(node))) {
      return 0;
    }
    return Math.clamp(2 * (delays.millis(node) - PROMPT_MILLIS), 0, LONGEST_HOLD_MILLIS);
  }

  private void sendAndTime(int node, Bundle bundle) {
    host.network().send(node, bundle);
    time(node);
  }

  /**
   * A node that was prompt and then falls silent has stopped, and its links would take seconds to
   * show that. One that is overrun has been slow before, and going round it would only add work.
   */
  private boolean answers(int node) {
    boolean stopped =
        delays.lastMillis(node) <= PROMPT_MILLIS
            && delays.millis(node) > host.patience().millis(SILENT_MILLIS);
    if (stopped) {
      // The question may have been lost.
      time(node);
    }
    return !stopped && routes.seemsUp(node);
  }

  private void time(int node) {
    Runnable answered = routes.isDirect() || node == ledger.self() ? null : delays.ask(node);
    if (answered != null) {
      var echo = host.network().call(node, new Echo(), AnswerTimes.TIMEOUT_MILLIS);
      Callbacks.on(loop, echo, _ -> answered.run(), _ -> {});
    }
  }

  private void repeatOverdue() {
    LedgerState state = ledger.state();
    long now = host.nowMillis();
    boolean newLeader = ledger.leader() != lastLeader;
    lastLeader = ledger.leader();
    List<Report> overdue = new ArrayList<>();
    for (Iterator<Map.Entry<Object, Sent>> all = unsettled.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Object, Sent> entry = all.next();
      Sent sent = entry.getValue();
      if (isSettled(sent.report, state)) {
        all.remove();
      } else if (newLeader || now - sent.atMillis >= repeatMillis(sent.repeats)) {
        overdue.add(sent.report);
        entry.setValue(new Sent(sent.report, now, newLeader ? 0 : sent.repeats + 1));
      }
    }
    if (!overdue.isEmpty()) {
      send(overdue, ++repeats);
    }
    watching = !unsettled.isEmpty();
    if (watching) {
      lookLater();
    }
  }

  /** A leader that lags is about to hand over, and its heir has none of the reports. */
  private void lookLater() {
    boolean handsOver = ledger.state().cluster().isSlow(lastLeader);
    loop.after(handsOver ? HAND_OVER_LOOK_MILLIS : REPEAT_MILLIS / 2, this::repeatOverdue);
  }

  /** On the overlay repeats grow rarer, since a slow round has every node make them at once. */
  private long repeatMillis(int repeated) {
    return routes.isDirect()
        ? host.patience().millis(REPEAT_MILLIS) + PACES_BEFORE_REPEAT * pace().leastMillis()
        : (REPEAT_MILLIS + PACES_BEFORE_REPEAT * pace().mostMillis())
            << Math.min(repeated, MAX_DOUBLINGS);
  }

  private static boolean isSettled(Report report, LedgerState state) {
    return switch (report) {
      case Report.Verdict verdict -> verdict.round() < state.order().firstUncoveredRound();
      case Report.Durable durable -> durable.isSettled(state);
      case Report.Whole whole -> whole.atomicWrite().isSettled(state);
    };
  }

  /** A voter's reports join its row's too, or the leader would get a dozen more streams. */
  private int ownRelay() {
    return routes.seating().relayOfRowOf(ledger.self());
  }

  private void sendFresh(List<Report> reports) {
    int relay = ownRelay();
    if (routes.isDirect() || ledger.leads() || !answers(relay)) {
      send(reports, 0);
    } else {
      sendAndTime(relay, new Bundle.ToRelay(reports));
    }
  }

  /** Every other repeat goes another way, so that a stuck relay costs one delay. */
  private void send(List<Report> reports, int attempt) {
    Seating seating = routes.seating();
    int relay = seating.relayOf(ledger.self());
    if (routes.isDirect() || relay == ledger.self()) {
      sendToLeader(reports);
      // A node may reach most others and not the leader.
      if (attempt > 0 || host.network().suspects(ledger.leader())) {
        Cluster members = seating.cluster();
        sendToOneOf(
            routes.isDirect()
                ? members.active().stream().map(Member::id).toList()
                : members.voters(),
            attempt,
            new Bundle.ToRelay(reports));
      }
    } else if ((attempt % 2 == 0 && answers(relay))
        || !sendToOneOf(
            Routes.standInsForRelay(seating, ledger.self()),
            attempt / 2 % 2,
            new Bundle.ToStandIn(reports))) {
      sendToRelay(reports);
    }
  }

  private boolean sendToOneOf(List<Integer> nodes, int turn, Bundle bundle) {
    List<Integer> others =
        nodes.stream()
            .filter(id -> id != ledger.self() && id != ledger.leader() && answers(id))
            .toList();
    if (!others.isEmpty()) {
      sendAndTime(others.get(Math.floorMod(turn, others.size())), bundle);
    }
    return !others.isEmpty();
  }

  private void sendToRelay(List<Report> reports) {
    int relay = routes.seating().relayOf(ledger.self());
    sendAndTime(answers(relay) ? relay : ledger.self(), new Bundle.ToRelay(reports));
  }

  /**
   * The leader uses writers' reports once a round, so they go on at once only after a pause. While
   * a round is open, most can leave with its verdicts. Those wait for the rest of their row's, and
   * for longer if their round is covered.
   */
  private void relay(List<Report> reports) {
    LedgerState state = ledger.state();
    long gapMillis = pace().mostMillis() / (state.order().uncovered().isEmpty() ? 4 : 2);
    long waitMillis = gapMillis;
    for (Report report : reports) {
      if (!(report instanceof Report.Verdict)) {
        waitMillis =
            Math.min(waitMillis, Math.max(0, relayedMillis + gapMillis - host.nowMillis()));
      } else if (!isSettled(report, state)) {
        waitMillis = Math.min(waitMillis, Math.min(GATHER_MILLIS, pace.mostMillis() / 8));
      }
    }
    relayed.add(reports, Math.max(waitMillis, holdMillis(ledger.leader())));
  }

  /** A relay that reaches all but the leader still counts as up, so its row goes on using it. */
  private void sendRelayed(List<Report> reports) {
    relayedMillis = host.nowMillis();
    sendToLeader(reports);
    if (host.network().suspects(ledger.leader())) {
      sendToOneOf(ledger.state().cluster().voters(), detours++, new Bundle.ToVoter(reports));
    }
  }

  private void sendToLeader(List<Report> reports) {
    int leader = ledger.leader();
    if (leader != Network.NOBODY) {
      sendAndTime(leader, new Bundle.ToLeader(reports));
    }
  }

  private Pace pace() {
    Cluster current = ledger.state().cluster();
    if (current != cluster) {
      cluster = current;
      // A question that an absence left open says nothing of the queue afterwards.
      delays.forget(node -> !current.isUp(node) || current.isRestarting(ledger.self()));
      pace = Pace.of(current, host.settings());
    }
    return pace;
  }
}

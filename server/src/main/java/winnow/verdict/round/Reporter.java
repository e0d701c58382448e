package winnow.verdict.round;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;

/**
 * Carries a node's reports to the leader, and repeats them until the ledger shows their effect. In
 * a large cluster they pass through one of about √N relays.
 */
final class Reporter implements Reports {
  private static final long REPEAT_MILLIS = 100;
  private static final int PACES_BEFORE_REPEAT = 4;

  private record Answer(long round, long hashFrom) {}

  private record Sent(Report report, long atMillis) {}

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;

  /** By extent id for lengths, and by {@link Answer} for verdicts. */
  private final Map<Object, Sent> unsettled = new LinkedHashMap<>();

  private List<Report> fresh = new ArrayList<>();
  private List<Report> relayed = new ArrayList<>();
  private @Nullable Cluster cluster;
  private List<Integer> relays = List.of();
  private Pace pace;
  private int lastLeader = Network.NOBODY;
  private int repeats;
  private boolean watching;

  Reporter(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    this.pace = Pace.of(ledger.state().cluster(), host.settings());
    host.network().listen(Bundle.ToRelay.class, loop, (_, bundle) -> relay(bundle.reports()));
  }

  @Override
  public void submit(Report report) {
    loop.execute(
        () -> {
          if (fresh.isEmpty()) {
            loop.execute(this::sendFresh);
          }
          fresh.add(report);
          remember(report);
        });
  }

  private void remember(Report report) {
    long now = host.nowMillis();
    switch (report) {
      case Report.Verdict verdict ->
          unsettled.put(new Answer(verdict.round(), verdict.hashFrom()), new Sent(report, now));
      case Report.Whole whole -> unsettled.put(whole.key(), new Sent(report, now));
      case Report.Durable durable -> {
        Sent older = unsettled.get(durable.extent());
        Extent extent = ledger.state().extents().unfrozen().get(durable.extent());
        int numbered = extent == null ? 0 : extent.rows();
        // The older time is kept, or a stream of new lengths would put the repeat off for ever.
        unsettled.put(
            durable.extent(),
            older != null && older.report instanceof Report.Durable old && old.rows() > numbered
                ? new Sent(old.merge(durable, numbered), older.atMillis)
                : new Sent(report, now));
      }
    }
    if (!watching) {
      watching = true;
      loop.after(REPEAT_MILLIS / 2, this::repeat);
    }
  }

  private void sendFresh() {
    List<Report> reports = fresh;
    fresh = new ArrayList<>();
    send(reports, 0);
  }

  private void repeat() {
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
      } else if (newLeader
          || now - sent.atMillis >= REPEAT_MILLIS + PACES_BEFORE_REPEAT * usualMillis()) {
        overdue.add(sent.report);
        entry.setValue(new Sent(sent.report, now));
      }
    }
    if (!overdue.isEmpty()) {
      send(overdue, ++repeats);
    }
    watching = !unsettled.isEmpty();
    if (watching) {
      loop.after(REPEAT_MILLIS / 2, this::repeat);
    }
  }

  private long usualMillis() {
    return relays.isEmpty() ? pace.leastMillis() : pace.mostMillis();
  }

  private static boolean isSettled(Report report, LedgerState state) {
    return switch (report) {
      case Report.Verdict verdict -> verdict.round() < state.order().firstUncoveredRound();
      case Report.Durable durable -> durable.isSettled(state);
      case Report.Whole whole -> whole.joint().isSettled(state);
    };
  }

  /** Repeats take turns through the group, so that a stuck relay costs one delay. */
  private void send(List<Report> reports, int attempt) {
    findRelays();
    for (int i = 0; i < relays.size(); i++) {
      int relay = relays.get(Math.floorMod(attempt + i, relays.size()));
      if (!host.network().suspects(relay)) {
        host.network().send(relay, new Bundle.ToRelay(reports));
        return;
      }
    }
    sendToLeader(reports);
    if (attempt > 0 || host.network().suspects(ledger.leader())) {
      sendByDetour(reports, attempt);
    }
  }

  /** A node may reach most others and not the leader. */
  private void sendByDetour(List<Report> reports, int attempt) {
    List<Integer> others =
        ledger.state().cluster().active().stream()
            .filter(Member::up)
            .map(Member::id)
            .filter(
                id -> id != ledger.self() && id != ledger.leader() && !host.network().suspects(id))
            .toList();
    if (!others.isEmpty()) {
      int other = others.get(Math.floorMod(attempt, others.size()));
      host.network().send(other, new Bundle.ToRelay(reports));
    }
  }

  private void relay(List<Report> reports) {
    findRelays();
    if (relayed.isEmpty()) {
      loop.after(
          pace.leastMillis() / 4,
          () -> {
            sendToLeader(relayed);
            relayed = new ArrayList<>();
          });
    }
    relayed.addAll(reports);
  }

  private void sendToLeader(List<Report> reports) {
    int leader = ledger.leader();
    if (leader != Network.NOBODY) {
      host.network().send(leader, new Bundle.ToLeader(reports));
    }
  }

  private void findRelays() {
    Cluster current = ledger.state().cluster();
    if (current == cluster) {
      return;
    }
    cluster = current;
    pace = Pace.of(current, host.settings());
    List<Integer> members = current.active().stream().map(Member::id).toList();
    relays = List.of();
    if (members.size() > Pace.LARGEST_SMALL_CLUSTER) {
      int groupSize = (int) Math.ceil(Math.sqrt(members.size()));
      int first = Math.max(0, members.indexOf(ledger.self())) / groupSize * groupSize;
      // From the group's end, since the oldest members are the voters and have other work.
      relays =
          members.subList(first, Math.min(members.size(), first + groupSize)).reversed().stream()
              .filter(current::isUp)
              .toList();
    }
  }
}

package winnow.node;

import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import winnow.host.Host;
import winnow.host.Network;
import winnow.judge.Placement;
import winnow.ledger.Cluster;
import winnow.ledger.Extent;
import winnow.ledger.Frozen;
import winnow.ledger.KeyMap;
import winnow.ledger.Ledger;
import winnow.ledger.LedgerState;
import winnow.order.Lag;
import winnow.order.Sequencer;
import winnow.repair.Redundancy;
import winnow.row.Table;
import winnow.row.WinnowException;

/** What an operator wants to know about the cluster, for the sys tables and the metrics. */
final class Health {
  private static final long ASK_TIMEOUT_MILLIS = 1_000;
  private static final long NOTABLE_AGE_MILLIS = 500;

  private final Host host;
  private final Ledger ledger;
  private final Lag lag;

  Health(Host host, Ledger ledger, Lag lag) {
    this.host = host;
    this.ledger = ledger;
    this.lag = lag;
    gauge("winnow.watermark", () -> ledger.state().watermark());
    gauge("winnow.watermark.age.seconds", () -> lag.millis() / 1000.0);
    gauge("winnow.rows.numbered", () -> ledger.state().order().numbered());
    gauge("winnow.rows.excluded", () -> ledger.state().order().excluded());
    gauge("winnow.copies.missing", () -> missingCopies(ledger.state()));
    gauge("winnow.alarms", () -> listAlarms(ledger.state()).size());
    gauge("winnow.leader", () -> ledger.leads() ? 1 : 0);
    gauge(
        "winnow.nodes.down",
        () -> ledger.state().cluster().active().stream().filter(m -> !m.up()).count());
  }

  long watermarkAgeMillis() {
    return lag.millis();
  }

  /** Empty when all is well. Blocks while it asks the leader. */
  String heldBackBy(LedgerState state) {
    int leader = ledger.leader();
    if (leader == Network.NOBODY) {
      return "no leader: this node cannot reach a majority of the voters";
    }
    if (state.order().uncovered().isEmpty() || lag.millis() < NOTABLE_AGE_MILLIS) {
      return "";
    }
    try {
      return WinnowException.await(
          host.network().call(leader, new Sequencer.AskHoldup(), ASK_TIMEOUT_MILLIS));
    } catch (WinnowException _) {
      return "the leader, node " + leader + ", does not answer";
    }
  }

  /** Copies of extents and key shards that should be on nodes that are up, and are not. */
  static long missingCopies(LedgerState state) {
    Cluster cluster = state.cluster();
    int wanted = cluster.copies();
    long missing = 0;
    for (Extent extent : state.extents().unfrozen().values()) {
      missing += extent.rows() == 0 ? 0 : lacking(cluster, wanted, extent.holders());
    }
    for (var segments : state.extents().frozen().values()) {
      for (Frozen segment : segments.values()) {
        missing += lacking(cluster, wanted, segment.holders());
      }
    }
    for (KeyMap.Range range : state.keyMap().ranges()) {
      missing += lacking(cluster, wanted, range.copies());
    }
    return missing;
  }

  /** Whether voters and key shards are where they belong, so that F nodes may fail. */
  static boolean isSettled(LedgerState state) {
    return state.cluster().hasItsVoters() && Placement.isSettled(state);
  }

  static String alarms(LedgerState state) {
    return String.join("; ", listAlarms(state));
  }

  private static List<String> listAlarms(LedgerState state) {
    List<String> alarms = new ArrayList<>();
    for (Table table : state.catalog().tables().values()) {
      Long seq = state.order().doubted().get(table.id());
      if (seq != null) {
        alarms.add("verdicts of %s are in doubt from row %d".formatted(table.name(), seq));
      }
    }
    int lost = Redundancy.of(state).lost();
    if (lost > 0) {
      alarms.add(lost + " extents have lost every holder");
    }
    return alarms;
  }

  private static long lacking(Cluster cluster, int wanted, List<Integer> nodes) {
    return Math.max(0, wanted - nodes.stream().filter(cluster::isUp).count());
  }

  private void gauge(String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(host.meters());
  }
}

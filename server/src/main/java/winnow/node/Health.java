package winnow.node;

import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.repair.Redundancy;
import winnow.verdict.round.Lag;
import winnow.verdict.round.Sequencer;
import winnow.verdict.shard.RangePlacement;

/** What an operator wants to know about the cluster, for the sys tables and the metrics. */
final class Health {
  private static final long ASK_TIMEOUT_MILLIS = 1_000;
  private static final long NOTABLE_AGE_MILLIS = 500;

  /** An acknowledged row is promised to be readable by then. */
  private static final long ALARMING_AGE_MILLIS = 5_000;

  private record Counted(long index, Redundancy redundancy) {}

  private final Host host;
  private final Ledger ledger;
  private final Lag lag;
  private volatile @Nullable Counted counted;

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
  long missingCopies(LedgerState state) {
    Cluster cluster = state.cluster();
    int wanted = cluster.copies();
    long missing = redundancy(state).missingCopies();
    for (KeyMap.Range range : state.keyMap().ranges()) {
      missing += Math.max(0, wanted - range.copies().stream().filter(cluster::isUp).count());
    }
    return missing;
  }

  /** It walks every extent, so the columns of one query share it. */
  Redundancy redundancy(LedgerState state) {
    Counted last = counted;
    if (last == null || last.index() != state.index()) {
      last = new Counted(state.index(), Redundancy.of(state));
      counted = last;
    }
    return last.redundancy();
  }

  /** Whether voters and key shards are where they belong, so that F nodes may fail. */
  static boolean isSettled(LedgerState state) {
    return state.cluster().hasItsVoters() && RangePlacement.isSettled(state);
  }

  String alarms(LedgerState state) {
    return String.join("; ", listAlarms(state));
  }

  private List<String> listAlarms(LedgerState state) {
    List<String> alarms = new ArrayList<>();
    for (Table table : state.catalog().tables().values()) {
      Long seq = state.order().doubted().get(table.id());
      if (seq != null) {
        alarms.add("verdicts of %s are in doubt from row %d".formatted(table.name(), seq));
      }
    }
    long waitedMillis = lag.millis();
    if (waitedMillis >= ALARMING_AGE_MILLIS) {
      alarms.add("rows have waited " + waitedMillis / 1000 + " s for their verdicts");
    }
    int lost = redundancy(state).lost();
    if (lost > 0) {
      alarms.add(lost + " extents have lost every holder");
    }
    return alarms;
  }

  private void gauge(String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(host.meters());
  }
}

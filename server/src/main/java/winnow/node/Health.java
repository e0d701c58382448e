package winnow.node;

import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Member.Lack;
import winnow.cluster.ledger.Restoration;
import winnow.cluster.ledger.catalog.Catalog;
import winnow.cluster.overlay.SpareVoters;
import winnow.cluster.overlay.ZoneRule;
import winnow.door.bucket.Checkpointer;
import winnow.door.definition.LifetimeRules;
import winnow.door.session.upgraded.OldTables;
import winnow.door.sink.SinkWriters;
import winnow.node.Lookout.Outlook;
import winnow.query.sql.catalog.SystemTable;
import winnow.rows.repair.Redundancy;
import winnow.rows.store.WriteCapacity;
import winnow.verdict.round.Lag;
import winnow.verdict.round.Sequencer;
import winnow.verdict.shard.RangePlacement;

/** What an operator wants to know about the cluster, for the sys tables and the metrics. */
final class Health {
  private static final long ASK_TIMEOUT_MILLIS = 1_000;
  private static final long NOTABLE_AGE_MILLIS = 500;

  /** An acknowledged row is promised to be readable by then. */
  private static final long ALARMING_AGE_MILLIS = 5_000;

  /**
   * Without a majority the state may be old, so nothing is promised.
   *
   * @param shown the tables that may be named to whoever asks
   */
  record Coverage(Outlook outlook, Census census, Catalog shown) {
    LedgerState state() {
      return outlook.state();
    }

    int mayLose() {
      return outlook.serves() ? census.mayLose() : 0;
    }

    boolean isSettled() {
      return outlook.serves() && census.isSettled();
    }
  }

  private record Counted(long index, Cluster cluster, Redundancy redundancy) {}

  private final Host host;
  private final Ledger ledger;
  private final Lag lag;
  private final Lookout lookout;
  private final ViewAlarms views;
  private volatile @Nullable Counted counted;

  /**
   * @param lostTables as this node has found them
   */
  Health(Host host, Ledger ledger, Lag lag, Supplier<List<Long>> lostTables) {
    this.host = host;
    this.ledger = ledger;
    this.lag = lag;
    lookout = new Lookout(host, ledger);
    views = new ViewAlarms(host, ledger);
    gauge("winnow.watermark", () -> ledger.state().watermark());
    gauge("winnow.watermark.age.seconds", () -> lag.millis() / 1000.0);
    gauge("winnow.rows.numbered", () -> ledger.state().order().numbered());
    gauge("winnow.rows.excluded", () -> ledger.state().order().excluded());
    gauge("winnow.copies.missing", () -> ofThoseUp(this::missingCopies));
    gauge(
        "winnow.alarms",
        () ->
            listAlarms(ledger.state(), lostTables.get(), ledger.state().catalog()).size()
                + views.ofThisNode(ledger.state().catalog()).size()
                + (ledger.leader() == Network.NOBODY ? 1 : 0));
    gauge("winnow.leader", () -> ledger.leads() ? 1 : 0);
    gauge(
        "winnow.nodes.down",
        () -> ofThoseUp(state -> state.cluster().active().stream().filter(m -> !m.up()).count()));
  }

  SystemTable tableSizes() {
    return TableSizes.listing(host);
  }

  /**
   * Unknown in a large cluster without a leader, where every node asking every other would hurt.
   */
  private double ofThoseUp(ToLongFunction<LedgerState> count) {
    if (ledger.leader() != Network.NOBODY) {
      return (double) count.applyAsLong(ledger.state());
    }
    return host.patience().isLargeCluster()
        ? Double.NaN
        : (double) count.applyAsLong(look().state());
  }

  Outlook look() {
    return lookout.look();
  }

  /** Blocks while it asks the members. */
  Coverage coverage(Catalog shown) {
    Outlook outlook = look();
    Census census = WinnowException.await(Census.take(host, outlook.state()));
    return new Coverage(outlook, census, outlook.confirm(shown));
  }

  /** Blocks while it asks the members, and they try their links. */
  List<StopCheck.Answer> stops() {
    Outlook outlook = look();
    return WinnowException.await(Census.stopCheck(host, outlook.state()))
        .answers(outlook.refusal());
  }

  long watermarkAgeMillis() {
    return lag.millis();
  }

  /** Empty when all is well. Blocks while it asks the leader. */
  String heldBackBy(Outlook outlook) {
    if (!outlook.serves()) {
      return outlook.refusal();
    }
    LedgerState state = outlook.state();
    int leader = ledger.leader();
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

  /** As far as the ledger knows, since a metric of every node cannot take a {@link Census}. */
  private long missingCopies(LedgerState state) {
    Cluster cluster = state.cluster();
    int wanted = RangePlacement.copies(cluster, host.settings());
    return redundancy(state).missingCopies() + Census.missingRanges(state, wanted, cluster::isUp);
  }

  /** It walks every extent, so the columns of one query share it. */
  Redundancy redundancy(LedgerState state) {
    Counted last = counted;
    if (last == null || last.index() != state.index() || last.cluster() != state.cluster()) {
      last = new Counted(state.index(), state.cluster(), Redundancy.of(state));
      counted = last;
    }
    return last.redundancy();
  }

  String alarms(Coverage coverage) {
    Outlook outlook = coverage.outlook();
    List<String> alarms =
        listAlarms(outlook.state(), coverage.census().lostTables(), coverage.shown());
    if (!outlook.serves()) {
      alarms.addFirst(outlook.refusal());
    } else {
      alarms.addAll(views.ofAllNodes(outlook.state(), coverage.shown()));
    }
    return String.join("; ", alarms);
  }

  private List<String> listAlarms(LedgerState state, List<Long> lostTables, Catalog shown) {
    List<String> alarms = new ArrayList<>();
    WriteCapacity.refusal(state, id -> !host.network().suspects(id)).ifPresent(alarms::add);
    if (Restoration.running(state.catalog()) != null) {
      alarms.add(
          "a backup is being restored, and tables are refused until winnow restore has ended");
    }
    for (Table table : state.catalog().tables().values()) {
      Long seq = state.order().doubted().get(table.id());
      if (seq != null) {
        alarms.add(
            "verdicts of %s are in doubt from row %d".formatted(name(table.id(), shown), seq));
      }
      if (state.catalog().objects().lifetimeOf(table.id()).keysLost()) {
        alarms.add("%s has lost keys, and takes no rows".formatted(name(table.id(), shown)));
      }
      if (new OldTables(state).holdsRetention(table)) {
        alarms.add(OldTables.retentionAlarm(name(table.id(), shown)));
      }
    }
    LifetimeRules.clockAlarm(state.catalog()).ifPresent(alarms::add);
    Checkpointer.alarm(host, state).ifPresent(alarms::add);
    alarms.addAll(SinkWriters.alarms(state, shown));
    long waitedMillis = lag.millis();
    if (waitedMillis >= ALARMING_AGE_MILLIS) {
      alarms.add("rows have waited " + waitedMillis / 1000 + " s for their verdicts");
    }
    for (Member member : state.cluster().unretired()) {
      Member.LagCause cause = member.slowness();
      if (cause != null && state.cluster().lags(member.id())) {
        alarms.add("node %d lags its peers because of its %s".formatted(member.id(), cause.word()));
      }
    }
    for (Member member : state.cluster().joining()) {
      if (!member.up() || !member.writable()) {
        alarms.add(
            "node %d has joined, but %s"
                .formatted(member.id(), member.up() ? "its disk takes no rows" : "does not serve"));
      }
    }
    alarms.addAll(diskAlarms(state.cluster()));
    int lost = redundancy(state).lost();
    if (lost > 0) {
      alarms.add(lost + " extents have lost every holder");
    }
    alarms.addAll(zoneAlarms(state, redundancy(state)));
    for (long id : lostTables) {
      if (state.catalog().table(id) != null) {
        alarms.add("no holder has a sound copy of some rows of " + name(id, shown));
      }
    }
    return alarms;
  }

  private static List<String> diskAlarms(Cluster cluster) {
    List<String> alarms = new ArrayList<>();
    for (Lack lack : Lack.values()) {
      String nodes =
          cluster.unretired().stream()
              .filter(member -> member.lack() == lack && member.up())
              .map(member -> "node " + member.id())
              .collect(Collectors.joining(", "));
      if (!nodes.isEmpty()) {
        alarms.addFirst("no disk space for %s on %s".formatted(describe(lack), nodes));
      }
    }
    return alarms;
  }

  private static String describe(Lack lack) {
    return switch (lack) {
      case KEY_RANGES -> "a copy of a key range";
      case COPIES -> "repairs";
      case ROWS -> "new rows";
      case KEYS -> "new rows or keys";
      case ANYTHING -> "anything";
    };
  }

  static List<String> zoneAlarms(LedgerState state, Redundancy redundancy) {
    List<String> alarms = new ArrayList<>();
    ZoneRule rule = ZoneRule.of(state.cluster());
    int extents = redundancy.inOneZone();
    if (extents > 0) {
      alarms.add(extents + " extents have all their copies in one zone");
    }
    long ranges =
        state.keyMap().ranges().stream()
            .filter(range -> !rule.allowsCopies(range.copies()))
            .count();
    if (ranges > 0) {
      alarms.add(ranges + " key ranges have all their copies in one zone");
    }
    // While a voter is being replaced, there is one too many.
    List<Integer> voters = state.cluster().voters();
    if (voters.size() <= SpareVoters.wantedVoters(state.cluster()) && !rule.allowsVoters(voters)) {
      alarms.add("most voters are in one zone");
    }
    return alarms;
  }

  private static String name(long id, Catalog shown) {
    Table table = shown.table(id);
    return table == null ? "a table" : table.name();
  }

  private void gauge(String name, Supplier<Number> value) {
    Gauge.builder(name, value).register(host.meters());
  }
}

package winnow.cluster.overlay;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message.Lane;
import winnow.base.host.Request;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;

/**
 * Opens the links of a large cluster's {@link Routes} a few at a time, and uses each before it
 * would be closed as idle. So neither a rare look-up nor a sudden load waits for handshakes.
 */
public final class LinkKeeper {
  private static final long TICK_MILLIS = 500;
  private static final int LINKS_A_TICK = 6;

  private static final List<Lane> LANES = List.of(Lane.INGEST, Lane.QUICK, Lane.BULK);

  /** Once links are open, a pass uses one lane. No network should see a neighbour idle for long. */
  private static final long PASS_MILLIS = 15_000;

  private static final long TIMEOUT_MILLIS = 4000;

  /** Two are tried in turn, and a lost zone takes one or two of these. */
  private static final int STAND_INS = 4;

  record Knock(Lane lane) implements Request<Boolean> {}

  private record Link(int node, Lane lane) {}

  private final Host host;
  private final Ledger ledger;
  private final Routes routes;
  private final Deque<Link> due = new ArrayDeque<>();
  private long nextPassMillis;
  private int members;
  private int passes;

  private LinkKeeper(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    this.routes = new Routes(host, ledger);
  }

  static void start(Host host, Ledger ledger, Loop loop) {
    host.network()
        .serve(Knock.class, Runnable::run, (_, _) -> CompletableFuture.completedFuture(true));
    loop.every(TICK_MILLIS, new LinkKeeper(host, ledger)::tick);
  }

  private void tick() {
    long now = host.nowMillis();
    Cluster cluster = ledger.state().cluster();
    int size = cluster.members().size() + cluster.seats().groups().size();
    host.patience().setLargeCluster(routes.seating().size() > Routes.SMALL_MEMBERS);
    if (size != members) {
      // While nodes are joining, the grid's shape does not last.
      members = size;
      passes = 0;
      due.clear();
      nextPassMillis = now + 4 * TICK_MILLIS;
    } else if (due.isEmpty() && now >= nextPassMillis && !routes.isDirect()) {
      nextPassMillis = now + PASS_MILLIS;
      passes++;
      ledgerPeers().forEach(node -> due.add(new Link(node, Lane.CONTROL)));
      for (Lane lane : passes == 1 ? LANES : List.of(LANES.get(passes % LANES.size()))) {
        routes.neighbours().forEach(node -> due.add(new Link(node, lane)));
      }
      if (passes % LANES.size() == 1) {
        // Or a lost zone's rounds would wait for a third of all corners to shake hands.
        routes.standInCorners().forEach(node -> due.add(new Link(node, Lane.INGEST)));
      }
    }
    for (int i = 0; i < LINKS_A_TICK && !due.isEmpty(); i++) {
      Link link = due.remove();
      var _ = knock(host, link.node, link.lane);
    }
  }

  /** Opens a link, or keeps it from being closed as idle. */
  public static CompletableFuture<Boolean> knock(Host host, int node, Lane lane) {
    return host.network().call(node, new Knock(lane), host.patience().millis(TIMEOUT_MILLIS));
  }

  /**
   * Those whom this node reports to or gives entries, and those whom it would at once if it were
   * elected, or a relay were slow or lost with its zone.
   */
  private List<Integer> ledgerPeers() {
    Seating seating = routes.seating();
    int self = ledger.self();
    List<Integer> voters = seating.cluster().voters();
    List<Integer> relays = seating.relayAndHeirOf(seating.rowOf(self));
    Set<Integer> peers = new LinkedHashSet<>(relays);
    if (seating.relayOf(self) != self) {
      peers.addAll(Routes.standInsForRelay(seating, self).stream().limit(STAND_INS).toList());
    }
    if (seating.relayOf(self) == self || relays.contains(self)) {
      peers.addAll(voters);
    }
    if (relays.contains(self)) {
      peers.addAll(seating.row(seating.rowOf(self)));
    }
    if (voters.contains(self)) {
      IntStream.range(0, seating.rows()).forEach(row -> peers.addAll(seating.relayAndHeirOf(row)));
    }
    return peers.stream().filter(node -> node != self && routes.seemsUp(node)).toList();
  }
}

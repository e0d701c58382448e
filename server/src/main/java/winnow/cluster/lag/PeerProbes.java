package winnow.cluster.lag;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Seats;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;

/**
 * Asks a few peers in turn for their delays, and times the round trips. They are of this node's
 * holder group if it has one: those store the same rows, so a heavy feed slows them alike.
 */
final class PeerProbes {
  /**
   * It queues behind rows and keys, as an append would.
   *
   * @param extraMillis by how much the asker's last round trip to this node exceeded its quickest
   */
  record AskVitals(long extraMillis) implements Request<Vitals> {
    @Override
    public Lane lane() {
      return Lane.INGEST;
    }
  }

  /**
   * @param busyPercent how much of its cores' time the node has lately used
   */
  record Vitals(long delayMillis, int busyPercent) {}

  private static final int PEERS = 4;
  private static final long GAP_MILLIS = 200;
  private static final long LARGE_GAP_MILLIS = 400;
  private static final long TIMEOUT_MILLIS = 5_000;

  /**
   * @param distanceMillis the shortest round trip yet to a peer in another zone, and else 0
   */
  private record Reading(long roundTripMillis, long distanceMillis, Vitals vitals, long atMillis) {
    long linkMillis() {
      return roundTripMillis - distanceMillis;
    }
  }

  private record Asked(long extraMillis, long atMillis) {}

  private static final class Peer {
    @Nullable Reading last;
    boolean asked;
  }

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Routes routes;
  private final Map<Integer, Peer> peers = new HashMap<>();
  private final Map<Integer, Asked> askers = new ConcurrentHashMap<>();
  private @Nullable Cluster cluster;
  private List<Integer> chosen = List.of();
  private int turn;
  private long answeredMillis;

  private PeerProbes(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    routes = new Routes(host, ledger);
  }

  /** Use the result on that loop only. */
  static PeerProbes start(Host host, Ledger ledger, Loop loop, Supplier<Vitals> own) {
    PeerProbes probes = new PeerProbes(host, ledger, loop);
    host.network()
        .serve(
            AskVitals.class,
            Runnable::run,
            (from, ask) -> {
              probes.askers.put(from, new Asked(ask.extraMillis, host.nowMillis()));
              return CompletableFuture.completedFuture(own.get());
            });

    loop.after(GAP_MILLIS, probes::askNext);
    return probes;
  }

  /**
   * To the quickest peer, since what all round trips share is this node's doing. Far is not slow.
   */
  long roundTripMillis() {
    // Rows come in over the others' connections, so only their round trips meet that queue.
    long sinceMillis = host.nowMillis() - 2 * PEERS * gapMillis();
    askers.values().removeIf(asked -> asked.atMillis < sinceMillis);
    LongSummaryStatistics extra =
        askers.values().stream().mapToLong(Asked::extraMillis).summaryStatistics();
    return Math.max(quickestMillis(), extra.getCount() < 2 ? 0 : extra.getMin());
  }

  private long quickestMillis() {
    return readings().mapToLong(Reading::linkMillis).min().orElse(0);
  }

  /**
   * The second-quickest peer's delay: the quickest may only be idle, and the others may lag too.
   */
  OptionalLong usualMillis() {
    // Pauses stretch the turns, and an old answer may be from before all nodes became slow.
    long sinceMillis = answeredMillis - PEERS * gapMillis();
    return readings()
        .filter(last -> last.atMillis >= sinceMillis)
        .mapToLong(last -> last.vitals.delayMillis)
        .sorted()
        .limit(2)
        .max();
  }

  int mostBusyPercent() {
    return readings().mapToInt(last -> last.vitals.busyPercent).max().orElse(0);
  }

  /** The second-busiest peer's load, since one other may be full too. */
  OptionalInt usualBusyPercent() {
    int[] loads = readings().mapToInt(last -> last.vitals.busyPercent).sorted().toArray();
    return loads.length < PEERS - 1 ? OptionalInt.empty() : OptionalInt.of(loads[loads.length - 2]);
  }

  private Stream<Reading> readings() {
    return peers.values().stream().flatMap(peer -> Stream.ofNullable(peer.last));
  }

  private long gapMillis() {
    return host.patience().isLargeCluster() ? LARGE_GAP_MILLIS : GAP_MILLIS;
  }

  private void askNext() {
    loop.after(gapMillis(), this::askNext);
    Cluster now = ledger.state().cluster();
    if (now != cluster) {
      cluster = now;
      chosen = choose(now);
      peers.keySet().retainAll(chosen);
    }
    if (!chosen.isEmpty()) {
      turn = (turn + 1) % chosen.size();
      int node = chosen.get(turn);
      ask(node, !zoneOf(now, node).equals(zoneOf(now, ledger.self())));
    }
  }

  private void ask(int node, boolean far) {
    Peer peer = peers.computeIfAbsent(node, _ -> new Peer());
    if (peer.asked || host.network().suspects(node)) {
      return;
    }
    peer.asked = true;
    long extraMillis = peer.last == null ? 0 : peer.last.linkMillis() - quickestMillis();
    long askedMillis = host.nowMillis();
    Callbacks.on(
        loop,
        host.network()
            .call(node, new AskVitals(extraMillis), host.patience().millis(TIMEOUT_MILLIS)),
        vitals -> {
          long tookMillis = host.nowMillis() - askedMillis;
          long leastMillis =
              peer.last == null ? tookMillis : Math.min(tookMillis, peer.last.distanceMillis);
          answeredMillis = host.nowMillis();
          peer.last = new Reading(tookMillis, far ? leastMillis : 0, vitals, host.nowMillis());
          peer.asked = false;
        },
        _ -> {
          peer.last = null;
          peer.asked = false;
        });
  }

  /** Only nodes to which this one has links anyway. */
  private List<Integer> choose(Cluster now) {
    int self = ledger.self();
    int group = now.seats().groupOf(self);
    Seating seating = Seating.of(now);
    Stream<Integer> mates =
        group == Seats.NO_GROUP ? Stream.of() : now.seats().groups().get(group).stream();
    Stream<Integer> neighbours =
        routes.isDirect() ? now.up().stream() : seating.row(seating.rowOf(self)).stream();
    return Stream.concat(mates, neighbours.sorted(Comparator.comparing(node -> node < self)))
        .filter(node -> node != self && now.isUp(node))
        .distinct()
        .limit(PEERS)
        .toList();
  }

  private static String zoneOf(Cluster cluster, int node) {
    Member member = cluster.member(node);
    return member == null ? "" : member.place().zone();
  }
}

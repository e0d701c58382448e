package winnow.ingest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.host.Host;
import winnow.ledger.Cluster;
import winnow.ledger.Ledger;
import winnow.order.Pace;
import winnow.store.Placement;

/** Where this writer puts new extents, given the ledger and its own bad experiences. */
final class HolderChoice {
  private static final long SHUN_MILLIS = 10_000;
  private static final long MAX_SHUN_MILLIS = 80_000;
  private static final int LAGS_REMEMBERED = 32;
  private static final int MAX_PATIENCE_FACTOR = 4;
  private static final long MAX_PATIENCE_MILLIS = 4_000;
  private static final int PACES_OF_PATIENCE = 6;

  private record Shunned(long untilMillis, long forMillis) {}

  private final Host host;
  private final Ledger ledger;

  /** In the order of their last failures, which is the order in which they are fallen back on. */
  private final Map<Integer, Shunned> shunned = new LinkedHashMap<>();

  private final long slowMillis;
  private Placement placement;
  private double usualLagMillis;

  HolderChoice(Host host, Ledger ledger, long slowMillis) {
    this.slowMillis = slowMillis;
    this.host = host;
    this.ledger = ledger;
    this.placement = new Placement(ledger.state().cluster());
  }

  /** Holders for a new extent, or none if fewer than F + 1 nodes can take rows. */
  List<Integer> choose() {
    int least = placement().leastCopies();
    List<Integer> holders = placement.forWriter(ledger.self(), this::trusts);
    for (int holder : shunned.keySet()) {
      holders = placement.fill(holders, holder, least, id -> id == holder && reaches(id));
    }
    return holders.size() >= least ? holders : List.of();
  }

  /** Whether rows on these holders may be acknowledged. */
  boolean suffices(List<Integer> holders) {
    return holders.size() >= placement().leastCopies()
        && holders.stream().allMatch(placement::takesCopies);
  }

  /** Whether a new extent would get more copies than this one has, or in more zones. */
  boolean couldImprove(List<Integer> holders) {
    List<Integer> fresh = choose();
    return fresh.size() == holders.size()
        ? placement.crowding(fresh) < placement.crowding(holders)
        : fresh.size() > holders.size();
  }

  /** Avoids a holder for a while, and for longer if it fails again when it is given a chance. */
  void shun(int holder) {
    long now = host.nowMillis();
    Shunned before = shunned.remove(holder);
    long duration = SHUN_MILLIS;
    if (before != null && now < before.untilMillis + before.forMillis) {
      duration = Math.min(MAX_SHUN_MILLIS, before.forMillis * (now < before.untilMillis ? 1 : 2));
    }
    shunned.put(holder, new Shunned(now + duration, duration));
  }

  /** Notes how long after the first holder the last one stored an append. */
  void noteLag(long millis) {
    usualLagMillis += (millis - usualLagMillis) / LAGS_REMEMBERED;
  }

  /**
   * How long one holder may lag. On a crowded machine, or when one holder after another is slow,
   * moving on would only add to the load. A large cluster's rounds are long anyway.
   */
  long patienceMillis() {
    long patience =
        Math.min(
            MAX_PATIENCE_FACTOR * slowMillis,
            slowMillis + (long) (MAX_PATIENCE_FACTOR * usualLagMillis));
    Cluster cluster = ledger.state().cluster();
    if (cluster.members().size() > Pace.LARGEST_SMALL_CLUSTER) {
      patience += PACES_OF_PATIENCE * Pace.millis(cluster);
    }
    // One failure is one node's, and must not slow the answer to a second.
    long doublings = Math.clamp(shunned.keySet().stream().filter(this::shuns).count() - 1, 0, 8);
    return Math.max(patience, Math.min(MAX_PATIENCE_MILLIS, patience << doublings));
  }

  boolean shuns(int holder) {
    Shunned entry = shunned.get(holder);
    return entry != null && host.nowMillis() < entry.untilMillis;
  }

  /** How many of these holders are shunned or out of reach. */
  long doubts(List<Integer> holders) {
    return holders.stream().filter(holder -> !trusts(holder)).count();
  }

  private boolean trusts(int holder) {
    return reaches(holder) && !shuns(holder);
  }

  private boolean reaches(int holder) {
    return holder == ledger.self() || !host.network().suspects(holder);
  }

  private Placement placement() {
    placement = placement.of(ledger.state().cluster());
    // Shunning is for faults that the ledger misses. It says itself when the others are over.
    shunned.keySet().removeIf(holder -> !placement.takesCopies(holder));
    return placement;
  }
}

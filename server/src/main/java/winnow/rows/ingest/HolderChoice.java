package winnow.rows.ingest;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;
import winnow.rows.store.HolderPlacement;
import winnow.rows.store.Loads;
import winnow.rows.store.WriteCapacity;
import winnow.verdict.round.credit.Pace;

/** Where this writer puts new extents, given the ledger and its own bad experiences. */
final class HolderChoice {
  private static final long SHUN_MILLIS = 10_000;
  private static final long MAX_SHUN_MILLIS = 80_000;
  private static final int LAGS_REMEMBERED = 32;
  private static final int MAX_PATIENCE_FACTOR = 4;
  private static final long MAX_PATIENCE_MILLIS = 4_000;
  private static final int PACES_OF_PATIENCE = 6;

  private static final long CALM_MILLIS = 50;
  private static final int SPARE_EXTENTS = 2;
  private static final int WRITERS_MOVING_AT_ONCE = 8;

  private record Shunned(long untilMillis, long forMillis) {}

  private record KeyRoom(Cluster cluster, KeyMap map, boolean enough) {}

  private final Host host;
  private final Ledger ledger;

  /** In the order of their last failures, which is the order in which they are fallen back on. */
  private final Map<Integer, Shunned> shunned = new LinkedHashMap<>();

  private final long slowMillis;
  private final RandomGenerator random;
  private final SilentHolders silent;
  private HolderPlacement placement;
  private @Nullable KeyRoom keyRoom;
  private double usualLagMillis;

  HolderChoice(Host host, Ledger ledger, long slowMillis) {
    this.slowMillis = slowMillis;
    this.host = host;
    this.ledger = ledger;
    this.random = host.random();
    this.silent = new SilentHolders(host);
    this.placement = new HolderPlacement(ledger.state().cluster());
  }

  /**
   * Holders for a new extent, or none if too few nodes or zones can take rows. They are the
   * writer's own group until that has far more than its share, and then any group that has less. So
   * a heavy feed's disk, freezing and scans are spread, and no new holder set arises.
   */
  List<Integer> choose(int extentRows) {
    List<Integer> near = near();
    List<List<Integer>> groups = placement.groups();
    if (near.isEmpty() || groups.isEmpty()) {
      return near;
    }
    Loads loads = Loads.ofAllExtents(ledger.state());
    if (loads.mostHeld(near) <= loads.meanRows() * 3 / 2 + (long) SPARE_EXTENTS * extentRows) {
      return near;
    }
    return anyLight(groups, loads, near);
  }

  /**
   * The same for an extent that follows one which is filling fast. A writer that alone brings more
   * than a group's share of the new rows goes from one quiet group to another. Its own node then
   * only reads the feed, and no group freezes one of its extents while it takes the next.
   */
  List<Integer> chooseForFastFeed(int extentRows) {
    List<Integer> usual = choose(extentRows);
    List<List<Integer>> groups = placement.groups();
    if (usual.isEmpty() || groups.isEmpty()) {
      return usual;
    }
    LedgerState state = ledger.state();
    Inflow inflow = new Inflow(state, extentRows);
    double fairShare = 1.0 / groups.size();
    if (inflow.from(ledger.self()) <= fairShare) {
      return usual;
    }
    List<List<Integer>> quiet =
        groups.stream()
            .filter(group -> !group.contains(ledger.self()) && inflow.mostTo(group) <= fairShare)
            .toList();
    return anyLight(quiet, Loads.ofAllExtents(state), usual);
  }

  /** One of these groups that is fit, and holds no more than the mean. */
  private List<Integer> anyLight(List<List<Integer>> groups, Loads loads, List<Integer> otherwise) {
    List<List<Integer>> light =
        groups.stream()
            .filter(group -> loads.mostHeld(group) <= loads.meanRows())
            .filter(this::isFit)
            .toList();
    if (light.isEmpty()) {
      return otherwise;
    }
    List<List<Integer>> whole =
        light.stream().filter(group -> group.stream().allMatch(placement::takesCopies)).toList();
    List<List<Integer>> best = whole.isEmpty() ? light : whole;
    int anchor = best.get(random.nextInt(best.size())).getFirst();
    List<Integer> far = placement.fill(List.of(), anchor, placement.copies(), this::trusts);
    return placement.isSafeOn(far) ? far : otherwise;
  }

  /** While a zone is away no group is whole, and others stand in for the members that are down. */
  private boolean isFit(List<Integer> group) {
    List<Integer> up = group.stream().filter(ledger.state().cluster()::isUp).toList();
    return 2 * up.size() > group.size()
        && up.stream().allMatch(id -> placement.takesCopies(id) && trusts(id));
  }

  /** The same for a marker, which goes to full disks if it must, since it may free them. */
  List<Integer> chooseForMarker(int extentRows) {
    List<Integer> usual = choose(extentRows);
    return usual.isEmpty() ? near(placement().withFullDisks()) : usual;
  }

  private List<Integer> near() {
    HolderPlacement among = placement();
    return keysHaveRoom() ? near(among) : List.of();
  }

  private List<Integer> near(HolderPlacement among) {
    List<Integer> holders = among.forWriter(ledger.self(), this::trusts);
    // A node that lags is better than one that has failed.
    holders = fallBack(among, holders, ledger.self(), id -> reaches(id) && !shuns(id));
    for (int holder : shunned.keySet()) {
      holders = fallBack(among, holders, holder, id -> id == holder && reaches(id));
    }
    return among.isSafeOn(holders) ? holders : List.of();
  }

  /** Takes as few of the usable nodes as make the holders safe. */
  private List<Integer> fallBack(
      HolderPlacement among, List<Integer> holders, int anchor, IntPredicate usable) {
    List<Integer> enough = among.fill(holders, anchor, among.leastCopies(), usable);
    return among.withSecondZone(enough, ledger.self(), usable);
  }

  @SuppressWarnings("ReferenceEquality") // The ledger never changes either in place.
  private boolean keysHaveRoom() {
    LedgerState state = ledger.state();
    Cluster cluster = state.cluster();
    if (keyRoom == null || keyRoom.cluster != cluster || keyRoom.map != state.keyMap()) {
      keyRoom = new KeyRoom(cluster, state.keyMap(), WriteCapacity.keysHaveRoom(state));
    }
    return keyRoom.enough;
  }

  /** Whether these holders are enough, and include no lagging one that could be done without. */
  boolean suffices(List<Integer> holders, boolean marker) {
    return (marker ? areEnough(placement().withFullDisks(), holders) : areEnough(holders))
        && !lagsNeedlessly(holders);
  }

  /** Whether rows on these holders may be acknowledged. */
  boolean areEnough(List<Integer> holders) {
    return areEnough(placement(), holders) && keysHaveRoom();
  }

  private static boolean areEnough(HolderPlacement among, List<Integer> holders) {
    return among.isSafeOn(holders) && holders.stream().allMatch(among::takesCopies);
  }

  /** Whether a new extent would have fewer holders that lag. */
  boolean lagsNeedlessly(List<Integer> holders) {
    long laggards = laggards(holders);
    List<Integer> fresh = laggards == 0 ? List.of() : near();
    return !fresh.isEmpty() && laggards(fresh) < laggards;
  }

  private long laggards(List<Integer> holders) {
    return holders.stream().filter(ledger.state().cluster()::lags).count();
  }

  /**
   * Whether to move to a new extent now, for more copies or more zones. When a zone returns, every
   * writer could have more zones, and all their extents would be frozen at once. So a few go first.
   */
  boolean couldImprove(List<Integer> holders) {
    List<Integer> fresh = near();
    return fresh.size() == holders.size()
        ? placement.crowding(fresh) < placement.crowding(holders)
            && random.nextInt(activeMembers()) < WRITERS_MOVING_AT_ONCE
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
    if (activeMembers() > Routes.SMALL_MEMBERS) {
      patience += PACES_OF_PATIENCE * Pace.millis(ledger.state().cluster());
    }
    // One failure is one node's, and must not slow the answer to a second.
    long doublings = Math.clamp(shunned.keySet().stream().filter(this::shuns).count() - 1, 0, 8);
    return Math.max(patience, Math.min(MAX_PATIENCE_MILLIS, patience << doublings));
  }

  /** Whether this node and its holders have lately been prompt, so that silence means a fault. */
  boolean isCalm() {
    return usualLagMillis < CALM_MILLIS
        && host.patience().latenessMillis() < CALM_MILLIS
        && shunned.keySet().stream().noneMatch(this::shuns);
  }

  SilentHolders silent() {
    return silent;
  }

  int activeMembers() {
    return placement().size();
  }

  boolean shuns(int holder) {
    Shunned entry = shunned.get(holder);
    return entry != null && host.nowMillis() < entry.untilMillis;
  }

  /** How many of these holders are shunned, lagging or out of reach. */
  long doubts(List<Integer> holders) {
    return holders.stream().filter(holder -> !trusts(holder)).count();
  }

  private boolean trusts(int holder) {
    return reaches(holder)
        && !shuns(holder)
        && !ledger.state().cluster().lags(holder)
        && !mayFailToo(holder);
  }

  /** One holder's stand-in is as a rule of the same zone, and would cost a second failover. */
  private boolean mayFailToo(int holder) {
    Network network = host.network();
    return network.mayBeCutOff(holder)
        && shunned.keySet().stream().anyMatch(other -> shuns(other) && network.mayBeCutOff(other));
  }

  private boolean reaches(int holder) {
    return holder == ledger.self() || !host.network().suspects(holder);
  }

  private HolderPlacement placement() {
    placement = placement.of(ledger.state().cluster());
    // Shunning is for faults that the ledger misses. It says itself when the others are over.
    shunned.keySet().removeIf(holder -> !placement.withFullDisks().takesCopies(holder));
    return placement;
  }
}

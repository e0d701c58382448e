package winnow.rows.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Member.Lack;
import winnow.cluster.overlay.Seating;
import winnow.cluster.overlay.ZoneRule;
import winnow.rows.store.HolderPlacement;

/**
 * Says what the next change to a set of holders is. Every node works it out alike, and acts if it
 * is named. A copy is always added before another is dropped.
 */
public final class RepairPlanner {
  /** A set's extents fall into this many lanes, which may be copied to different nodes. */
  static final int LANES = 8;

  /** A lost node's copies are made by one more node for each so many rows that it had. */
  private static final long ROWS_PER_HELPER = 16 << 20;

  enum Kind {
    /** Adds a copy that is lacking. */
    RESTORE,
    /** Adds a copy in a better place, in no hurry. */
    SHIFT,
    DROP
  }

  /**
   * @param actor the new holder, or if copies are only dropped, one that stays
   * @param holders after the change
   * @param vouchers those that must vouch for their copies before others are dropped
   */
  record Step(int actor, Kind kind, List<Integer> holders, List<Integer> vouchers) {}

  /**
   * The members that have been down for too long.
   *
   * @param counted as {@link Absences} counts time
   * @param actually by the clock, which applies to rows that have few copies left
   */
  record Overdue(Set<Integer> counted, Set<Integer> actually) {
    static final Overdue NOBODY = new Overdue(Set.of(), Set.of());
  }

  private record Case(List<Integer> holders, int lane) {}

  private final Cluster cluster;
  private final HolderPlacement placement;
  private final ZoneRule zoneRule;
  private final Overdue overdue;
  private final Balance balance;
  private final List<List<Integer>> groups;
  private final Map<Case, Optional<Step>> steps = new HashMap<>();

  RepairPlanner(Cluster cluster, HolderPlacement placement, Overdue overdue, Balance balance) {
    this.cluster = cluster;
    this.placement = placement;
    this.zoneRule = ZoneRule.of(cluster);
    this.overdue = overdue;
    this.balance = balance;
    this.groups = cluster.seats().groups();
  }

  /** One that waits for every member that is down, and moves nothing for balance. */
  public static RepairPlanner atRest(LedgerState state) {
    Cluster cluster = state.cluster();
    return new RepairPlanner(
        cluster, new HolderPlacement(cluster), Overdue.NOBODY, new Balance(state, Long.MAX_VALUE));
  }

  /** The holders after the next step, if there is one. */
  public Optional<List<Integer>> nextHolders(Holding holding) {
    return next(holding).map(Step::holders);
  }

  Optional<Step> next(Holding holding) {
    int lane = Math.floorMod(Long.hashCode(holding.extent() * 0x9E3779B97F4A7C15L), LANES);
    // A log will soon be frozen, and that chooses holders anew.
    return next(holding.holders(), lane)
        .filter(step -> holding.isFrozen() || step.kind != Kind.SHIFT);
  }

  /** The step of the first lane. If that has none, neither has any other. */
  Optional<Step> next(List<Integer> holders) {
    return next(holders, 0);
  }

  /** Whether this node has to act on any lane of a set. */
  boolean involves(List<Integer> holders, int node) {
    return next(holders).isPresent()
        && IntStream.range(0, LANES)
            .anyMatch(lane -> next(holders, lane).filter(step -> step.actor == node).isPresent());
  }

  /**
   * Whether an open extent has to be closed, so that it can be repaired, or leave a spared node.
   */
  boolean mustClose(List<Integer> holders) {
    return !placement.isSafeOn(holders)
        || staying(holders).size() < holders.size()
        || (!groups.isEmpty() && holders.stream().anyMatch(Seating.of(cluster)::isSpared));
  }

  private Optional<Step> next(List<Integer> holders, int lane) {
    return steps.computeIfAbsent(
        new Case(holders, groups.isEmpty() ? 0 : lane),
        _ -> {
          if (holders.stream().noneMatch(cluster::isUp)) {
            return Optional.empty();
          }
          return addSecondZone(holders)
              .or(() -> groups.isEmpty() ? planOnRing(holders) : planInGroups(holders, lane));
        });
  }

  /** For copies that are enough in number, but all in one zone. */
  private Optional<Step> addSecondZone(List<Integer> holders) {
    List<Integer> staying = staying(holders);
    if (staying.size() < placement.copies() || zoneRule.allowsCopies(staying)) {
      return Optional.empty();
    }
    return near(holders.getFirst(), holders, staying)
        .filter(node -> placement.inZoneOf(node, staying) == 0)
        .map(node -> add(holders, node, Kind.RESTORE));
  }

  private Optional<Step> planOnRing(List<Integer> holders) {
    List<Integer> staying = staying(holders);
    if (staying.size() >= placement.copies() && holders.size() > placement.copies()) {
      return drop(holders, staying, List.of());
    }
    return near(holders.getFirst(), holders, staying)
        .filter(node -> staying.size() < placement.copies() || spreadsWider(node, staying))
        .map(node -> add(holders, node, Kind.RESTORE));
  }

  /**
   * Lacking copies are made up quickly, by many nodes. Then the extents gather slowly on one group
   * again. A member that is down stays a holder while it has its seat, so that it has little to
   * fetch when it returns.
   */
  private Optional<Step> planInGroups(List<Integer> holders, int lane) {
    List<Integer> staying = staying(holders);
    int home = balance.homeOf(holders, lane);
    Optional<Integer> absent =
        groups.get(home).stream().filter(node -> canJoin(node, holders)).findFirst();
    if (staying.size() < placement.copies()) {
      int helpers = Math.clamp(balance.mostHeld(holders) / ROWS_PER_HELPER, 1, LANES);
      int turn = lane % helpers;
      List<Integer> helping = groups.get((home + 1 + turn) % groups.size());
      return absent
          .filter(_ -> turn == 0)
          .or(() -> near(helping.isEmpty() ? 0 : helping.getFirst(), holders, staying))
          .map(node -> add(holders, node, Kind.RESTORE));
    }
    return absent
        .map(node -> add(holders, node, Kind.SHIFT))
        .or(() -> drop(holders, staying, groups.get(home)));
  }

  private Optional<Integer> near(int anchor, List<Integer> holders, List<Integer> staying) {
    return placement.fill(staying, anchor, staying.size() + 1, id -> canJoin(id, holders)).stream()
        .filter(node -> !staying.contains(node))
        .findFirst();
  }

  private boolean canJoin(int node, List<Integer> holders) {
    return !holders.contains(node)
        && placement.takesCopies(node)
        && cluster.hasRoomFor(node, Lack.COPIES);
  }

  private Step add(List<Integer> holders, int newcomer, Kind kind) {
    List<Integer> left = holders.stream().filter(id -> !isIn(Member.Phase.RETIRED, id)).toList();
    return new Step(newcomer, kind, Balance.with(left, newcomer), List.of());
  }

  /** Keeps enough of the staying holders, in enough zones, and all that sit in the home group. */
  private Optional<Step> drop(List<Integer> holders, List<Integer> staying, List<Integer> home) {
    List<Integer> kept = new ArrayList<>(staying);
    while (kept.size() > placement.copies()) {
      Comparator<Integer> usefulness =
          Comparator.comparing((Integer holder) -> home.contains(holder))
              .thenComparing(cluster::isUp)
              .thenComparingInt(holder -> -placement.inZoneOf(holder, kept))
              .thenComparingLong(holder -> -balance.rowsHeld(holder));
      kept.remove(/* element */ kept.stream().min(usefulness).orElseThrow());
    }
    if (!zoneRule.allowsCopies(kept)) {
      Optional<Integer> elsewhere =
          staying.stream()
              .filter(id -> cluster.isUp(id) && placement.inZoneOf(id, kept) == 0)
              .findFirst();
      if (elsewhere.isEmpty()) {
        return Optional.empty();
      }
      kept.add(elsewhere.get());
    }
    List<Integer> needed =
        holders.stream()
            .filter(id -> kept.contains(id) || (home.contains(id) && isIn(Member.Phase.ACTIVE, id)))
            .toList();
    List<Integer> after = home.isEmpty() ? needed : withOtherZones(needed, staying);
    return !kept.isEmpty() && after.size() < holders.size() && kept.stream().allMatch(cluster::isUp)
        ? Optional.of(new Step(kept.getFirst(), Kind.DROP, after, List.copyOf(kept)))
        : Optional.empty();
  }

  /** A zone with too few members for a seat in every group keeps one copy beside the group's. */
  private List<Integer> withOtherZones(List<Integer> needed, List<Integer> staying) {
    Seating seating = Seating.of(cluster);
    List<Integer> after = needed;
    for (int holder : staying) {
      if (placement.inZoneOf(holder, after) == 0
          && placement.zoneCount(after) < placement.copies()
          && !seating.isSpared(holder)) {
        after = Balance.with(after, holder);
      }
    }
    return after;
  }

  private boolean spreadsWider(int newcomer, List<Integer> holders) {
    int there = placement.inZoneOf(newcomer, holders);
    return holders.stream().allMatch(cluster::isUp)
        && holders.stream().anyMatch(holder -> placement.inZoneOf(holder, holders) > there + 1);
  }

  /** An outage is waited out only while at least half of the copies are up. */
  private List<Integer> staying(List<Integer> holders) {
    boolean endangered = 2 * holders.stream().filter(cluster::isUp).count() < placement.copies();
    Set<Integer> lost = endangered ? overdue.actually : overdue.counted;
    return holders.stream()
        .filter(id -> isIn(Member.Phase.ACTIVE, id) && (cluster.isUp(id) || !lost.contains(id)))
        .filter(id -> !Objects.requireNonNull(cluster.member(id)).diskBroken())
        .toList();
  }

  private boolean isIn(Member.Phase phase, int id) {
    Member member = cluster.member(id);
    return member != null && member.phase() == phase;
  }
}

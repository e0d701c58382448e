package winnow.rows.repair;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.rows.store.HolderPlacement;

/**
 * Says what the next change to a set of holders is. Every node works it out alike, and acts if it
 * is named. A copy is always added before another is dropped.
 */
final class RepairPlanner {
  /**
   * @param actor the new holder, or if copies are only dropped, one that stays
   * @param holders after the change
   */
  record Step(int actor, boolean adds, List<Integer> holders) {}

  private final Cluster cluster;
  private final HolderPlacement placement;
  private final IntPredicate longDown;
  private final IntToLongFunction rowsHeld;
  private final Map<List<Integer>, Optional<Step>> steps = new HashMap<>();

  RepairPlanner(Cluster cluster, IntPredicate longDown, IntToLongFunction rowsHeld) {
    this.cluster = cluster;
    this.placement = new HolderPlacement(cluster);
    this.longDown = longDown;
    this.rowsHeld = rowsHeld;
  }

  Optional<Step> next(List<Integer> holders) {
    return steps.computeIfAbsent(holders, this::plan);
  }

  /** Whether an open extent has to be closed, so that it can be repaired. */
  boolean isUnsafe(List<Integer> holders) {
    return holders.size() < placement.leastCopies() || !holders.stream().allMatch(this::stays);
  }

  private Optional<Step> plan(List<Integer> holders) {
    List<Integer> staying = holders.stream().filter(this::stays).toList();
    if (staying.size() >= placement.copies() && holders.size() > placement.copies()) {
      return drop(staying);
    }
    if (holders.stream().noneMatch(cluster::isUp)) {
      return Optional.empty();
    }
    List<Integer> more =
        new ArrayList<>(placement.fill(staying, holders.getFirst(), staying.size() + 1, _ -> true));
    more.removeAll(staying);
    if (more.isEmpty()
        || holders.contains(more.getFirst())
        || (staying.size() >= placement.copies() && !spreadsWider(more.getFirst(), staying))) {
      return Optional.empty();
    }
    int newcomer = more.getFirst();
    holders.stream().filter(holder -> !isIn(Member.Phase.RETIRED, holder)).forEach(more::add);
    return Optional.of(new Step(newcomer, true, more.stream().sorted().toList()));
  }

  private Optional<Step> drop(List<Integer> staying) {
    List<Integer> kept = new ArrayList<>(staying);
    while (kept.size() > placement.copies()) {
      Comparator<Integer> usefulness =
          Comparator.comparing((Integer holder) -> cluster.isUp(holder))
              .thenComparingInt(holder -> -placement.inZoneOf(holder, kept))
              .thenComparingLong(holder -> -rowsHeld.applyAsLong(holder));
      kept.remove(/* element */ kept.stream().min(usefulness).orElseThrow());
    }
    return !kept.isEmpty() && kept.stream().allMatch(cluster::isUp)
        ? Optional.of(new Step(kept.getFirst(), false, List.copyOf(kept)))
        : Optional.empty();
  }

  private boolean spreadsWider(int newcomer, List<Integer> holders) {
    int there = placement.inZoneOf(newcomer, holders);
    return holders.stream().allMatch(cluster::isUp)
        && holders.stream().anyMatch(holder -> placement.inZoneOf(holder, holders) > there + 1);
  }

  private boolean stays(int holder) {
    return isIn(Member.Phase.ACTIVE, holder) && (cluster.isUp(holder) || !longDown.test(holder));
  }

  private boolean isIn(Member.Phase phase, int id) {
    Member member = cluster.member(id);
    return member != null && member.phase() == phase;
  }
}

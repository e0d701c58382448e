package winnow.rows.repair;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.overlay.ZoneRule;

/**
 * How well the raw rows are copied, counted in extents of either form, as far as the ledger knows.
 *
 * @param underReplicated with fewer holders up than the cluster keeps copies
 * @param missingCopies how many copies those lack in all
 * @param unavailable with no holder up
 * @param lost with every holder retired
 * @param inOneZone whose holders break the {@link ZoneRule}
 * @param upInOneZone whose holders would break it without those that are down
 * @param repairing being copied to a new holder or taken off an old one, without waiting for any
 *     holder that is down
 * @param tolerance how many more nodes could be destroyed without losing a row, if those that are
 *     down never return; F at most
 */
public record Redundancy(
    int extents,
    int underReplicated,
    long missingCopies,
    int unavailable,
    int lost,
    int inOneZone,
    int upInOneZone,
    int repairing,
    int tolerance) {
  public static Redundancy of(LedgerState state) {
    return of(state, state.cluster()::isUp);
  }

  /** The same if only these members are taken to be up. */
  public static Redundancy of(LedgerState state, IntPredicate isUp) {
    Cluster cluster = state.cluster();
    Map<List<Integer>, Integer> extentsBySet = new HashMap<>();
    state
        .extents()
        .holderSets()
        .forEach(set -> extentsBySet.put(set.holders(), set.sums().segments()));
    for (Extent log : state.extents().unfrozen().values()) {
      if (log.storedRows() > 0) {
        extentsBySet.merge(log.holders(), 1, Integer::sum);
      }
    }
    RepairPlanner planner = RepairPlanner.atRest(state);
    ZoneRule zoneRule = ZoneRule.of(cluster);
    int copies = cluster.copies();
    int extents = 0;
    int underReplicated = 0;
    long missingCopies = 0;
    int unavailable = 0;
    int lost = 0;
    int inOneZone = 0;
    int upInOneZone = 0;
    int repairing = 0;
    for (HolderSet set : state.extents().holderSets()) {
      repairing += planner.next(set.holders()).isPresent() ? set.sums().segments() : 0;
    }
    for (Extent log : state.extents().unfrozen().values()) {
      boolean due =
          log.closed()
              ? planner.next(Holding.of(log)).isPresent()
              : planner.mustClose(log.holders());
      repairing += due && log.storedRows() > 0 ? 1 : 0;
    }
    int tolerance = cluster.tolerance();
    for (var set : extentsBySet.entrySet()) {
      List<Integer> holders = set.getKey();
      int count = set.getValue();
      List<Integer> upHolders = holders.stream().filter(isUp::test).toList();
      long up = upHolders.size();
      int existing = (int) holders.stream().filter(id -> exists(cluster.member(id))).count();
      extents += count;
      underReplicated += up < copies ? count : 0;
      missingCopies += Math.max(0, copies - up) * count;
      unavailable += up == 0 ? count : 0;
      lost += existing == 0 ? count : 0;
      inOneZone += existing == 0 || zoneRule.allowsCopies(holders) ? 0 : count;
      upInOneZone += zoneRule.allowsCopies(upHolders) ? 0 : count;
      tolerance = Math.clamp(up - 1, 0, tolerance);
    }
    return new Redundancy(
        extents,
        underReplicated,
        missingCopies,
        unavailable,
        lost,
        inOneZone,
        upInOneZone,
        repairing,
        tolerance);
  }

  private static boolean exists(@Nullable Member member) {
    return member != null && member.phase() != Member.Phase.RETIRED;
  }
}

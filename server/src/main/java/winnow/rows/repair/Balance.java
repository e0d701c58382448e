package winnow.rows.repair;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.HolderSet;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Seats;
import winnow.rows.store.HolderPlacement;
import winnow.rows.store.Loads;

/**
 * Which segments a node that holds too few rows should take. It only adds a copy. The {@link
 * RepairPlanner} then finds one too many, and drops that of the fullest holder.
 *
 * <p>All segments of one holder set go to the same node, so that sets stay few and no two nodes
 * fetch the same segment. In a large cluster a group's first member takes them, and the rest of its
 * group follow.
 */
final class Balance {
  /** A node may fall short of the mean by one part in this many. */
  private static final int SLACK = 10;

  /** Drops follow a survey late, so one survey moves at most one part in this many of the mean. */
  private static final int STRIDE = 20;

  private final LedgerState state;
  private final Loads loads;
  private final HolderPlacement placement;
  private final long meanRows;
  private final long enoughRows;
  private final Seats seats;
  private final List<Integer> light;

  /** A node that lacks fewer than {@code leastRows} of the mean is left alone. */
  Balance(LedgerState state, long leastRows) {
    this.state = state;
    loads = Loads.ofSegments(state);
    meanRows = loads.meanRows();
    enoughRows = meanRows - Math.max(leastRows, meanRows / SLACK);
    Cluster cluster = state.cluster();
    placement = new HolderPlacement(cluster);
    seats = cluster.seats();
    int size = seats.groups().isEmpty() ? 1 : cluster.copies();
    List<List<Integer>> takers =
        seats.groups().isEmpty()
            ? cluster.active().stream().map(member -> List.of(member.id())).toList()
            : seats.groups();
    light =
        takers.stream()
            .filter(nodes -> nodes.size() == size && mostHeld(nodes) < enoughRows)
            .filter(nodes -> nodes.stream().map(cluster::member).allMatch(Balance::takesCopies))
            .map(List::getFirst)
            .toList();
  }

  long mostHeld(List<Integer> nodes) {
    return loads.mostHeld(nodes);
  }

  /**
   * The group that extents with these holders belong on: the one that has most of them, unless a
   * group with too few rows has begun to take them over.
   */
  int homeOf(List<Integer> holders, int lane) {
    SortedMap<Integer, Integer> counts = seats.countByGroup(holders);
    if (counts.isEmpty()) {
      return Math.floorMod(holders.hashCode() * RepairPlanner.LANES + lane, seats.groups().size());
    }
    Comparator<Integer> byRows = Comparator.comparingLong(this::leastInGroup);
    int most =
        Collections.min(
            counts.keySet(),
            Comparator.comparingInt((Integer group) -> -counts.getOrDefault(group, 0))
                .thenComparing(byRows));
    // A copy in a zone that the group lacks is kept beside it for good, and begins nothing.
    List<Integer> inItsZones =
        holders.stream()
            .filter(holder -> placement.inZoneOf(holder, seats.groups().get(most)) > 0)
            .toList();
    int lightest = Collections.min(seats.countByGroup(inItsZones).keySet(), byRows);
    boolean takenOver =
        counts.getOrDefault(most, 0) == state.cluster().copies()
            && seats.groups().get(lightest).size() == state.cluster().copies()
            && leastInGroup(lightest) < enoughRows + meanRows / STRIDE;
    return takenOver ? lightest : most;
  }

  long rowsHeld(int node) {
    return loads.rowsHeld(node);
  }

  /** The next few segments for this node, each of which narrows the gap to its fullest holder. */
  List<Holding> wantedBy(int self, RepairPlanner planner) {
    List<Holding> wanted = new ArrayList<>();
    if (!light.contains(self)) {
      return wanted;
    }
    Map<List<Integer>, Integer> giverBySet = new HashMap<>();
    for (HolderSet set : state.extents().holderSets()) {
      if (set.holders().contains(self)
          && !seats.groups().isEmpty()
          && planner.next(set.holders()).isPresent()) {
        return wanted;
      }
      giverTo(self, set.holders(), planner)
          .ifPresent(giver -> giverBySet.put(set.holders(), giver));
    }
    if (giverBySet.isEmpty()) {
      return wanted;
    }
    long[] taken = {0};
    Holding.forEach(
        state,
        holding -> {
          Integer giver = holding.isFrozen() ? giverBySet.get(holding.holders()) : null;
          long after = taken[0] + holding.rows();
          if (giver != null
              && taken[0] <= meanRows / STRIDE
              && rowsHeld(giver) - after >= rowsHeld(self) + after) {
            wanted.add(holding);
            taken[0] = after;
          }
        });
    return wanted;
  }

  static List<Integer> with(List<Integer> holders, int newcomer) {
    return Stream.concat(holders.stream(), Stream.of(newcomer)).sorted().toList();
  }

  private long leastInGroup(int group) {
    return loads.leastHeld(seats.groups().get(group));
  }

  private static boolean takesCopies(@Nullable Member member) {
    return member != null && member.takesCopies();
  }

  /** None unless this node is the one that takes from this set. */
  private Optional<Integer> giverTo(int self, List<Integer> set, RepairPlanner planner) {
    Cluster cluster = state.cluster();
    if (set.size() < cluster.copies()
        || (set.size() > cluster.copies() && seats.groups().isEmpty())
        || !set.stream().allMatch(cluster::isUp)
        || planner.next(set).isPresent()) {
      return Optional.empty();
    }
    return light.stream()
        .sorted(Comparator.comparingInt(node -> (set.hashCode() ^ node) * 0x9E3779B9))
        .filter(node -> !set.contains(node) && displacedBy(node, set, planner).isPresent())
        .findFirst()
        .filter(node -> node == self)
        .flatMap(_ -> displacedBy(self, set, planner));
  }

  /** The holder that the newcomer would replace, if it has more than its share. */
  private Optional<Integer> displacedBy(int newcomer, List<Integer> set, RepairPlanner planner) {
    if (!seats.groups().isEmpty()) {
      List<Integer> home = seats.groups().get(homeOf(set, 0));
      // From another zone, the newcomer's copy would only vie with the extra one.
      boolean gives =
          home.size() == state.cluster().copies()
              && set.containsAll(home)
              && (set.size() == home.size() || placement.inZoneOf(newcomer, home) > 0)
              && loads.leastHeld(home) > meanRows;
      return set.stream().filter(holder -> gives && home.contains(holder)).findFirst();
    }
    return planner
        .next(with(set, newcomer))
        .flatMap(step -> set.stream().filter(id -> !step.holders().contains(id)).findFirst())
        .filter(holder -> rowsHeld(holder) > meanRows);
  }
}

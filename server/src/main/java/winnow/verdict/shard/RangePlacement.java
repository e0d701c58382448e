package winnow.verdict.shard;

import static java.util.Objects.requireNonNull;
import static winnow.verdict.shard.RangeHomes.width;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.KeyMap;
import winnow.cluster.ledger.KeyMap.Learner;
import winnow.cluster.ledger.KeyMap.Range;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Member.Lack;
import winnow.cluster.ledger.Round;
import winnow.cluster.ledger.ShardCommand.Remap;
import winnow.cluster.overlay.Seating;
import winnow.cluster.overlay.ZoneRule;
import winnow.rows.store.SeatPlan;
import winnow.verdict.index.HashRange;

/**
 * Works out the next key map, as a pure function.
 *
 * <p>While no table has rows it goes straight to the best map. After that a node becomes a copy
 * only by first being a learner and catching up. Lost copies are made up first, then copies move to
 * even out zones and load, and then as few ranges are halved as the cluster's size asks for. In a
 * large cluster {@link RangeHomes} decides where copies belong. A range whose group breaks the
 * {@link ZoneRule} has one more copy, in another zone.
 */
public final class RangePlacement {
  /** So that a cluster of one or two nodes still judges on several cores. */
  private static final int MIN_RANGES = 4;

  /** One thread judges a range, and a lone node has no others to share a round with. */
  private static final int RANGES_OF_LARGE_LONE_NODE = 8;

  /** Keeps a shard's key log, and the disk that one merge needs, well within their limits. */
  private static final long MAX_ROWS_PER_RANGE = 250_000_000;

  private static final int LEAST_COPIES = 3;
  private static final int MAX_LEARNERS_PER_NODE = 4;

  private final LedgerState state;
  private final Cluster cluster;
  private final int wantedCopies;
  private final Set<Learner> ready;
  private final Set<Integer> unfit;
  private final Seating seating;
  private final ZoneRule zoneRule;
  private final RangeHomes homes;
  private final Map<Integer, Member> members = new HashMap<>();
  private final Set<String> zones = new HashSet<>();
  private final List<Range> ranges = new ArrayList<>();
  private final List<Learner> learners = new ArrayList<>();

  /** How much of the hash space each node has, counting what it is learning. */
  private final Map<Integer, Long> loads = new HashMap<>();

  /** The fit nodes, least loaded first. */
  private final Set<Integer> byLoad =
      new TreeSet<>(Comparator.<Integer>comparingLong(this::load).thenComparing(node -> node));

  private final Map<Integer, Integer> learning = new HashMap<>();

  private RangePlacement(LedgerState state, int copies, Set<Learner> ready, Set<Integer> unfit) {
    this.state = state;
    this.cluster = state.cluster();
    this.wantedCopies = copies;
    this.ready = ready;
    this.unfit = unfit;
    this.seating = Seating.of(cluster);
    this.zoneRule = ZoneRule.of(cluster);
    this.homes = new RangeHomes(cluster.seats());
    cluster.active().stream().map(Member::id).filter(this::isFit).forEach(byLoad::add);
    byLoad.forEach(node -> zones.add(member(node).place().zone()));
  }

  /** How many copies a range should have. Fewer than three could not outvote a wrong one. */
  public static int copies(Cluster cluster, Settings settings) {
    int most = settings.getInt(Setting.JUDGE_COPIES);
    return most <= 0 ? cluster.copies() : Math.min(cluster.copies(), Math.max(LEAST_COPIES, most));
  }

  /** As {@link #isSettled(LedgerState, int)}, with as many copies as rows have. */
  public static boolean isSettled(LedgerState state) {
    return isSettled(state, state.cluster().copies());
  }

  /** Whether every range has its copies where they should be, and none is on the move. */
  public static boolean isSettled(LedgerState state, int copies) {
    boolean largeLeader = state.keyMap().ranges().size() == RANGES_OF_LARGE_LONE_NODE;
    return !state.keyMap().ranges().isEmpty()
        && state.keyMap().learners().isEmpty()
        && SeatPlan.next(state, Set.of()).equals(state.cluster().seats())
        && next(state, copies, largeLeader, Set.of(), Set.of(), Set.of()) == null;
  }

  /**
   * The change to make, if any.
   *
   * @param ready learners that have caught up
   * @param unfit active members whose copies are to be replaced
   * @param large ranges to split whatever their width
   */
  static @Nullable Remap next(
      LedgerState state,
      int copies,
      boolean largeLeader,
      Set<Learner> ready,
      Set<Integer> unfit,
      Set<HashRange> large) {
    RangePlacement plan = new RangePlacement(state, copies, ready, unfit);
    KeyMap map = state.keyMap();
    if (plan.byLoad.isEmpty()) {
      return null;
    }
    if (hasNoRows(state)) {
      boolean largeAndLone = state.cluster().active().size() == 1 && largeLeader;
      plan.layOutAfresh(largeAndLone ? RANGES_OF_LARGE_LONE_NODE : plan.wantedRanges());
    } else {
      plan.adjust(map, large);
    }
    return plan.ranges.equals(map.ranges()) && plan.learners.equals(map.learners())
        ? null
        : new Remap(map.version(), List.copyOf(plan.ranges), List.copyOf(plan.learners));
  }

  static boolean hasNoRows(LedgerState state) {
    return state.extents().unfrozen().values().stream().allMatch(extent -> extent.rows() == 0)
        && state.extents().holderSets().isEmpty();
  }

  private int wantedRanges() {
    long rows = state.extents().holderSets().stream().mapToLong(set -> set.sums().rows()).sum();
    int nodes = homes.apply() ? homes.groups().size() * cluster.copies() : byLoad.size();
    return (int) Math.max(Math.max(MIN_RANGES, nodes), rows / MAX_ROWS_PER_RANGE);
  }

  private void layOutAfresh(int count) {
    homes.groups().forEach(group -> group.forEach(node -> addLoad(node, wantedCopies)));
    for (int i = 0; i < count; i++) {
      List<Integer> copies = new ArrayList<>();
      if (homes.apply()) {
        List<Integer> group = new ArrayList<>(homes.groups().get(i / cluster.copies()));
        Collections.rotate(group, wantedCopies < cluster.copies() ? i : 0);
        group.stream().filter(this::isFit).limit(wantedCopies).forEach(copies::add);
      }
      for (Integer node; (node = nextCopy(_ -> true, copies)) != null; ) {
        copies.add(node);
        addLoad(node, 1);
      }
      long from = KeyMap.HASH_SPACE * i / count;
      ranges.add(new Range(from, KeyMap.HASH_SPACE * (i + 1) / count, List.copyOf(copies)));
    }
  }

  private void adjust(KeyMap map, Set<HashRange> large) {
    for (Range range : map.ranges()) {
      range.copies().forEach(node -> addLoad(node, width(range)));
    }
    Map<Integer, List<Learner>> byRange = new HashMap<>();
    for (Learner learner : map.learners()) {
      if (isFit(learner.node()) && (hasRoom(learner.node()) || ready.contains(learner))) {
        byRange.computeIfAbsent(map.indexAt(learner.from()), _ -> new ArrayList<>()).add(learner);
        addLoad(learner.node(), learner.to() - learner.from());
      }
    }
    for (int i = 0; i < map.ranges().size(); i++) {
      Range range = map.ranges().get(i);
      List<Learner> pupils = byRange.getOrDefault(i, List.of());
      homes.settle(range, nodesOf(pupils, range.from(), range.to()));
      promote(range, pupils);
    }
    ranges.forEach(this::makeUp);
    adoptOrphans(map);
    if (learners.isEmpty() && homes.apply()) {
      homes.level(
          ranges,
          group -> group.size() == cluster.copies() && group.stream().allMatch(this::isAble),
          (range, group) -> gather(range, team(range, group)));
    } else if (learners.isEmpty()) {
      ranges.forEach(this::balance);
    }
    if (learners.isEmpty()) {
      splitSome(large);
    }
    learners.sort(
        Comparator.comparingLong(Learner::from)
            .thenComparingLong(Learner::to)
            .thenComparingInt(Learner::node));
  }

  /** Takes a range into the new map, with the learners that have caught up as copies. */
  private void promote(Range range, List<Learner> pupils) {
    long middle = middle(range);
    List<Integer> lower = nodesOf(pupils, range.from(), middle);
    List<Integer> upper = nodesOf(pupils, middle, range.to());
    List<Learner> halves = new ArrayList<>();
    lower.forEach(node -> halves.add(new Learner(node, range.from(), middle)));
    upper.forEach(node -> halves.add(new Learner(node, middle, range.to())));
    boolean splitting = !lower.isEmpty() && lower.equals(upper) && lower.size() >= wantedCopies;
    if (splitting && ready.containsAll(halves)) {
      range.copies().forEach(node -> addLoad(node, -width(range)));
      ranges.add(new Range(range.from(), middle, lower));
      ranges.add(new Range(middle, range.to(), upper));
      return;
    }
    if (splitting) {
      halves.forEach(this::keep);
    }
    List<Integer> copies = new ArrayList<>(range.copies());
    for (int node : nodesOf(pupils, range.from(), range.to())) {
      Learner learner = new Learner(node, range.from(), range.to());
      if (ready.contains(learner)) {
        copies.add(node);
      } else {
        keep(learner);
      }
    }
    List<Integer> home = homes.of(range);
    List<Integer> team = team(range, home).stream().filter(this::isFit).toList();
    int most = Math.max(wantedCopies, zoneRule.allowsCopies(team) ? 0 : team.size() + 1);
    while (copies.size() > most || (copies.size() > 1 && isRetired(worst(copies, home)))) {
      Integer leaving = worst(copies, home);
      copies.remove(/* element */ leaving);
      addLoad(leaving, -width(range));
    }
    ranges.add(new Range(range.from(), range.to(), List.copyOf(copies)));
  }

  /** Adds learners until a range will have all its copies on fit nodes. */
  private void makeUp(Range range) {
    List<Integer> kept = new ArrayList<>(range.copies());
    kept.removeIf(node -> !isFit(node));
    List<Integer> home = team(range, homes.of(range));
    gather(range, home);
    kept.addAll(nodesOf(learners, range.from(), range.to()));
    // A member of the home group that is busy learning is worth waiting for.
    for (int node : home) {
      if (!kept.contains(node) && isFit(node) && member(node).takesCopies() && hasRoom(node)) {
        kept.add(node);
      }
    }
    for (Integer node; (node = nextCopy(this::canLearn, kept)) != null; ) {
      kept.add(node);
      enlist(node, range.from(), range.to());
    }
  }

  /** Those of a group who should be a range's copies, which may be fewer than all. */
  private List<Integer> team(Range range, List<Integer> group) {
    if (group.size() <= wantedCopies) {
      return group;
    }
    return group.stream()
        .sorted(
            Comparator.comparing((Integer node) -> !isFit(node))
                .thenComparing(node -> !range.copies().contains(node))
                .thenComparing(
                    node -> !learners.contains(new Learner(node, range.from(), range.to())))
                .thenComparingLong(this::load))
        .limit(wantedCopies)
        .toList();
  }

  /** Has the members of a group learn a range, as far as they are able. */
  private void gather(Range range, List<Integer> group) {
    for (int node : group) {
      if (!range.copies().contains(node)
          && isAble(node)
          && !learners.contains(new Learner(node, range.from(), range.to()))) {
        enlist(node, range.from(), range.to());
      }
    }
  }

  /** Finds a judge for each range that was split, and lost its copies, with a round uncovered. */
  private void adoptOrphans(KeyMap map) {
    for (Round round : state.order().uncovered()) {
      if (round.keyMap().version() == map.version()) {
        continue;
      }
      for (Range old : round.keyMap().ranges()) {
        if (map.exactly(old.from(), old.to()) == null
            && old.copies().stream().noneMatch(this::isFit)
            && nodesOf(learners, old.from(), old.to()).isEmpty()) {
          List<Integer> able = nodesOf(map.learners(), old.from(), old.to());
          able.removeIf(node -> !isFit(node) || !hasRoom(node));
          Integer node = best(able.isEmpty() ? this::canLearn : able::contains, List.of());
          if (node != null) {
            enlist(node, old.from(), old.to());
          }
        }
      }
    }
  }

  /** Halves large ranges, and the widest until there are enough. So one more node splits one. */
  private void splitSome(Set<HashRange> large) {
    long even = Math.ceilDiv(KeyMap.HASH_SPACE, wantedRanges());
    int lacking = wantedRanges() - ranges.size();
    List<Range> widestFirst = new ArrayList<>(ranges);
    widestFirst.sort(
        Comparator.comparingLong((Range range) -> -(width(range) + 1) / 4)
            .thenComparingLong(range -> -load(range.copies().getFirst())));
    for (Range range : widestFirst) {
      boolean wide = width(range) > (lacking > 0 ? even : 2 * even);
      if (wide || large.contains(new HashRange(range.from(), range.to()))) {
        split(range);
        lacking--;
      }
    }
  }

  /** Each copy learns both halves, from its own shard. */
  private void split(Range range) {
    if (range.copies().size() >= wantedCopies && range.copies().stream().allMatch(this::isAble)) {
      for (int node : range.copies()) {
        enlist(node, range.from(), middle(range));
        enlist(node, middle(range), range.to());
      }
    }
  }

  private void balance(Range range) {
    if (!relieve(range, worst(range.copies(), List.of()))) {
      relieve(range, Collections.max(range.copies(), Comparator.comparingLong(this::load)));
    }
  }

  /** Adds a learner if one would serve better than this copy. The worst leaves when it is ready. */
  private boolean relieve(Range range, int leaving) {
    List<Integer> others = range.copies().stream().filter(node -> node != leaving).toList();
    Integer node = best(this::canLearn, others);
    if (node == null || node == leaving) {
      return false;
    }
    long gain = zoneMates(leaving, others) - zoneMates(node, others);
    boolean better = gain > 0 || (gain == 0 && load(node) + width(range) * 9 / 8 < load(leaving));
    if (better) {
      enlist(node, range.from(), range.to());
      addLoad(leaving, -width(range));
    }
    return better;
  }

  /** The best node to add, while these copies are too few or in too few zones. */
  private @Nullable Integer nextCopy(IntPredicate passes, List<Integer> copies) {
    if (copies.size() < wantedCopies) {
      return best(passes, copies);
    }
    return zoneRule.allowsCopies(copies)
        ? null
        : best(passes.and(node -> zoneMates(node, copies) == 0), copies);
  }

  /**
   * Of the fit nodes that pass, one with the fewest of these copies in its zone, then least load.
   */
  private @Nullable Integer best(IntPredicate passes, List<Integer> copies) {
    long fewestPossible = zones.stream().mapToLong(zone -> inZone(zone, copies)).min().orElse(0);
    Integer best = null;
    long fewest = Long.MAX_VALUE;
    for (Iterator<Integer> nodes = byLoad.iterator();
        nodes.hasNext() && fewest > fewestPossible; ) {
      Integer node = nodes.next();
      long mates = zoneMates(node, copies);
      if (mates < fewest && !copies.contains(node) && passes.test(node)) {
        best = node;
        fewest = mates;
      }
    }
    return best;
  }

  private boolean isOnlySecondZone(int node, List<Integer> copies) {
    return zoneRule.allowsCopies(copies)
        && !zoneRule.allowsCopies(copies.stream().filter(other -> other != node).toList());
  }

  private Integer worst(List<Integer> copies, List<Integer> home) {
    return copies.stream()
        .max(
            Comparator.comparing(this::isRetired)
                .thenComparing(node -> !isOnlySecondZone(node, copies))
                .thenComparing(node -> !isFit(node))
                .thenComparing(node -> !cluster.isUp(node))
                .thenComparing(node -> !home.contains(node))
                .thenComparingLong(node -> crowding(node, copies)))
        .orElseThrow();
  }

  private long crowding(int node, List<Integer> copies) {
    return zoneMates(node, copies) * 4 * KeyMap.HASH_SPACE + load(node);
  }

  private long zoneMates(int node, List<Integer> copies) {
    return inZone(member(node).place().zone(), copies) - (copies.contains(node) ? 1 : 0);
  }

  private long inZone(String zone, List<Integer> copies) {
    int count = 0;
    for (int node : copies) {
      count += member(node).place().zone().equals(zone) ? 1 : 0;
    }
    return count;
  }

  private boolean isAble(int node) {
    return isFit(node) && canLearn(node);
  }

  private boolean canLearn(int node) {
    return member(node).takesCopies()
        && hasRoom(node)
        && learning.getOrDefault(node, 0) < MAX_LEARNERS_PER_NODE;
  }

  private boolean hasRoom(int node) {
    return member(node).hasRoomFor(Lack.KEY_RANGES);
  }

  private void enlist(int node, long from, long to) {
    keep(new Learner(node, from, to));
    addLoad(node, to - from);
  }

  private void keep(Learner learner) {
    learners.add(learner);
    learning.merge(learner.node(), 1, Integer::sum);
  }

  private static List<Integer> nodesOf(List<Learner> learners, long from, long to) {
    List<Integer> nodes = new ArrayList<>();
    for (Learner learner : learners) {
      if (learner.from() == from && learner.to() == to) {
        nodes.add(learner.node());
      }
    }
    return nodes;
  }

  private boolean isFit(int node) {
    return member(node).phase() == Member.Phase.ACTIVE
        && !unfit.contains(node)
        && !member(node).diskBroken()
        && !seating.isSpared(node);
  }

  private boolean isRetired(int node) {
    return member(node).phase() == Member.Phase.RETIRED;
  }

  private Member member(int node) {
    return requireNonNull(members.computeIfAbsent(node, cluster::member));
  }

  private long load(int node) {
    return loads.getOrDefault(node, 0L);
  }

  private void addLoad(int node, long width) {
    boolean fit = byLoad.remove(node);
    loads.merge(node, width, Long::sum);
    if (fit) {
      byLoad.add(node);
    }
  }

  private static long middle(Range range) {
    return (range.from() + range.to()) / 2;
  }
}

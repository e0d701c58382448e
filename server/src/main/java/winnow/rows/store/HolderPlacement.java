package winnow.rows.store;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.Seats;
import winnow.cluster.overlay.Seating;
import winnow.cluster.overlay.ZoneRule;

/**
 * Chooses holders. The active members form a ring, and a holder set is a stretch of it. In a small
 * cluster zones alternate on it. In a large one it is the {@link Seats}' groups in turn, so that
 * there are few distinct sets: fewer ways to lose all copies of something, and fewer parts to a
 * query.
 */
public final class HolderPlacement {
  private final Cluster cluster;
  private final ZoneRule zoneRule;
  private final int copies;
  private final int tolerance;
  private final int size;
  private final List<Member> ring;
  private final Map<Integer, Integer> positions = new HashMap<>();
  private final Map<Integer, Integer> groupStarts = new HashMap<>();
  private final Seats seats;
  private final Set<String> zones = new HashSet<>();
  private final Predicate<Member> takes;
  private @Nullable HolderPlacement withFullDisks;

  public HolderPlacement(Cluster cluster) {
    this(cluster, Member::takesCopies);
  }

  private HolderPlacement(Cluster cluster, Predicate<Member> takes) {
    this.takes = takes;
    this.cluster = cluster;
    this.zoneRule = ZoneRule.of(cluster);
    this.copies = cluster.copies();
    this.tolerance = cluster.tolerance();
    Map<String, Integer> seen = new HashMap<>();
    Map<Integer, Integer> rankInZone = new HashMap<>();
    this.seats = cluster.seats();
    ring = new ArrayList<>(cluster.active());
    this.size = ring.size();
    Seating seating = Seating.of(cluster);
    ring.removeIf(member -> seating.isSpared(member.id()));
    for (Member member : ring) {
      rankInZone.put(member.id(), seen.merge(member.place().zone(), 1, Integer::sum));
    }
    ring.sort(
        Comparator.comparingLong(
                (Member member) -> Integer.toUnsignedLong(seats.groupOf(member.id())))
            .thenComparing(member -> rankInZone.getOrDefault(member.id(), 0))
            .thenComparing(member -> member.place().zone()));
    for (Member member : ring) {
      groupStarts.putIfAbsent(seats.groupOf(member.id()), positions.size());
      positions.put(member.id(), positions.size());
      zones.add(member.place().zone());
    }
  }

  /** This placement, or a new one if the members have changed. */
  public HolderPlacement of(Cluster current) {
    return current.sharesMembersWith(cluster)
            && current.seats().equals(seats)
            && current.chosenTolerance() == cluster.chosenTolerance()
        ? this
        : new HolderPlacement(current, takes);
  }

  /** The placement of what frees room. */
  public HolderPlacement withFullDisks() {
    if (withFullDisks == null) {
      withFullDisks = new HolderPlacement(cluster, Member::takesWhatFreesRoom);
    }
    return withFullDisks;
  }

  public int copies() {
    return copies;
  }

  /** How many members are active. */
  public int size() {
    return size;
  }

  /** The groups that have no vacant seat. A small cluster has none. */
  public List<List<Integer>> groups() {
    return seats.groups().stream().filter(group -> group.size() == copies).toList();
  }

  /** F + 1. */
  public int leastCopies() {
    return tolerance + 1;
  }

  /** Whether rows may rest on these holders alone. */
  public boolean isSafeOn(List<Integer> holders) {
    return zoneRule.isSafeOn(holders);
  }

  public boolean takesCopies(int id) {
    Member member = cluster.member(id);
    return member != null && takes.test(member);
  }

  /** Holders for a new extent: the writer if it can be one, and as many more as are usable. */
  public List<Integer> forWriter(int writer, IntPredicate usable) {
    boolean seated = seats.groups().isEmpty() || seats.groupOf(writer) != Seats.NO_GROUP;
    boolean holds =
        seated && positions.containsKey(writer) && takesCopies(writer) && usable.test(writer);
    return fill(holds ? List.of(writer) : List.of(), writer, copies, usable);
  }

  /**
   * The given holders, and usable members near {@code anchor} until there are {@code size}, from
   * the zones with the fewest. Sorted, so that equal sets are equal lists.
   */
  public List<Integer> fill(List<Integer> given, int anchor, int size, IntPredicate usable) {
    List<Integer> chosen = new ArrayList<>(given);
    int start = groupStart(anchor);
    while (chosen.size() < size) {
      Member best = null;
      int fewest = Integer.MAX_VALUE;
      int least = fewestInAZone(chosen);
      for (int step = 0; step < ring.size() && fewest > least; step++) {
        Member member = ring.get((start + step) % ring.size());
        if (takes.test(member) && !chosen.contains(member.id()) && usable.test(member.id())) {
          int neighbours = inZoneOf(member.id(), chosen);
          if (neighbours < fewest) {
            best = member;
            fewest = neighbours;
          }
        }
      }
      if (best == null) {
        break;
      }
      chosen.add(best.id());
    }
    chosen.sort(null);
    return List.copyOf(chosen);
  }

  /**
   * The holders, with a usable member of another zone if the {@link ZoneRule} asks for one. In a
   * full set it takes the place of a holder other than {@code anchor}.
   */
  public List<Integer> withSecondZone(List<Integer> holders, int anchor, IntPredicate usable) {
    if (zoneRule.allowsCopies(holders)) {
      return holders;
    }
    List<Integer> kept =
        holders.stream()
            .sorted(Comparator.comparing(holder -> holder != anchor))
            .limit(copies - 1L)
            .toList();
    return fill(kept, anchor, kept.size() + 1, usable);
  }

  /** How many of the holders share this member's zone. */
  public int inZoneOf(int id, List<Integer> holders) {
    int count = 0;
    for (int holder : holders) {
      count += zone(holder).equals(zone(id)) ? 1 : 0;
    }
    return count;
  }

  /** In how many zones the holders are. */
  public int zoneCount(List<Integer> holders) {
    return (int) holders.stream().map(this::zone).distinct().count();
  }

  /** Lower when the holders are spread more evenly over zones. */
  public int crowding(List<Integer> holders) {
    return holders.stream().mapToInt(holder -> inZoneOf(holder, holders)).sum();
  }

  private int fewestInAZone(List<Integer> holders) {
    if (zones.size() > holders.size()) {
      return 0;
    }
    List<String> taken = holders.stream().map(this::zone).toList();
    return zones.stream().mapToInt(zone -> Collections.frequency(taken, zone)).min().orElse(0);
  }

  private String zone(int id) {
    Member member = cluster.member(id);
    return member == null ? "" : member.place().zone();
  }

  /** A node without a seat belongs with some group all the same. */
  private int groupStart(int anchor) {
    if (seats.groups().isEmpty()) {
      return positions.getOrDefault(anchor, anchor % Math.max(1, ring.size()));
    }
    int own = seats.groupOf(anchor);
    return groupStarts.getOrDefault(
        own == Seats.NO_GROUP ? anchor % seats.groups().size() : own, 0);
  }
}

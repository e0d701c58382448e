package winnow.rows.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.ArchiveCommand;
import winnow.cluster.ledger.Command;
import winnow.cluster.ledger.Extents;
import winnow.cluster.ledger.Frozen;
import winnow.cluster.ledger.PlacementGroup;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Segments;
import winnow.cluster.ledger.catalog.TimeSpan;

/**
 * A table's next volume: which of its segments leave the ledger's state, and into which placement
 * groups.
 *
 * @param segments in order of their ids
 * @param placementGroups one for each segment
 */
public record VolumePlan(
    long table, int number, List<Frozen> segments, List<Long> placementGroups) {
  /**
   * A placement group grows to this share of what its holders have. So their placement groups stay
   * few, and yet each is small enough to be moved, by many nodes at once.
   */
  private static final int PLACEMENT_GROUPS_PER_SET = 4 * RepairPlanner.LANES;

  /** Any placement group may have this many rows, and as many segments as a volume. */
  private static final long SMALL_PLACEMENT_GROUP_ROWS = 8 << 20;

  /** For a table that closes no period. */
  public static @Nullable VolumePlan next(Extents extents, long table, int size) {
    return next(extents, table, size, -1);
  }

  /**
   * Null unless one is due. The newest {@code size} segments stay, since most reads want only
   * those. Extents that were frozen after their neighbours were archived get volumes of their own,
   * or each would stretch one over many others' ids. So do those with a time far ahead in the
   * closed column, since a volume's keys go only once all are spent. So a table keeps fewer than
   * three volumes' worth.
   */
  static @Nullable VolumePlan next(Extents extents, long table, int size, int closedColumn) {
    Segments newer = extents.frozenOf(table);
    if (newer.size() < 2L * size) {
      return null;
    }
    Archive archive = extents.archiveOf(table);
    List<Frozen> oldest = ImmutableList.copyOf(Iterables.limit(newer.values(), 3 * size));
    int kept = oldest.size() - size;
    long usualTime = medianTime(oldest.subList(kept, oldest.size()), closedColumn);
    Map<Boolean, List<Frozen>> byOddity =
        oldest.subList(0, kept).stream()
            .collect(
                Collectors.partitioningBy(
                    one ->
                        one.id() < archive.lastId()
                            || (one.times().column() == closedColumn
                                && one.times().greatest() > usualTime)));
    List<Frozen> odd = requireNonNull(byOddity.get(true));
    List<Frozen> chosen = odd.size() >= size ? odd : requireNonNull(byOddity.get(false));
    if (chosen.size() < size) {
      return null;
    }
    List<Frozen> segments = chosen.subList(0, size);
    return new VolumePlan(
        table, archive.nextNumber(), segments, placementGroupsFor(extents, archive, segments));
  }

  /** Of the segments' greatest times in a column, or the greatest long if they have none. */
  private static long medianTime(List<Frozen> segments, int column) {
    long[] times =
        segments.stream()
            .map(Frozen::times)
            .filter(span -> column >= 0 && span.column() == column)
            .mapToLong(TimeSpan::greatest)
            .sorted()
            .toArray();
    return times.length == 0 ? Long.MAX_VALUE : times[times.length / 2];
  }

  public SegmentList list() {
    return SegmentList.of(segments, placementGroups);
  }

  /** Those who are to keep the list. */
  public List<Integer> holders() {
    return segments.getFirst().holders();
  }

  public Command command(List<Integer> keepers) {
    return new ArchiveCommand.AddVolume(
        table,
        number,
        segments.stream().map(Frozen::id).toList(),
        placementGroups,
        list().checksum(),
        keepers);
  }

  private static List<Long> placementGroupsFor(
      Extents extents, Archive archive, List<Frozen> segments) {
    Map<List<Integer>, Map<Long, Segments.Sums>> placementGroupsBySet = new HashMap<>();
    for (PlacementGroup placementGroup : archive.placementGroups().values()) {
      placementGroupsBySet
          .computeIfAbsent(placementGroup.holders(), _ -> new TreeMap<>())
          .put(placementGroup.id(), placementGroup.sums());
    }
    List<Long> chosen = new ArrayList<>();
    for (Frozen segment : segments) {
      Segments.Sums held = requireNonNull(extents.sets().get(segment.holders())).sums();
      long mostRows = Math.max(SMALL_PLACEMENT_GROUP_ROWS, held.rows() / PLACEMENT_GROUPS_PER_SET);
      int mostSegments = Math.max(segments.size(), held.segments() / PLACEMENT_GROUPS_PER_SET);
      Map<Long, Segments.Sums> placementGroups =
          placementGroupsBySet.computeIfAbsent(segment.holders(), _ -> new TreeMap<>());
      long placementGroup =
          placementGroups.entrySet().stream()
              .filter(
                  one ->
                      one.getValue().rows() < mostRows && one.getValue().segments() < mostSegments)
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(segment.id());
      placementGroups.merge(
          placementGroup,
          new Segments.Sums(1, segment.rows(), segment.losers()),
          Segments.Sums::plus);
      chosen.add(placementGroup);
    }
    return chosen;
  }
}

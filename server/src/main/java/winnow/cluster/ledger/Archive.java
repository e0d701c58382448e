package winnow.cluster.ledger;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A table's older segments, as far as the ledger knows them: the placement groups that say who
 * holds them, and the volumes that list them. {@link Volumes} finds single ones. Immutable.
 */
public final class Archive {
  static final Archive EMPTY = new Archive(TreePMap.empty(), List.of(), Removed.NONE);

  record Stored(
      TreePMap<Long, PlacementGroup> placementGroups,
      List<Volume> volumes,
      @Nullable Removed removed) {}

  /**
   * What has left the table for good, from the archive or from among its newer segments.
   *
   * @param lastId the highest id in any of those volumes, or -1
   * @param forgotten what is to leave next, oldest first. The other fields do not count it yet.
   */
  record Removed(Segments.Sums stubs, int volumes, long lastId, List<ForgottenStubs> forgotten) {
    static final Removed NONE = new Removed(Segments.Sums.ZERO, 0, -1, List.of());
  }

  private final TreePMap<Long, PlacementGroup> placementGroups;
  private final List<Volume> volumes;
  private final Segments.Sums sums;
  private final Removed removed;

  /** The volumes' bounds, then those of each two of them, and so on up to one. */
  private final List<List<Bounds>> levels;

  private Archive(
      TreePMap<Long, PlacementGroup> placementGroups, List<Volume> volumes, Removed removed) {
    this(placementGroups, volumes, removed, levelsOf(volumes));
  }

  private Archive(
      TreePMap<Long, PlacementGroup> placementGroups,
      List<Volume> volumes,
      Removed removed,
      List<List<Bounds>> levels) {
    this.removed = removed;
    this.placementGroups = placementGroups;
    this.volumes = volumes;
    this.levels = levels;
    this.sums =
        placementGroups.values().stream()
            .map(PlacementGroup::sums)
            .reduce(Segments.Sums.ZERO, Segments.Sums::plus);
  }

  static Archive fromWire(Stored stored) {
    return new Archive(
        stored.placementGroups,
        stored.volumes,
        Objects.requireNonNullElse(stored.removed, Removed.NONE));
  }

  Stored toWire() {
    return new Stored(placementGroups, volumes, removed.equals(Removed.NONE) ? null : removed);
  }

  /** By their ids. */
  public Map<Long, PlacementGroup> placementGroups() {
    return placementGroups;
  }

  /** In order of their numbers, which leave out those that were removed. */
  public List<Volume> volumes() {
    return volumes;
  }

  /** Those from this number on. */
  public List<Volume> volumesFrom(int number) {
    int at = Collections.binarySearch(Lists.transform(volumes, Volume::number), number);
    return volumes.subList(at < 0 ? ~at : at, volumes.size());
  }

  public @Nullable Volume volume(int number) {
    List<Volume> later = volumesFrom(number);
    return !later.isEmpty() && later.getFirst().number() == number ? later.getFirst() : null;
  }

  public boolean hasRemoved(Volume volume) {
    return volume.number() < nextNumber() && volume(volume.number()) == null;
  }

  /** The number of the next volume. */
  public int nextNumber() {
    return volumes.size() + removed.volumes;
  }

  /** Whether some volume may list this extent. */
  public boolean spans(long extent) {
    return !search(bounds -> bounds.spans(extent)).isEmpty();
  }

  /** Of the stubs that have left the table. */
  public Segments.Sums removed() {
    return removed.stubs;
  }

  /** Oldest first. They may be archived or not. */
  public List<ForgottenStubs> forgotten() {
    return removed.forgotten;
  }

  Archive withForgotten(List<ForgottenStubs> changed) {
    return new Archive(
        placementGroups,
        volumes,
        new Removed(removed.stubs, removed.volumes, removed.lastId, changed),
        levels);
  }

  public Segments.Sums sums() {
    return sums;
  }

  /** The highest id that it has ever had, or -1. Some with lower ids may not be archived yet. */
  public long lastId() {
    return Math.max(removed.lastId, volumes.isEmpty() ? -1 : levels.getLast().getFirst().lastId());
  }

  /** The lowest number of any row, or the greatest long. */
  long firstSeq() {
    return volumes.isEmpty() ? Long.MAX_VALUE : levels.getLast().getFirst().firstSeq();
  }

  /** One more than the highest number of any row, or 0. */
  long endSeq() {
    return volumes.isEmpty() ? 0 : levels.getLast().getFirst().endSeq();
  }

  /** The volumes whose bounds pass a test. What passes must pass with any wider bounds too. */
  List<Volume> search(Predicate<Bounds> wanted) {
    List<Volume> found = new ArrayList<>();
    search(levels.size() - 1, 0, wanted, found);
    return found;
  }

  private void search(int level, int at, Predicate<Bounds> wanted, List<Volume> found) {
    if (at >= levels.get(level).size() || !wanted.test(levels.get(level).get(at))) {
      return;
    }
    if (level == 0) {
      found.add(volumes.get(at));
    } else {
      search(level - 1, 2 * at, wanted, found);
      search(level - 1, 2 * at + 1, wanted, found);
    }
  }

  Archive with(PlacementGroup placementGroup) {
    return new Archive(
        placementGroups.plus(placementGroup.id(), placementGroup), volumes, removed, levels);
  }

  Archive with(Volume volume, Map<Long, PlacementGroup> grown) {
    return new Archive(
        placementGroups.plusAll(grown),
        Stream.concat(volumes.stream(), Stream.of(volume)).toList(),
        removed);
  }

  /** Notes stubs that were removed before they were archived. */
  Archive counting(Segments.Sums stubs) {
    Removed more =
        new Removed(removed.stubs.plus(stubs), removed.volumes, removed.lastId, removed.forgotten);
    return new Archive(placementGroups, volumes, more, levels);
  }

  /** Without a volume, and its {@link SegmentList#shares} of the placement groups. */
  Archive without(Volume volume, List<PlacementGroup> shares) {
    TreePMap<Long, PlacementGroup> left = placementGroups;
    Segments.Sums stubs = removed.stubs;
    for (PlacementGroup share : shares) {
      PlacementGroup rest = Objects.requireNonNull(left.get(share.id())).minus(share);
      left = rest.sums().segments() == 0 ? left.minus(rest.id()) : left.plus(rest.id(), rest);
      stubs = stubs.plus(share.sums());
    }
    long lastId = Math.max(removed.lastId, volume.bounds().lastId());
    return new Archive(
        left,
        volumes.stream().filter(other -> !other.equals(volume)).toList(),
        new Removed(stubs, removed.volumes + 1, lastId, removed.forgotten));
  }

  private static List<List<Bounds>> levelsOf(List<Volume> volumes) {
    List<List<Bounds>> levels = new ArrayList<>();
    levels.add(Lists.transform(volumes, Volume::bounds));
    while (levels.getLast().size() > 1) {
      levels.add(
          Lists.partition(levels.getLast(), 2).stream()
              .map(two -> two.getFirst().plus(two.getLast()))
              .toList());
    }
    return levels;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Archive archive && toWire().equals(archive.toWire());
  }

  @Override
  public int hashCode() {
    return toWire().hashCode();
  }
}

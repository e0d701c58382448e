package winnow.cluster.ledger;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * A table's older segments, as far as the ledger knows them: the lots that say who holds them, and
 * the volumes that list them. {@link Volumes} finds single ones. Immutable.
 */
public final class Archive {
  static final Archive EMPTY = new Archive(TreePMap.empty(), List.of());

  record Stored(TreePMap<Long, Lot> lots, List<Volume> volumes) {}

  private final TreePMap<Long, Lot> lots;
  private final List<Volume> volumes;
  private final Segments.Sums sums;

  /** The volumes' bounds, then those of each two of them, and so on up to one. */
  private final List<List<Bounds>> levels;

  private Archive(TreePMap<Long, Lot> lots, List<Volume> volumes) {
    this(lots, volumes, levelsOf(volumes));
  }

  private Archive(TreePMap<Long, Lot> lots, List<Volume> volumes, List<List<Bounds>> levels) {
    this.lots = lots;
    this.volumes = volumes;
    this.levels = levels;
    this.sums =
        lots.values().stream().map(Lot::sums).reduce(Segments.Sums.ZERO, Segments.Sums::plus);
  }

  static Archive fromWire(Stored stored) {
    return new Archive(stored.lots, stored.volumes);
  }

  Stored toWire() {
    return new Stored(lots, volumes);
  }

  /** By their ids. */
  public Map<Long, Lot> lots() {
    return lots;
  }

  public List<Volume> volumes() {
    return volumes;
  }

  public Segments.Sums sums() {
    return sums;
  }

  /** The highest id of any segment, or -1. Some with lower ids may not be archived yet. */
  public long lastId() {
    return volumes.isEmpty() ? -1 : levels.getLast().getFirst().lastId();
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

  Archive with(Lot lot) {
    return new Archive(lots.plus(lot.id(), lot), volumes, levels);
  }

  Archive with(Volume volume, Map<Long, Lot> grown) {
    return new Archive(
        lots.plusAll(grown), Stream.concat(volumes.stream(), Stream.of(volume)).toList());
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

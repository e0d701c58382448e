package winnow.cluster.ledger;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.pcollections.HashTreePMap;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * Where the rows are. An extent is either unfrozen or among its table's segments.
 *
 * @param unfrozen by extent id
 * @param frozen by table id
 * @param sets follows from {@code frozen}, so that nobody has to walk it
 */
public record Extents(
    TreePMap<Long, Extent> unfrozen,
    TreePMap<Long, Segments> frozen,
    PMap<List<Integer>, HolderSet> sets) {
  static final Extents EMPTY = new Extents(TreePMap.empty(), TreePMap.empty());

  /** Of segments by table id, and then in order of their ids. */
  public Extents(TreePMap<Long, Extent> unfrozen, Map<Long, ? extends Map<Long, Frozen>> frozen) {
    HashMap<List<Integer>, HolderSet> sets = new HashMap<>();
    TreeMap<Long, Segments> tables = new TreeMap<>();
    frozen.forEach((table, segments) -> tables.put(table, index(segments.values(), sets)));
    this(unfrozen, TreePMap.from(tables), HashTreePMap.from(sets));
  }

  static Extents fromWire(StoredExtents.First stored) {
    return stored.read();
  }

  static Extents fromWire2(StoredExtents.Second stored) {
    return stored.read();
  }

  StoredExtents.Second toWire2() {
    return StoredExtents.Second.of(this);
  }

  /** A table's segments. The same object is returned until they change. */
  public Segments frozenOf(long table) {
    return frozen.getOrDefault(table, Segments.EMPTY);
  }

  /** Every set of holders that has a segment. */
  public Collection<HolderSet> holderSets() {
    return sets.values();
  }

  Extents with(Extent extent) {
    return new Extents(unfrozen.plus(extent.id(), extent), frozen, sets);
  }

  Extents with(long table, Frozen segment) {
    Frozen old = frozenOf(table).get(segment.id());
    var others = old == null ? sets : less(sets, old);
    HolderSet set = plus(others.get(segment.holders()), segment);
    return new Extents(
        unfrozen.minus(segment.id()),
        frozen.plus(table, frozenOf(table).plus(segment.withHolders(set.holders()))),
        others.plus(set.holders(), set));
  }

  Extents without(Extent extent) {
    return new Extents(unfrozen.minus(extent.id()), frozen, sets);
  }

  /** Closes an extent. One that has no rows is forgotten. */
  Extents close(Extent extent) {
    return extent.rows() == 0 ? without(extent) : with(extent.close());
  }

  /** Forgets a dropped table's rows, apart from extents that still await their verdicts. */
  Extents drop(long table, long watermark) {
    PMap<List<Integer>, HolderSet> left = sets;
    for (Frozen segment : frozenOf(table).values()) {
      left = less(left, segment);
    }
    Extents rest = new Extents(unfrozen, frozen.minus(table), left);
    for (Extent extent : unfrozen.values()) {
      if (extent.table() == table) {
        rest = extent.isCovered(watermark) ? rest.without(extent) : rest.close(extent);
      }
    }
    return rest;
  }

  /** All segments of a set share one list of its holders. */
  private static Segments index(Collection<Frozen> table, Map<List<Integer>, HolderSet> sets) {
    List<Frozen> segments = new ArrayList<>(table.size());
    for (Frozen segment : table) {
      HolderSet set = sets.compute(segment.holders(), (_, old) -> plus(old, segment));
      segments.add(segment.withHolders(set.holders()));
    }
    return Segments.of(segments);
  }

  private static HolderSet plus(@Nullable HolderSet set, Frozen segment) {
    Segments.Sums sums = Segments.Sums.of(segment);
    return set == null
        ? new HolderSet(segment.holders(), sums)
        : new HolderSet(set.holders(), set.sums().plus(sums));
  }

  private static PMap<List<Integer>, HolderSet> less(
      PMap<List<Integer>, HolderSet> sets, Frozen segment) {
    HolderSet set = requireNonNull(sets.get(segment.holders()));
    Segments.Sums left = set.sums().plus(Segments.Sums.of(segment).negated());
    return left.segments() == 0
        ? sets.minus(set.holders())
        : sets.plus(set.holders(), new HolderSet(set.holders(), left));
  }
}

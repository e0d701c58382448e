package winnow.cluster.ledger;

import org.pcollections.TreePMap;

/**
 * Where the rows are. An extent is in exactly one of the two maps.
 *
 * @param unfrozen by extent id
 * @param frozen by table id, then by extent id
 */
public record Extents(
    TreePMap<Long, Extent> unfrozen, TreePMap<Long, TreePMap<Long, Frozen>> frozen) {
  static final Extents EMPTY = new Extents(TreePMap.empty(), TreePMap.empty());

  /** A table's segments. The same object is returned until they change. */
  public TreePMap<Long, Frozen> frozenOf(long table) {
    return frozen.getOrDefault(table, TreePMap.empty());
  }

  Extents with(Extent extent) {
    return new Extents(unfrozen.plus(extent.id(), extent), frozen);
  }

  Extents with(long table, Frozen segment) {
    return new Extents(
        unfrozen.minus(segment.id()),
        frozen.plus(table, frozenOf(table).plus(segment.id(), segment)));
  }

  Extents without(Extent extent) {
    return new Extents(unfrozen.minus(extent.id()), frozen);
  }

  /** Closes an extent. One that has no rows is forgotten. */
  Extents close(Extent extent) {
    return extent.rows() == 0 ? without(extent) : with(extent.close());
  }

  /** Forgets a dropped table's rows, apart from extents that still await their verdicts. */
  Extents drop(long table, long watermark) {
    Extents rest = new Extents(unfrozen, frozen.minus(table));
    for (Extent extent : unfrozen.values()) {
      if (extent.table() == table) {
        rest = extent.isCovered(watermark) ? rest.without(extent) : rest.close(extent);
      }
    }
    return rest;
  }
}

package winnow.rows.repair;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.PlacementGroup;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;

/**
 * Says which of a table's volumes to read for one placement group. Any may list a segment of it, so
 * the search ends only once the segments that it has found add up to the placement group's count
 * and digest.
 */
final class PlacementGroupSearch {
  private final Archive archive;
  private final long id;
  private final @Nullable PlacementGroup placementGroup;
  private long segments;
  private long digest;

  PlacementGroupSearch(Archive archive, long id) {
    this.archive = archive;
    this.id = id;
    this.placementGroup = archive.placementGroups().get(id);
  }

  /**
   * Lazy, and from the placement group's first segment on. Those that the placement group keeps are
   * never left out.
   */
  Iterable<Volume> volumes() {
    List<Volume> all = archive.volumes();
    int first = Math.max(0, Iterables.indexOf(all, volume -> volume.bounds().lastId() >= id));
    return Iterables.filter(
        Iterables.concat(all.subList(first, all.size()), all.subList(0, first)),
        volume -> volume.placementGroup() == id || !hasFoundAll());
  }

  /** For each volume that was read, once. */
  void note(SegmentList list) {
    for (int i = 0; i < list.size(); i++) {
      if (list.placementGroup(i) == id) {
        segments++;
        digest += PlacementGroup.digestOf(list.id(i), list.checksum(i));
      }
    }
  }

  private boolean hasFoundAll() {
    return placementGroup != null
        && segments == placementGroup.sums().segments()
        && digest == placementGroup.digest();
  }
}

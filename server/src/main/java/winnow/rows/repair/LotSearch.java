package winnow.rows.repair;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Archive;
import winnow.cluster.ledger.Lot;
import winnow.cluster.ledger.SegmentList;
import winnow.cluster.ledger.Volume;

/**
 * Says which of a table's volumes to read for one lot. Any may list a segment of it, so the search
 * ends only once the segments that it has found add up to the lot's count and digest.
 */
final class LotSearch {
  private final Archive archive;
  private final long id;
  private final @Nullable Lot lot;
  private long segments;
  private long digest;

  LotSearch(Archive archive, long id) {
    this.archive = archive;
    this.id = id;
    this.lot = archive.lots().get(id);
  }

  /** Lazy, and from the lot's first segment on. Those that the lot keeps are never left out. */
  Iterable<Volume> volumes() {
    List<Volume> all = archive.volumes();
    int first = Math.max(0, Iterables.indexOf(all, volume -> volume.bounds().lastId() >= id));
    return Iterables.filter(
        Iterables.concat(all.subList(first, all.size()), all.subList(0, first)),
        volume -> volume.lot() == id || !hasFoundAll());
  }

  /** For each volume that was read, once. */
  void note(SegmentList list) {
    for (int i = 0; i < list.size(); i++) {
      if (list.lot(i) == id) {
        segments++;
        digest += Lot.digestOf(list.id(i), list.checksum(i));
      }
    }
  }

  private boolean hasFoundAll() {
    return lot != null && segments == lot.sums().segments() && digest == lot.digest();
  }
}

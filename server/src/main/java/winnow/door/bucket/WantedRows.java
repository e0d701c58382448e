package winnow.door.bucket;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.Frozen;

/**
 * The rows {@code [from, to)} of an extent, which a checkpoint needs in the bucket.
 *
 * @param segment null for a tail
 * @param mayBeStub whether all its rows had expired by the cut
 */
record WantedRows(
    long table,
    long extent,
    List<Integer> holders,
    int from,
    int to,
    @Nullable Frozen segment,
    boolean mayBeStub) {
  static WantedRows of(long table, Frozen segment, long floor) {
    return new WantedRows(
        table,
        segment.id(),
        segment.holders(),
        0,
        segment.rows(),
        segment,
        segment.endSeq() <= floor);
  }

  static WantedRows of(Extent log, int from, int to) {
    return new WantedRows(log.table(), log.id(), log.holders(), from, to, null, false);
  }
}

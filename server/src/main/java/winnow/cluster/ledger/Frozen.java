package winnow.cluster.ledger;

import java.util.List;
import winnow.cluster.ledger.catalog.TimeSpan;

/**
 * What the ledger keeps of an extent once it is a segment.
 *
 * @param id the extent's id
 * @param endSeq one more than the last row's number
 * @param checksum of the segment file, which is the same on every holder
 */
public record Frozen(
    long id,
    List<Integer> holders,
    int rows,
    int losers,
    long firstSeq,
    long endSeq,
    long checksum,
    TimeSpan times) {
  public Frozen(
      long id,
      List<Integer> holders,
      int rows,
      int losers,
      long firstSeq,
      long endSeq,
      long checksum) {
    this(id, holders, rows, losers, firstSeq, endSeq, checksum, TimeSpan.UNKNOWN);
  }

  Frozen withHolders(List<Integer> changed) {
    return new Frozen(id, changed, rows, losers, firstSeq, endSeq, checksum, times);
  }
}

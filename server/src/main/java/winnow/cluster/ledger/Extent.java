package winnow.cluster.ledger;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SeqMap;

/**
 * An extent that is not frozen yet.
 *
 * @param id the index of the entry that opened it
 * @param key positions of the table's key columns, which outlive a DROP TABLE until it is covered
 * @param losers the live set: offsets of excluded rows below the watermark; never modified
 */
public record Extent(
    long id,
    long table,
    List<Integer> key,
    int writer,
    List<Integer> holders,
    boolean closed,
    SeqMap seqs,
    RoaringBitmap losers) {
  /** The numbered rows. Once closed, this is the final length. */
  public int rows() {
    return seqs.rows();
  }

  public boolean isCovered(long watermark) {
    return seqs.rowsBelow(watermark) == rows();
  }

  Extent close() {
    return new Extent(id, table, key, writer, holders, true, seqs, losers);
  }

  Extent withHolders(List<Integer> changed) {
    return new Extent(id, table, key, writer, changed, closed, seqs, losers);
  }

  Extent withSeqs(SeqMap changed) {
    return new Extent(id, table, key, writer, holders, closed, changed, losers);
  }

  Extent withLosers(RoaringBitmap changed) {
    return new Extent(id, table, key, writer, holders, closed, seqs, changed);
  }
}

package winnow.cluster.ledger;

import java.util.List;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.SeqMap;
import winnow.base.row.Table;

/**
 * An extent that is not frozen yet.
 *
 * @param id the index of the entry that opened it
 * @param key positions of the table's key columns, which outlive a DROP TABLE until it is covered
 * @param losers the live set: offsets of excluded rows below the watermark; never modified
 * @param committedRows its final length, if a large transaction closed it before all its rows were
 *     numbered, or else 0
 * @param versioned as {@link Table#isVersioned}, which is needed for as long as the key
 */
public record Extent(
    long id,
    long table,
    List<Integer> key,
    int writer,
    List<Integer> holders,
    boolean closed,
    SeqMap seqs,
    RoaringBitmap losers,
    int committedRows,
    boolean versioned) {
  /** One that has no rows yet. */
  static Extent open(long id, Table table, int writer, List<Integer> holders) {
    return new Extent(
        id,
        table.id(),
        table.key(),
        writer,
        holders,
        false,
        SeqMap.EMPTY,
        new RoaringBitmap(),
        0,
        table.isVersioned());
  }

  /** Whether the extent with this id is closed, frozen or forgotten. */
  public static boolean hasClosed(LedgerState state, long id) {
    Extent extent = state.extents().unfrozen().get(id);
    return extent == null ? id <= state.index() : extent.closed();
  }

  /** The numbered rows. */
  public int rows() {
    return seqs.rows();
  }

  /** The rows that its holders must have. Once closed, this is the final length. */
  public int storedRows() {
    return Math.max(rows(), committedRows);
  }

  public boolean isCovered(long watermark) {
    return seqs.rowsBelow(watermark) == storedRows();
  }

  Extent close() {
    return new Extent(
        id, table, key, writer, holders, true, seqs, losers, committedRows, versioned);
  }

  /** Closes it at this length, or at its numbered rows if those are more. */
  Extent closeAt(int length) {
    return new Extent(id, table, key, writer, holders, true, seqs, losers, length, versioned);
  }

  Extent withHolders(List<Integer> changed) {
    return new Extent(
        id, table, key, writer, changed, closed, seqs, losers, committedRows, versioned);
  }

  Extent withSeqs(SeqMap changed) {
    return new Extent(
        id, table, key, writer, holders, closed, changed, losers, committedRows, versioned);
  }

  Extent withLosers(RoaringBitmap changed) {
    return new Extent(
        id, table, key, writer, holders, closed, seqs, changed, committedRows, versioned);
  }
}

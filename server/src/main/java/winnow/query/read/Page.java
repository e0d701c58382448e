package winnow.query.read;

import java.util.List;
import winnow.base.row.Batch;

/**
 * A holder's answer. It counts whole or not at all.
 *
 * @param covered exactly the rows that went into the batches, or were found not to belong there; at
 *     most one piece for an extent
 * @param fruitful the covered extents in which any row passed the filter
 * @param lacking extents that this holder cannot read
 */
record Page(
    List<ReadPiece> covered,
    long[] fruitful,
    List<Batch> batches,
    List<Lack> lacking,
    ScanStats stats) {
  /** An extent that is missing or damaged on a holder. */
  record Lack(long extent, boolean damaged, String reason) {}

  long sizeBytes() {
    return batches.stream().mapToLong(Batch::sizeBytes).sum();
  }
}

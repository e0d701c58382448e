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
 * @param withheld whether it is empty because it would have been wider than the request allows
 */
record Page(
    List<ReadPiece> covered,
    long[] fruitful,
    List<Batch> batches,
    List<Lack> lacking,
    ScanStats stats,
    boolean withheld) {
  static final Page WITHHELD =
      new Page(List.of(), new long[0], List.of(), List.of(), ScanStats.ZERO, true);

  private static final int WIDE_ROW_BYTES = 16 << 10;

  /** An extent that is missing or damaged on a holder. */
  record Lack(long extent, boolean damaged, String reason) {}

  /** Whether it has very wide rows, and more than so many bytes of them. */
  boolean isWiderThan(long bytes) {
    long rows = batches.stream().mapToLong(Batch::rows).sum();
    return sizeBytes() > Math.max(bytes, rows * WIDE_ROW_BYTES);
  }

  long sizeBytes() {
    return batches.stream().mapToLong(Batch::sizeBytes).sum();
  }
}

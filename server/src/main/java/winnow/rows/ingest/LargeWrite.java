package winnow.rows.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.CatalogCommit;
import winnow.rows.store.LogBlock;

/**
 * Checked rows, too many for the heap, that one ledger entry commits, or none does. That entry
 * makes the changes and numbers the first piece. Later entries number the others, in order.
 *
 * @param feed as in {@link RowWrite}
 * @param locks the keys of advisory locks that nobody may take until all rows are numbered
 * @param recall once it is completed, the write fails with that cause, unless it is committed first
 */
public record LargeWrite(
    long feed,
    List<Piece> pieces,
    @Nullable CatalogCommit changes,
    RowWrite.Permit permit,
    List<String> locks,
    CompletableFuture<WinnowException> recall) {
  /**
   * Rows that show at one watermark, or in their order if they are divisible.
   *
   * @param portions never none, and all of one table if it is divisible
   */
  public record Piece(List<Portion> portions, boolean divisible) {}

  /**
   * As many rows of one table as the writer reads at once.
   *
   * @param columns how many of the table's columns the rows have
   * @param bytes their size as a batch
   * @param keyBytes the part of that in key columns
   * @param blocks reads them as {@link LogBlock}s, without blocking. Each call gives new arrays,
   *     since the writer reads them again if they have to move to other holders.
   */
  public record Portion(
      Table table,
      int columns,
      int rows,
      long bytes,
      long keyBytes,
      KeyMinima minima,
      Supplier<CompletableFuture<List<byte[]>>> blocks) {}

  public List<Portion> portions() {
    return pieces.stream().flatMap(piece -> piece.portions().stream()).toList();
  }
}

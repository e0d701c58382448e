package winnow.rows.ingest;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import winnow.rows.store.LogBlock;

/**
 * One table's rows that are too many to hold in memory. The writer asks for them in portions, one
 * at a time over all parts of their write, and again from the first if their extent fails.
 */
public interface RowSource {
  int rows();

  /** Their size before packing. */
  long bytes();

  int portions();

  /** A portion's {@link LogBlock}s, never none, in arrays of their own. It does not block. */
  CompletableFuture<List<byte[]>> read(int portion);
}

package winnow.rows.ingest;

import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;

/**
 * Ties together writes of one feed to one table that are under way at once, so that none is
 * numbered unless all before it were. Rows that lie behind others in an extent cannot be numbered
 * without them, and the writer refuses the rest once the series has ended. Safe from any thread.
 */
public final class Series {
  private volatile @Nullable WinnowException failure;

  /** From now on its writes fail with the first such cause, unless they were admitted before. */
  public synchronized void end(WinnowException cause) {
    if (failure == null) {
      failure = cause;
    }
  }

  @Nullable WinnowException failure() {
    return failure;
  }
}

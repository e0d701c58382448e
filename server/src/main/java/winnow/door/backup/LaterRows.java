package winnow.door.backup;

import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;

/** A stream of rows without its first so many. */
public final class LaterRows implements Batches {
  private final Batches all;
  private long toSkip;

  public LaterRows(Batches all, long skipped) {
    this.all = all;
    toSkip = skipped;
  }

  @Override
  public @Nullable Batch next() {
    Batch batch = all.next();
    for (; batch != null && batch.rows() <= toSkip; batch = all.next()) {
      toSkip -= batch.rows();
    }
    int from = (int) toSkip;
    toSkip = 0;
    return batch == null || from == 0 ? batch : batch.slice(from, batch.rows());
  }

  @Override
  public void close() {
    all.close();
  }
}

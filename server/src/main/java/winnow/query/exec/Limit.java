package winnow.query.exec;

import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;

/** LIMIT and OFFSET. Its input is closed as soon as enough rows have come. */
final class Limit implements Batches {
  private final Batches input;
  private long skip;
  private long left;

  Limit(Batches input, long offset, long count) {
    this.input = input;
    this.skip = offset;
    this.left = count;
  }

  @Override
  public @Nullable Batch next() {
    for (Batch batch; left > 0 && (batch = input.next()) != null; ) {
      int from = (int) Math.min(skip, batch.rows());
      int count = (int) Math.min(left, batch.rows() - from);
      skip -= from;
      left -= count;
      if (left == 0) {
        input.close();
      }
      if (count > 0) {
        return batch.slice(from, from + count);
      }
    }
    return null;
  }

  @Override
  public void close() {
    input.close();
  }
}

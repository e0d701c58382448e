package winnow.door.backup;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A range of rows in the order of {@code _seq}. If their sort has no room to spill, the rest is
 * sorted half by half, since full disks may be waiting for this backup or sink to let rows expire.
 */
public final class SortedSlices implements Batches {
  public interface Reader {
    /** The rows of {@code [from, to)} in order. Every call reads at the same watermark. */
    Batches read(long from, long to);
  }

  private final Reader reader;
  private final int seqColumn;

  /** Where the slices to come end, the nearest first. */
  private final Deque<Long> ends = new ArrayDeque<>();

  private long from;
  private @Nullable Batches slice;

  public SortedSlices(long from, long to, int seqColumn, Reader reader) {
    this.from = from;
    this.seqColumn = seqColumn;
    this.reader = reader;
    ends.push(to);
    slice = reader.read(from, to);
  }

  @Override
  public @Nullable Batch next() {
    while (!ends.isEmpty()) {
      long to = ends.getFirst();
      try {
        slice = slice == null ? reader.read(from, to) : slice;
        Batch batch = slice.next();
        if (batch != null) {
          if (batch.rows() > 0) {
            from = ((LongColumn) batch.column(seqColumn)).values()[batch.rows() - 1] + 1;
          }
          return batch;
        }
        from = ends.pop();
      } catch (WinnowException failure) {
        if (!failure.state().equals(SqlState.DISK_FULL) || to - from <= 1) {
          throw failure;
        }
        ends.push(from + (to - from) / 2);
      }
      close();
    }
    return null;
  }

  @Override
  public void close() {
    if (slice != null) {
      slice.close();
      slice = null;
    }
  }
}

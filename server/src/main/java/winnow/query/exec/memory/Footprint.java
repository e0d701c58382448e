package winnow.query.exec.memory;

import java.util.function.LongConsumer;
import java.util.function.Supplier;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The memory that one thread needs for the batch in hand. Nobody says when such values die, so the
 * most that was needed stays reserved until the thread rests.
 */
public final class Footprint {
  /** A value is made from a copy of its argument, or grows by doubling, and is then handed on. */
  private static final int COPIES = 2;

  private final LongConsumer reserve;
  private int depth;
  private long keptBytes;
  private long liveBytes;
  private long coveredBytes;
  private long peakBytes;
  private long limitBytes = Long.MAX_VALUE;

  Footprint(LongConsumer reserve) {
    this.reserve = reserve;
  }

  /** Computes something. The results that are added meanwhile count until it is done. */
  public <T> T holding(Supplier<T> work) {
    long before = liveBytes;
    depth++;
    try {
      return work.get();
    } finally {
      depth--;
      liveBytes = before;
    }
  }

  /** As {@link #holding}. */
  public void hold(Runnable work) {
    holding(
        () -> {
          work.run();
          return true;
        });
  }

  /** Counts a result that has been made. */
  public void add(long bytes) {
    cover(liveBytes + bytes);
    liveBytes += depth > 0 ? bytes : 0;
  }

  /** Counts what stays until the task ends, such as a plan or a constant. */
  public void keep(long bytes) {
    reserve.accept(keptBytes + bytes + coveredBytes);
    keptBytes += bytes;
  }

  void allocating(long bytes) {
    cover(liveBytes + COPIES * bytes);
  }

  private void cover(long bytes) {
    if (bytes > limitBytes) {
      throw new WinnowException(SqlState.LIMIT_EXCEEDED, "the attempt takes too much memory");
    }
    peakBytes = Math.max(peakBytes, bytes);
    if (bytes > coveredBytes) {
      long ahead = bytes + bytes / 8;
      reserve.accept(keptBytes + ahead);
      coveredBytes = ahead;
    }
  }

  /** Does work, and says how much it needed at most. */
  public long measure(Runnable work) {
    long outer = peakBytes;
    peakBytes = 0;
    work.run();
    long peak = peakBytes;
    peakBytes = Math.max(outer, peak);
    return peak;
  }

  /**
   * Does work that can be done without. It fails, harmlessly, if it needs more than these bytes.
   */
  public <T> T attempt(long bytes, Supplier<T> work) {
    long limit = limitBytes;
    long peak = peakBytes;
    limitBytes = Math.min(limit, liveBytes + bytes);
    try {
      return work.get();
    } finally {
      limitBytes = limit;
      peakBytes = peak;
    }
  }

  /** Gives back all but what the work in progress still holds. */
  void settle() {
    settle(Math.min(liveBytes, coveredBytes));
  }

  void settle(long heldBytes) {
    reserve.accept(keptBytes + heldBytes);
    coveredBytes = heldBytes;
  }
}

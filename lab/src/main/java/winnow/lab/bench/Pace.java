package winnow.lab.bench;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import winnow.lab.cluster.Pause;
import winnow.lab.larchmere.Workload;

/** When feeds send, and how much. A position counts the rows of all feeds in one phase. */
interface Pace {
  /** Each feed's first row, and the times between which statements may begin. */
  record Span(long[] firstRows, long startNanos, long deadlineNanos) {
    long leftNanos() {
      return deadlineNanos - System.nanoTime();
    }
  }

  /** Waits until the feed should send, and returns how many rows: 0 once the time is up. */
  int awaitRows(int feed, long row, long endRow) throws InterruptedException;

  /** When a row that is being sent now was due, on {@link System#nanoTime}'s scale. */
  default long dueNanos(int feed, long row) {
    return System.nanoTime();
  }

  /** The feed has no more rows at this pace, so nobody should wait for it. */
  default void end(int feed) {}

  /** Rows fall due at a fixed rate whatever the cluster does, but for one tenfold burst. */
  record OpenLoop(
      double[] shares,
      TrafficOptions traffic,
      long rate,
      Span span,
      double burstFrom,
      double burstRows)
      implements Pace {
    static final int BURST_FACTOR = 10;

    @Override
    public int awaitRows(int feed, long row, long endRow) {
      long most = Math.min(traffic.batchRows, endRow - row);
      long lingered = dueNanos(feed, row) + traffic.lingerMillis * 1_000_000L;
      Pause.until(Math.min(lingered, dueNanos(feed, row + most - 1)));
      return span.leftNanos() < 0 ? 0 : (int) dueBy(feed, row, most, System.nanoTime());
    }

    /** How many of the {@code most} rows from this one on are due by that time. */
    long dueBy(int feed, long row, long most, long nanos) {
      long due = 0;
      for (long step = Long.highestOneBit(most); step > 0; step /= 2) {
        if (due + step <= most && dueNanos(feed, row + due + step - 1) <= nanos) {
          due += step;
        }
      }
      return due;
    }

    @Override
    public long dueNanos(int feed, long row) {
      // Feeds fall due at different offsets; equal feeds would otherwise all send at one instant.
      double offset = (double) feed / shares.length;
      double position = (row - span.firstRows()[feed] + offset) / shares[feed];
      double inBurst = Math.clamp(position - burstFrom, 0, burstRows);
      return span.startNanos()
          + (long) ((position - inBurst + inBurst / BURST_FACTOR) / rate * 1e9);
    }
  }

  /** Each feed sends as fast as it is acknowledged, and waits for no other. */
  record Free(int batchRows, Span span) implements Pace {
    @Override
    public int awaitRows(int feed, long row, long endRow) {
      return span.leftNanos() < 0 ? 0 : (int) Math.min(batchRows, endRow - row);
    }
  }

  /**
   * Feeds send as fast as they are acknowledged. Statements are sized by the feed's share, and no
   * feed gets far ahead of the others, so that the mix of feeds stays the workload's.
   */
  final class Unpaced implements Pace {
    private static final int MAX_STEPS_AHEAD = 4;

    private final Workload workload;
    private final Span span;
    private final long rows;
    private final double stepRows;
    private final int feeds;
    private final int[] steps;
    private final Map<Integer, CountDownLatch> unfinished = new ConcurrentHashMap<>();

    /**
     * @param rows of all feeds together, or 0 if only the time ends the phase
     * @param feeds how many of the workload's feeds run in this process
     */
    Unpaced(Workload workload, int batchRows, Span span, long rows, int feeds) {
      this.workload = workload;
      this.span = span;
      this.rows = rows;
      this.stepRows = batchRows / workload.share(0);
      this.feeds = feeds;
      this.steps = new int[workload.usualFeeds()];
    }

    @Override
    public int awaitRows(int feed, long row, long endRow) throws InterruptedException {
      while (span.leftNanos() > 0) {
        int step = steps[feed]++;
        latch(step).countDown();
        long upTo =
            span.firstRows()[feed] + Math.round((step + 1) * stepRows * workload.share(feed));
        if (latch(Math.max(0, step - MAX_STEPS_AHEAD)).await(span.leftNanos(), TimeUnit.NANOSECONDS)
            && upTo > row) {
          return (int) (Math.min(upTo, endRow) - row);
        }
      }
      return 0;
    }

    @Override
    public void end(int feed) {
      // Rounding leaves the first feed a row for each other feed, and any feed one row more.
      double rounding = steps.length / workload.share(0) + 1 / workload.share(steps.length - 1);
      while (steps[feed] <= (rows + rounding) / stepRows + 1) {
        latch(steps[feed]++).countDown();
      }
    }

    private CountDownLatch latch(int step) {
      return unfinished.computeIfAbsent(step, _ -> new CountDownLatch(feeds));
    }
  }
}

package winnow.lab.bench;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import winnow.lab.cluster.Pause;
import winnow.lab.larchmere.Workload;

/** When feeds send, and how much. A position counts the rows of all feeds together. */
interface Pace {
  /** Waits until the feed should send, and returns how many rows: at least 1, at most the rest. */
  int awaitRows(int feed, long row, long endRow) throws InterruptedException;

  /** When a row that is being sent now was due, on {@link System#nanoTime}'s scale. */
  long dueNanos(int feed, long row);

  /** The feed has no more rows at this pace, so nobody should wait for it. */
  default void end(int feed) {}

  /** Rows fall due at a fixed rate whatever the cluster does, but for one tenfold burst. */
  record OpenLoop(
      Workload workload,
      TrafficOptions traffic,
      long startPosition,
      long startNanos,
      double burstFrom,
      double burstTo)
      implements Pace {
    static final int BURST_FACTOR = 10;

    @Override
    public int awaitRows(int feed, long row, long endRow) {
      long most = Math.min(traffic.batchRows, endRow - row);
      long lingered = dueNanos(feed, row) + traffic.lingerMillis * 1_000_000L;
      Pause.until(Math.min(lingered, dueNanos(feed, row + most - 1)));
      long now = System.nanoTime();
      long due = 1;
      for (long step = Long.highestOneBit(most); step > 0; step /= 2) {
        if (due + step <= most && dueNanos(feed, row + due + step - 1) <= now) {
          due += step;
        }
      }
      return (int) due;
    }

    @Override
    public long dueNanos(int feed, long row) {
      // Feeds fall due at different offsets; equal feeds would otherwise all send at one instant.
      double offset = (double) feed / workload.shape().feeds();
      double position = (row + offset) / workload.share(feed);
      double inBurst = Math.clamp(position, burstFrom, burstTo) - burstFrom;
      double evenRows = position - startPosition - inBurst + inBurst / BURST_FACTOR;
      return startNanos + (long) (Math.max(0, evenRows) / traffic.rate * 1e9);
    }
  }

  /**
   * Feeds send as fast as they are acknowledged. Statements are sized by the feed's share, and no
   * feed gets far ahead of the others, so that the mix of feeds stays the workload's.
   */
  final class Unpaced implements Pace {
    private static final int MAX_STEPS_AHEAD = 4;

    private final Workload workload;
    private final long startPosition;
    private final long endPosition;
    private final double stepRows;
    private final int feeds;
    private final int[] steps;
    private final Map<Integer, CountDownLatch> unfinished = new ConcurrentHashMap<>();

    /** {@code feeds} is how many of the workload's feeds run in this process. */
    Unpaced(Workload workload, int batchRows, long startPosition, long endPosition, int feeds) {
      this.endPosition = endPosition;
      this.workload = workload;
      this.startPosition = startPosition;
      this.stepRows = batchRows / workload.share(0);
      this.feeds = feeds;
      this.steps = new int[workload.shape().feeds()];
    }

    @Override
    public int awaitRows(int feed, long row, long endRow) throws InterruptedException {
      while (true) {
        int step = steps[feed]++;
        latch(step).countDown();
        latch(Math.max(0, step - MAX_STEPS_AHEAD)).await();
        long upTo = Math.round((startPosition + (step + 1) * stepRows) * workload.share(feed));
        if (upTo > row) {
          return (int) (Math.min(upTo, endRow) - row);
        }
      }
    }

    @Override
    public void end(int feed) {
      // The first feed takes the rows left over from rounding, under one for each other feed.
      double lastStep = (endPosition - startPosition + steps.length / workload.share(0)) / stepRows;
      while (steps[feed] <= lastStep + 1) {
        latch(steps[feed]++).countDown();
      }
    }

    private CountDownLatch latch(int step) {
      return unfinished.computeIfAbsent(step, _ -> new CountDownLatch(feeds));
    }

    @Override
    public long dueNanos(int feed, long row) {
      return System.nanoTime();
    }
  }
}

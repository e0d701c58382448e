package winnow.lab.bench;

import java.util.Collection;
import java.util.List;
import java.util.stream.IntStream;
import winnow.lab.larchmere.Workload;

/** One stretch of a run at one pace: which rows each feed sends, until when, and their waits. */
final class Phase {
  static final double LAST_QUARTER = 0.75;

  /** A disturbance strikes at this part of the phase. */
  static final double PEAK = 0.78;

  private static final long PROMISE_NANOS = Waits.PROMISE_MILLIS * 1_000_000;
  private static final long NEVER = Long.MAX_VALUE / 4;

  /**
   * @param rate rows a second; 0 for as fast as they are acknowledged
   * @param seconds 0 to go on until the table has {@code endPosition} rows
   */
  record Plan(String name, long rate, int seconds, long endPosition, Disturbance disturbance) {
    static Plan timed(String name, long rate, int seconds) {
      return new Plan(name, rate, seconds, 0, Disturbance.NONE);
    }

    boolean isPaced() {
      return rate > 0;
    }
  }

  final Plan plan;
  final Pace pace;
  final Waits whole = new Waits();
  final Waits lastQuarter = new Waits();
  final long startNanos = System.nanoTime();
  private final Collection<Feed> feeds;
  private final long[] firstRows;
  private final long[] endRows;

  /** {@code firstRows} has the rows that each feed has sent, on any load machine. */
  Phase(
      Plan plan,
      Workload workload,
      TrafficOptions traffic,
      Collection<Feed> feeds,
      long[] firstRows) {
    this.plan = plan;
    this.feeds = feeds;
    this.firstRows = firstRows;
    endRows = IntStream.range(0, firstRows.length).mapToLong(f -> endRow(workload, f)).toArray();
    long rows = IntStream.range(0, endRows.length).mapToLong(f -> endRows[f] - firstRows[f]).sum();
    // A paced row that is not sent within 5 s of the end is late whatever happens to it.
    long lengthNanos = plan.seconds() * 1_000_000_000L + (plan.isPaced() ? PROMISE_NANOS : 0);
    long deadline = startNanos + (plan.seconds() == 0 ? NEVER : lengthNanos);
    Pace.Span span = new Pace.Span(firstRows, startNanos, deadline);
    double burstRows =
        plan.disturbance() == Disturbance.BURST ? plan.rate() * Pace.OpenLoop.BURST_FACTOR : 0;
    pace =
        plan.isPaced()
            ? new Pace.OpenLoop(workload, traffic, plan.rate(), span, rows * PEAK, burstRows)
            : new Pace.Unpaced(
                workload, traffic.batchRows, span, plan.seconds() == 0 ? rows : 0, feeds.size());
  }

  private long endRow(Workload workload, int feed) {
    if (plan.seconds() == 0) {
      return Math.max(firstRows[feed], workload.rowsBefore(feed, plan.endPosition()));
    }
    return plan.isPaced()
        ? firstRows[feed] + workload.rowsBefore(feed, plan.rate() * plan.seconds())
        : NEVER / firstRows.length;
  }

  long endRow(int feed) {
    return endRows[feed];
  }

  /** From 0 to 1: by the clock if the phase is timed, else by this machine's readable rows. */
  double progress() {
    if (plan.seconds() > 0) {
      return (System.nanoTime() - startNanos) / 1e9 / plan.seconds();
    }
    long seen = feeds.stream().mapToLong(f -> f.seenRows() - firstRows[f.id()]).sum();
    long all = feeds.stream().mapToLong(f -> endRows[f.id()] - firstRows[f.id()]).sum();
    return all == 0 ? 1 : (double) seen / all;
  }

  /** Where the waits of a statement that ends before this row are counted. */
  List<Waits> waitsOf(int feed, long row) {
    boolean byClock = plan.seconds() > 0 && !plan.isPaced();
    boolean last = byClock ? progress() >= LAST_QUARTER : row > lastQuarterRow(feed);
    return last ? List.of(whole, lastQuarter) : List.of(whole);
  }

  private long lastQuarterRow(int feed) {
    return firstRows[feed] + (long) ((endRows[feed] - firstRows[feed]) * LAST_QUARTER);
  }

  /** Counts the rows that are late although no reader has seen them yet. */
  void countOverdue() {
    if (pace instanceof Pace.OpenLoop paced) {
      long before = System.nanoTime() - PROMISE_NANOS;
      long all = 0;
      long last = 0;
      for (Feed feed : feeds) {
        long seen = feed.seenRows();
        long due = seen + paced.dueBy(feed.id(), seen, endRows[feed.id()] - seen, before);
        all += due - seen;
        last += Math.max(0, due - Math.max(seen, lastQuarterRow(feed.id())));
      }
      whole.overdueRows = all;
      lastQuarter.overdueRows = last;
    }
  }
}

package winnow.lab.bench;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Pause;
import winnow.lab.larchmere.FeedRows;
import winnow.lab.larchmere.Report;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Workload;

/** One run of the workload, from empty tables to checked totals. */
final class Run {
  private static final long PROMISE_MILLIS = 5000;
  private static final double HELD_PERCENT = 99.9;
  private static final long TAIL_PATIENCE_MILLIS = 120_000;
  private static final int AUDIT_TIMEOUT_SECONDS = 900;
  private static final int SAMPLE_MILLIS = 100;
  private static final int BURST_SECONDS = 10;

  private final Target target;
  private final Workload workload;
  private final TrafficOptions traffic;
  private final Figures figures = new Figures();
  private final Map<Integer, Feed> feeds = new TreeMap<>();
  private final AtomicLongArray acknowledged;
  private final AtomicLongArray readable;
  private final AtomicLong furtherDuplicates = new AtomicLong();
  private final Questions questions;
  private final Monitor monitor;
  private final NodeLoads loads;
  private final long rows;
  private final long measuredFrom;
  private final double rowsPerWinner;

  /** Creates the tables. */
  Run(Target target, Shape wanted, TrafficOptions traffic) throws SQLException {
    this.target = target;
    this.traffic = traffic;
    try (Client client = client(0, AUDIT_TIMEOUT_SECONDS)) {
      workload = new Workload(Tables.create(client, wanted, traffic.parts, traffic.part));
    }
    rows = workload.shape().rows();
    if (traffic.history >= rows || traffic.part >= traffic.parts) {
      throw new IllegalArgumentException(
          "--history must be under --rows, and --part under --parts");
    }
    measuredFrom = Math.max(traffic.history, rows / 4 * 3);
    rowsPerWinner = (double) rows / LongStream.of(workload.finalWinners()).sum();
    acknowledged = new AtomicLongArray(workload.shape().feeds());
    readable = new AtomicLongArray(workload.shape().feeds());
    questions = new Questions(workload, readable::get, figures);
    monitor = new Monitor(target.own(), this::readableRows, figures);
    loads = new NodeLoads(target.endpoints());
    int[] local =
        IntStream.range(0, readable.length())
            .filter(f -> f % traffic.parts == traffic.part)
            .toArray();
    for (int feed : local) {
      int[] others =
          IntStream.of(local)
              .filter(other -> other != feed && workload.tableOf(other) == workload.tableOf(feed))
              .toArray();
      Client client = client(feed, traffic.timeoutSeconds);
      feeds.put(feed, new Feed(workload, feed, others, acknowledged, client, figures));
    }
  }

  private Client client(int node, int timeoutSeconds) {
    return new Client(target.endpoints(), node, timeoutSeconds);
  }

  Figures figures() {
    return figures;
  }

  Monitor monitor() {
    return monitor;
  }

  private long readableRows() {
    return Math.round(
        IntStream.range(0, readable.length()).mapToLong(readable::get).sum() * rowsPerWinner);
  }

  /** Sends every row, and then checks the answers and the totals. */
  void stream() throws SQLException {
    System.out.println("Streaming " + workload.shape().describe());
    try (Crew crew = new Crew();
        Client client = client(0, AUDIT_TIMEOUT_SECONDS)) {
      try (Readers readers =
          new Readers(target.endpoints(), traffic.readers / traffic.parts, crew)) {
        crew.await(
            feeds.values().stream().map(feed -> crew.start("connect", feed::connect)).toList());
        if (traffic.part == 0) {
          loads.connect(crew);
        }
        Tables.awaitParts(client, traffic.parts, traffic.part);
        sendAll(crew, readers);
      } finally {
        feeds.values().forEach(Feed::close);
      }
      System.out.println("Checking the answers against the generator's");
      audit(client);
    }
  }

  private void sendAll(Crew crew, Readers readers) {
    monitor.sample();
    List<CompletableFuture<?>> tails = new ArrayList<>();
    for (int table = 0; table < workload.shape().tables(); table++) {
      tails.add(follow(crew, table));
    }
    CompletableFuture<?> watch = crew.start("monitor", () -> watch(tails));
    CompletableFuture<?> disturbance = crew.start("disturbance", this::disturb);
    CompletableFuture<?> meters = crew.start("meters", () -> readMeters(crew));
    if (traffic.history > 0) {
      send(
          crew,
          new Pace.Unpaced(workload, traffic.batchRows, 0, traffic.history, feeds.size()),
          traffic.history);
    }
    readers.activate(
        traffic.activeReaders / traffic.parts,
        traffic.thinkMillis,
        false,
        () -> readable.get(0) > 1,
        questions,
        figures);
    send(crew, measuredPace(), rows);
    crew.await(List.of(watch, disturbance, meters));
  }

  private CompletableFuture<?> follow(Crew crew, int table) {
    Tail tail = new Tail(workload, table, feeds, readable, figures);
    // Many tables share one budget of polls, up to a point.
    long pollMillis = (long) traffic.pollMillis * Math.min(10, workload.shape().tables());
    return crew.start(
        "tail",
        () -> {
          try (Client client = client(table + traffic.part, traffic.timeoutSeconds)) {
            tail.follow(client, pollMillis, TAIL_PATIENCE_MILLIS);
          }
        });
  }

  private void watch(List<CompletableFuture<?>> tails) {
    boolean done = false;
    while (!done) {
      Pause.millis(SAMPLE_MILLIS);
      done = tails.stream().allMatch(CompletableFuture::isDone);
      monitor.sample();
      figures.measuring = !done && readableRows() >= measuredFrom;
    }
  }

  private long peak() {
    return measuredFrom + (rows - measuredFrom) / 8;
  }

  private void awaitReadable(long count) {
    while (readableRows() < count) {
      Pause.millis(SAMPLE_MILLIS);
    }
  }

  /** The second reading starts early, so that it is over before the nodes fall idle. */
  private void readMeters(Crew crew) {
    if (traffic.part == 0) {
      awaitReadable(measuredFrom);
      loads.begin(crew);
      awaitReadable(rows - (rows - measuredFrom) / 8);
      loads.end(crew);
    }
  }

  private void disturb() throws SQLException {
    awaitReadable(peak());
    if (traffic.part == 0) {
      furtherDuplicates.set(
          traffic.disturbance.apply(
              target, workload, traffic.disturbanceRows, acknowledged::get, figures));
    }
  }

  private Pace measuredPace() {
    if (traffic.rate == 0) {
      return new Pace.Unpaced(workload, traffic.batchRows, traffic.history, rows, feeds.size());
    }
    long burstRows = traffic.disturbance == Disturbance.BURST ? traffic.rate * BURST_SECONDS : 0;
    return new Pace.OpenLoop(
        workload,
        traffic,
        traffic.history,
        System.nanoTime(),
        (double) peak(),
        (double) (peak() + burstRows));
  }

  private void send(Crew crew, Pace pace, long end) {
    crew.await(
        feeds.values().stream()
            .map(feed -> crew.start("feed", () -> feed.send(traffic.way, pace, end, measuredFrom)))
            .toList());
  }

  private void audit(Client client) throws SQLException {
    client.retrying(connection -> questions.aggregate(connection, "trades", Report.R1, 0));
    questions.checkAnswers(client);
    long winners = LongStream.of(workload.finalWinners()).sum();
    figures.check("winners", countAll(client, "", ""), winners);
    if (traffic.parts == 1) {
      long again = figures.rowsSentAgain.sum();
      checkWithin(
          "excluded rows",
          countAll(client, "excluded.", ""),
          rows - winners + furtherDuplicates.get(),
          again);
      checkWithin(
          "differing rows",
          countAll(client, "excluded.", " WHERE _differs"),
          sent(FeedRows::differing),
          again);
    }
  }

  long sent(ToLongFunction<FeedRows> quantity) {
    return feeds.values().stream().map(Feed::rows).mapToLong(quantity).sum();
  }

  /** A statement that was cut off and sent again may have been stored twice. */
  private void checkWithin(String what, long count, long least, long sentAgain) {
    figures.check(what, count, Math.clamp(count, least, least + sentAgain));
  }

  private long countAll(Client client, String schema, String condition) throws SQLException {
    long count = 0;
    for (int table = 0; table < workload.shape().tables(); table++) {
      String sql = "SELECT count(*) FROM " + schema + Workload.tableName(table) + condition;
      count += client.number(sql);
    }
    return count;
  }

  /** Prints the figures of the measured part, and returns whether every answer was right. */
  boolean print() {
    System.out.printf(
        "%nRows %,d to %,d, %s keys, seed %d:%n",
        measuredFrom, rows, workload.shape().keys(), workload.shape().seed());
    monitor.print(measuredFrom, rows);
    loads.print();
    for (Report report : Report.values()) {
      Figures.label(report.title())
          .printf("%s (%d)%n", figures.waits(report), figures.waits(report).count());
    }
    Figures.label("whole run, acknowledged").printf("%s%n", figures.everDueToAcknowledged);
    Figures.label("whole run, then readable").printf("%s%n", figures.everAcknowledgedToReadable);
    Figures.label("failures")
        .printf(
            "%d reads failed, %d rows sent again%n",
            figures.failedReads.sum(), figures.rowsSentAgain.sum());
    Figures.label("longest without news")
        .printf("%d ms%n", figures.longestStallNanos.get() / 1_000_000);
    Figures.label("due to acknowledged").printf("%s%n", figures.dueToAcknowledged);
    Figures.label("acknowledged to readable").printf("%s%n", figures.acknowledgedToReadable);
    Figures.label("due to readable").printf("%s%n", figures.dueToReadable);
    boolean right = figures.printVerdict();
    double inTime = figures.dueToReadable.percentWithin(PROMISE_MILLIS);
    Figures.label("achieved rate")
        .printf(
            "%.0f rows/s (%.0f over the whole run)%n",
            monitor.rowsPerSecond(measuredFrom, rows), monitor.rowsPerSecond(0, rows));
    if (traffic.rate > 0) {
      Figures.label(inTime >= HELD_PERCENT ? "held rate" : "NOT HELD")
          .printf("%d rows/s: %.3f%% readable within 5 s of due%n", traffic.rate, inTime);
    }
    return right;
  }
}

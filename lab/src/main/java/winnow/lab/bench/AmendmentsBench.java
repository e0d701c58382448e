package winnow.lab.bench;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.cluster.Latency;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.EventRows;
import winnow.lab.larchmere.Report;
import winnow.lab.larchmere.Shape;
import winnow.lab.larchmere.Spelling;
import winnow.lab.larchmere.Trade;
import winnow.lab.larchmere.Workload;

/** {@code winnow bench amendments}. */
@Command(
    name = "amendments",
    sortOptions = false,
    description =
        "Loads trades with amendments and cancels, and times reports on their latest rows.")
final class AmendmentsBench implements Callable<Integer> {
  private static final int FEEDS = 10;
  private static final int RESEND_EVERY = 200;
  private static final int TIMEOUT_SECONDS = 600;
  private static final int FREEZING_MILLIS = 5000;
  private static final List<String> TIMED = List.of("events", "latest.events");
  private static final String POSITIONS =
      "SELECT symbol, sum(CASE WHEN side = 'BUY' THEN quantity ELSE -quantity END) FROM %s WHERE account = ? GROUP BY symbol";

  /** The latest rows in plain SQL, helped by knowing that every trade begins at version 1. */
  private static final String BY_JOIN =
      "(SELECT * FROM events e WHERE NOT cancelled AND NOT EXISTS (SELECT FROM events a"
          + " WHERE a.version > 1 AND a.trade_id = e.trade_id AND a.version > e.version)) joined";

  /** In the SQL, %s takes the table. */
  private record Question(String title, String sql, Function<Trade, List<Object>> arguments) {}

  @Option(names = "--rows", converter = Count.class, description = "Rows to load first.")
  long rows = 20_000_000;

  @Option(names = "--amended", description = "The percentage of rows that amend or cancel a trade.")
  double amendedPercent = 3;

  @Option(
      names = "--rate",
      converter = Count.class,
      description = "Rows a second beside a second timing of the reports; 0 for none.")
  long rate = 500_000;

  @Option(names = "--keys", description = "The key's shape: venue, random or long.")
  Shape.Keys keys = Shape.Keys.RANDOM;

  @Option(names = "--repeats", description = "Timed runs of each report, after as many untimed.")
  int repeats = 20;

  @Option(names = "--plain", description = "Only loads the rows, into a table without versions.")
  boolean plain;

  @Option(names = "--seed", description = "Repeats a run's rows. New for each run.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Mixin ClusterOptions cluster = new ClusterOptions();

  private final Figures figures = new Figures();

  @Override
  public Integer call() throws Exception {
    return Target.run(cluster, this::measure);
  }

  private boolean measure(Target target) throws SQLException {
    Workload workload = new Workload(new Shape(seed, rows, keys, FEEDS, 0, 0, RESEND_EVERY, 1, 0));
    EventFeeds feeds = new EventFeeds(target.endpoints(), workload, amendedPercent / 100);
    try (Connection reader = target.endpoints().connect(0, TIMEOUT_SECONDS)) {
      Sql.execute(reader, EventRows.createTable("events", !plain));
      load(target, feeds);
      if (plain) {
        return true;
      }
      Sql.execute(reader, ReportsBench.CACHE_OFF + "; SET statement_timeout = 0");
      timeReports("At rest", reader, workload, feeds);
      if (rate > 0) {
        long before = feeds.rowsSent();
        long startNanos = System.nanoTime();
        feeds.start(Long.MAX_VALUE, rate);
        timeReports("Beside the feeds", reader, workload, feeds);
        feeds.stop();
        Figures.label("the feeds")
            .printf(
                "%,.0f rows/s%n",
                1e9
                    * (double) (feeds.rowsSent() - before)
                    / (double) (System.nanoTime() - startNanos));
      }
      compareWithJoins(reader, workload, feeds);
      figures.check(
          "totals",
          Sql.rows(reader, Report.R1.sql("latest.events", false)),
          List.of(feeds.totals()));
    }
    return figures.printVerdict();
  }

  private void load(Target target, EventFeeds feeds) {
    double cpuBefore = cpuSeconds(target);
    long startNanos = System.nanoTime();
    feeds.start(rows, 0);
    feeds.await();
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    Pause.millis(FREEZING_MILLIS);
    Figures.label("loaded")
        .printf(
            "%,d rows, %s%% amendments, %,.0f rows/s%n",
            rows, amendedPercent, (double) rows / seconds);
    if (target.own() != null) {
      Figures.label("all nodes' CPU")
          .printf("%.2f s per M rows%n", 1e6 * (cpuSeconds(target) - cpuBefore) / (double) rows);
    }
  }

  private static double cpuSeconds(Target target) {
    ProcessCluster own = target.own();
    return own == null
        ? 0
        : IntStream.range(0, own.nodes())
            .mapToObj(
                node -> own.process(node).flatMap(process -> process.info().totalCpuDuration()))
            .mapToDouble(time -> (double) time.orElse(Duration.ZERO).toMillis() / 1000)
            .sum();
  }

  private static List<Question> questions(Workload workload) {
    List<Question> all = new ArrayList<>();
    for (Report report : Report.values()) {
      all.add(
          new Question(
              report.title(),
              report.sql("%s", false),
              trade ->
                  switch (report) {
                    case R1 -> List.of();
                    case R2, R3 ->
                        List.of(
                            Spelling.midnight(trade.keyDay()),
                            Spelling.midnight(trade.keyDay() + 1));
                    case R4 -> List.of(Spelling.key(workload, trade));
                    case R5 -> List.of(Spelling.account(trade.account()));
                  }));
    }
    all.add(new Question("an account's positions", POSITIONS, all.getLast().arguments));
    return all;
  }

  private void timeReports(String title, Connection reader, Workload workload, EventFeeds feeds)
      throws SQLException {
    System.out.printf("%n%s, in ms:%n", title);
    Figures.label("").printf("%14s%14s%8s%14s%n", "events", "latest.events", "ratio", "its first");
    SplittableRandom random = new SplittableRandom(seed);
    for (Question question : questions(workload)) {
      long startNanos = System.nanoTime();
      ask(reader, question, "latest.events", feeds.anyTrade(random));
      double first = (double) (System.nanoTime() - startNanos) / 1e6;
      Latency[] waits = {new Latency(), new Latency()};
      for (int run = -repeats; run < repeats; run++) {
        Trade trade = feeds.anyTrade(random);
        // The second of two scans finds its data in the processor's caches, so take turns.
        for (int turn = run; turn < run + 2; turn++) {
          startNanos = System.nanoTime();
          ask(reader, question, TIMED.get(turn & 1), trade);
          waits[turn & 1].record(System.nanoTime() - startNanos, run < 0 ? 0 : 1);
        }
      }
      double all = waits[0].millisAt(50);
      double latest = waits[1].millisAt(50);
      Figures.label(question.title)
          .printf("%14.1f%14.1f%8.2f%14.1f%n", all, latest, latest / all, first);
    }
  }

  private void compareWithJoins(Connection reader, Workload workload, EventFeeds feeds)
      throws SQLException {
    System.out.printf("%nThe same answers by a join against the amendments, in ms:%n");
    SplittableRandom random = new SplittableRandom(seed);
    for (Question question : questions(workload)) {
      Latency waits = new Latency();
      for (int run = 0; run < 3; run++) {
        Trade trade = feeds.anyTrade(random);
        long startNanos = System.nanoTime();
        List<String> expected = ask(reader, question, BY_JOIN, trade);
        waits.record(System.nanoTime() - startNanos, 1);
        figures.check(
            question.title,
            sorted(ask(reader, question, "latest.events", trade)),
            sorted(expected));
      }
      Figures.label(question.title).printf("%14.1f%n", waits.millisAt(50));
    }
  }

  private static List<String> sorted(List<String> answer) {
    return answer.stream().sorted().toList();
  }

  private static List<String> ask(Connection reader, Question question, String table, Trade trade)
      throws SQLException {
    try (PreparedStatement statement = reader.prepareStatement(question.sql.formatted(table))) {
      List<Object> arguments = question.arguments.apply(trade);
      for (int i = 0; i < arguments.size(); i++) {
        statement.setObject(i + 1, arguments.get(i));
      }
      return Sql.rows(statement.executeQuery());
    }
  }
}

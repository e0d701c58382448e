package winnow.lab.bench;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Count;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.KeptViews;
import winnow.lab.cluster.Latency;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;

/** {@code winnow bench positions}. */
@Command(
    name = "positions",
    sortOptions = false,
    description =
        "Reads positions from a materialized view, beside feeds that amend and cancel trades.")
final class PositionsBench implements Callable<Integer> {
  private static final String ONE_ACCOUNT = "SELECT * FROM positions WHERE account = ";
  private static final String WHOLE =
      "SELECT count(*), sum(abs(quantity)), max(amount) FROM positions";
  private static final int TIMEOUT_SECONDS = 300;
  private static final int CHECK_MILLIS = 3000;

  @Option(names = "--rows", converter = Count.class, description = "Rows to load first.")
  long rows = 20_000_000;

  @Option(names = "--rate", converter = Count.class, description = "Rows a second afterwards.")
  long rate = 500_000;

  @Option(
      names = "--amended",
      description = "The share of rows that amend or cancel. With 0 the table has no versions.")
  double amended = 0.03;

  @Option(names = "--readers", description = "Connections that ask for one account.")
  int readers = 3000;

  @Option(names = "--asks", description = "How many times a second they ask, together.")
  int asks = 5000;

  @Option(names = "--seconds", description = "The length of each phase.")
  int seconds = 20;

  @Option(names = "--seed", description = "Repeats a run's rows. New for each run.")
  long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  @Mixin ClusterOptions cluster = new ClusterOptions();

  private final Figures figures = new Figures();
  private volatile Latency waits = new Latency();
  private volatile boolean reading;

  @Override
  public Integer call() throws Exception {
    return Target.run(cluster, this::measure);
  }

  private boolean measure(Target target) throws SQLException {
    Fills fills = new Fills(target.endpoints(), "fills", seed, amended);
    try (Connection db = target.endpoints().connect(0, TIMEOUT_SECONDS);
        Crew crew = new Crew()) {
      Sql.execute(db, fills.createTable());
      Figures.label("loaded").printf("%,d rows, seed %d%n", fills.send(rows, Long.MAX_VALUE), seed);
      feed("settling", target, fills);
      feed("without the view", target, fills);
      long start = System.nanoTime();
      Sql.execute(db, "CREATE MATERIALIZED VIEW positions AS " + fills.positionsQuery());
      CompletableFuture<?> made =
          crew.start(
              "view",
              () -> {
                KeptViews.await(db, Math.min(3, target.endpoints().size()));
                Figures.checked(start, "The view is made");
              });
      feed("while it is made", target, fills);
      crew.await(List.of(made));
      feed("with the view", target, fills);

      reading = true;
      CompletableFuture<?> whole = crew.start("whole", () -> readWhole(db));
      feed("beside whole reads", target, fills);
      reading = false;
      crew.await(List.of(whole));

      readAccounts(target, fills, crew, db);
      checkAll(db, fills);
    }
    return figures.printVerdict();
  }

  private void feed(String phase, Target target, Fills fills) {
    long start = System.nanoTime();
    double before = cpuSeconds(target.own());
    double sent = (double) fills.send(rate * seconds, rate);
    Figures.label(phase)
        .printf(
            "%,.0f rows/s, %.2f CPU-s per M rows%n",
            sent * 1e9 / (double) (System.nanoTime() - start),
            (cpuSeconds(target.own()) - before) * 1e6 / sent);
  }

  private static double cpuSeconds(@Nullable ProcessCluster nodes) {
    return nodes == null
        ? Double.NaN
        : IntStream.range(0, nodes.nodes())
            .mapToDouble(
                node ->
                    nodes
                            .process(node)
                            .flatMap(process -> process.info().totalCpuDuration())
                            .orElseThrow()
                            .toMillis()
                        / 1e3)
            .sum();
  }

  private void readWhole(Connection db) throws SQLException {
    Map<String, Latency> times = Map.of("on", new Latency(), "off", new Latency());
    for (int turn = 0; reading; turn++) {
      String cache = turn % 5 == 2 ? "off" : "on";
      Sql.execute(db, "SET winnow.cache = " + cache);
      Pause.millis(ThreadLocalRandom.current().nextInt(1000));
      long start = System.nanoTime();
      Sql.rows(db, WHOLE);
      Objects.requireNonNull(times.get(cache)).record(System.nanoTime() - start, 1);
    }
    Sql.execute(db, "RESET winnow.cache");
    Figures.label("the whole view, kept").println(times.get("on"));
    Figures.label("the whole view, computed").println(times.get("off"));
  }

  private void readAccounts(Target target, Fills fills, Crew crew, Connection db)
      throws SQLException {
    List<Connection> connections = new ArrayList<>();
    for (int reader = 0; reader < readers; reader++) {
      connections.add(target.endpoints().connect(reader, TIMEOUT_SECONDS));
    }
    reading = true;
    List<CompletableFuture<?>> jobs = new ArrayList<>();
    connections.forEach(connection -> jobs.add(crew.start("reader", () -> ask(connection))));
    jobs.add(crew.start("check", () -> checkAccounts(db)));
    feed("while readers warm up", target, fills);
    Latency measured = new Latency();
    waits = measured;
    long start = System.nanoTime();
    feed("beside readers", target, fills);
    double perSecond = (double) measured.count() * 1e9 / (double) (System.nanoTime() - start);
    reading = false;
    crew.await(jobs);
    Figures.label("one account").printf("%,.0f a second; %s%n", perSecond, measured);
  }

  /** A reader asks at even times, and leaves out those at which it is still waiting. */
  private void ask(Connection connection) throws SQLException {
    RandomGenerator random = ThreadLocalRandom.current();
    long pauseNanos = 1_000_000_000L * readers / asks;
    try (connection;
        PreparedStatement query = connection.prepareStatement(ONE_ACCOUNT + "?")) {
      for (long due = System.nanoTime() + random.nextLong(pauseNanos);
          reading;
          due += pauseNanos * (1 + (System.nanoTime() - due) / pauseNanos)) {
        Pause.until(due);
        query.setString(1, "A" + random.nextInt(Fills.ACCOUNTS));
        query.executeQuery().close();
        waits.record(System.nanoTime() - due, 1);
      }
    }
  }

  /**
   * Now and then, compares an account's kept positions with those computed at the same watermark.
   */
  private void checkAccounts(Connection db) throws SQLException {
    while (reading) {
      String query =
          ONE_ACCOUNT + "'A" + ThreadLocalRandom.current().nextInt(1000) + "' ORDER BY symbol";
      Sql.execute(db, "BEGIN");
      List<String> kept = Sql.rows(db, query);
      Sql.execute(db, "SET winnow.cache = off");
      figures.check(query, kept, Sql.rows(db, query));
      Sql.execute(db, "COMMIT; RESET winnow.cache");
      Pause.millis(CHECK_MILLIS);
    }
  }

  private void checkAll(Connection db, Fills fills) throws SQLException {
    Sql.execute(db, "SET winnow.fresh = on; BEGIN; DECLARE everything CURSOR FOR TABLE positions");
    long groups = 0;
    String fetch = "FETCH 50000 FROM everything";
    for (List<String> some = Sql.rows(db, fetch); !some.isEmpty(); some = Sql.rows(db, fetch)) {
      groups += some.size();
      for (String row : some) {
        String[] keys = row.split("\\|", 3);
        figures.check("a position", row, fills.position(keys[0], keys[1]));
      }
    }
    figures.check("the number of positions", groups, fills.groups());
    Figures.label("the view")
        .printf(
            "%,d groups in %,d MB%n",
            groups,
            Sql.number(db, "SELECT max(bytes) FROM sys.materialized_views WHERE name = 'positions'")
                >> 20);
  }
}

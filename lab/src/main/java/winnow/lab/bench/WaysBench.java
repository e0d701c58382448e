package winnow.lab.bench;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Endpoints;
import winnow.lab.cluster.Pause;
import winnow.lab.cluster.ProcessCluster;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.Way;
import winnow.lab.oracle.Postgres;

/** {@code winnow bench ways}. */
@Command(
    name = "ways",
    sortOptions = false,
    description = "Times every way in on several tables, beside PostgreSQL, and compares the rows.")
final class WaysBench implements Callable<Integer> {
  private static final String SETTINGS =
      "shared_buffers=2GB max_wal_size=2GB wal_level=minimal max_wal_senders=0 wal_buffers=64MB"
          + " max_connections=1000 timezone=UTC";
  private static final int REFERENCE_BATCH_ROWS = 10_000;
  private static final int PATIENCE_POLLS = 12_000;

  @Option(names = "--layouts", split = ",", description = "${COMPLETION-CANDIDATES}.")
  List<Layout> layouts = List.of(Layout.values());

  @Option(names = "--ways", split = ",", description = "${COMPLETION-CANDIDATES}.")
  List<Way> ways = List.of(Way.values());

  @Option(names = "--scale", description = "Multiplies each table's rows, about 100 MB of them.")
  double scale = 1;

  @Option(names = "--batch", description = "Rows in a statement.")
  int batchRows = 10_000;

  @Option(names = "--sessions", description = "Statements in progress at once.")
  int sessions = 4;

  @Option(names = "--warm-ups", description = "Untimed loads into Winnow before each timed one.")
  int warmUps = 2;

  @Option(names = "--alone", description = "Does not time PostgreSQL.")
  boolean alone;

  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws Exception {
    long seed = new SplittableRandom().nextLong(1_000_000_000);
    try (Postgres postgres = Postgres.start(SETTINGS.split(" "))) {
      return Target.run(
          cluster,
          target -> {
            System.out.printf(
                "Seed %d%n%-22s%14s%10s%14s%n", seed, "", "rows/s", "CPU-s/M", "PostgreSQL");
            boolean right = true;
            for (Layout layout : layouts) {
              right &= measure(layout, new SplittableRandom(seed), target, postgres.endpoints());
            }
            System.out.println(
                right ? "Every table held the right rows." : "Some rows were WRONG.");
            return right;
          });
    }
  }

  private boolean measure(Layout layout, SplittableRandom random, Target target, Endpoints peer)
      throws Exception {
    int count = Math.max(1, (int) (layout.usualRows * scale));
    List<List<@Nullable String>> rows =
        IntStream.range(0, count).mapToObj(row -> layout.row(row, random)).toList();
    load(peer, layout, Delivery.cut(rows, REFERENCE_BATCH_ROWS, Delivery::insert), count);
    long expected = digest(peer);
    boolean right = true;
    for (Way way : ways) {
      List<Delivery> deliveries;
      try (Connection reference = peer.connect(0)) {
        deliveries = Delivery.of(way, rows, batchRows, reference);
      }
      for (int warmUp = 0; warmUp < warmUps; warmUp++) {
        load(target.endpoints(), layout, deliveries, count);
      }
      double cpuBefore = cpuSeconds(target.own());
      double rate = load(target.endpoints(), layout, deliveries, count);
      double cpu = (cpuSeconds(target.own()) - cpuBefore) * 1e6 / count;
      boolean same = digest(target.endpoints()) == expected;
      System.out.printf(
          "%-22s%,14.0f%10.2f%14s%s%n",
          (layout + ", " + way).toLowerCase(Locale.ROOT),
          rate,
          cpu,
          alone ? "" : "%,.0f".formatted(load(peer, layout, deliveries, count)),
          same ? "" : "  WRONG");
      right &= same;
    }
    return right;
  }

  /** Fills a new table, and returns the rows a second until the last was readable. */
  private double load(Endpoints server, Layout layout, List<Delivery> deliveries, int rows)
      throws SQLException {
    List<Connection> connections = new ArrayList<>();
    try (Crew crew = new Crew()) {
      for (int session = 0; session < sessions; session++) {
        connections.add(server.connect(session));
      }
      Connection first = connections.getFirst();
      Sql.execute(first, "DROP TABLE IF EXISTS ways");
      Sql.execute(first, "CREATE TABLE ways (" + layout.columns + ")");
      Queue<Delivery> left = new ConcurrentLinkedQueue<>(deliveries);
      long start = System.nanoTime();
      crew.await(
          connections.stream().map(one -> crew.start("feed", () -> send(left, one))).toList());
      for (int poll = 0; Sql.number(first, "SELECT count(*) FROM ways") < rows; poll++) {
        if (poll == PATIENCE_POLLS) {
          throw new IllegalStateException("acknowledged rows never became readable");
        }
        Pause.millis(5);
      }
      return rows * 1e9 / (System.nanoTime() - start);
    } finally {
      for (Connection connection : connections) {
        connection.close();
      }
    }
  }

  private static void send(Queue<Delivery> left, Connection connection)
      throws SQLException, IOException {
    for (Delivery next = left.poll(); next != null; next = left.poll()) {
      next.send(connection);
    }
  }

  /** The same for the same rows in any order. */
  private static long digest(Endpoints server) throws SQLException {
    try (Connection connection = server.connect(0)) {
      Sql.execute(connection, "SET TimeZone = 'UTC'");
      return Delivery.messages(connection, Way.TEXT).stream()
          .mapToLong(line -> new SplittableRandom(Arrays.hashCode(line)).nextLong())
          .sum();
    }
  }

  private static double cpuSeconds(@Nullable ProcessCluster own) {
    return own == null
        ? Double.NaN
        : IntStream.range(0, own.nodes())
                .mapToObj(own::process)
                .flatMap(process -> process.flatMap(one -> one.info().totalCpuDuration()).stream())
                .mapToLong(Duration::toNanos)
                .sum()
            / 1e9;
  }
}

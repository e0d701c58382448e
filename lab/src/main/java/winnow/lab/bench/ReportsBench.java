package winnow.lab.bench;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Latency;
import winnow.lab.cluster.Sql;
import winnow.lab.larchmere.Report;

/** {@code winnow bench reports}. */
@Command(
    name = "reports",
    sortOptions = false,
    description = "Times R1 to R5 one at a time, on the table that a run left or on a new one.")
final class ReportsBench implements Callable<Integer> {
  static final String CACHE_OFF = "SET winnow.cache = off";
  private static final int TIMEOUT_SECONDS = 600;

  @Option(names = "--repeats", description = "Timed runs of each report, after as many untimed.")
  int repeats = 20;

  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws Exception {
    return Target.run(cluster, target -> measure(target, Loaded.of(target, workload.shape())));
  }

  private boolean measure(Target target, Loaded loaded) throws SQLException {
    System.out.printf("%nMedian and worst ms on %,d rows:%n", loaded.workload().shape().rows());
    Figures.label("").printf("%18s%18s%18s%n", "no cache", "raw.trades", "repeated, cached");
    try (Connection cold = target.endpoints().connect(0, TIMEOUT_SECONDS);
        Connection warm = target.endpoints().connect(0, TIMEOUT_SECONDS);
        Client client = new Client(target.endpoints(), 0, TIMEOUT_SECONDS)) {
      Sql.execute(cold, CACHE_OFF);
      for (Report report : Report.values()) {
        Latency[] waits = {new Latency(), new Latency(), new Latency()};
        for (int run = -repeats; run < repeats; run++) {
          long seed = loaded.workload().shape().seed() + run;
          int times = run < 0 ? 0 : 1;
          // The second of two scans finds its data in the processor's caches, so take turns.
          for (int turn = 0; turn < 2; turn++) {
            int raw = (run + turn) & 1;
            waits[raw].record(
                ask(loaded, cold, raw == 1 ? "raw.trades" : "trades", report, seed), times);
          }
          ask(loaded, warm, "trades", report, seed);
          waits[2].record(ask(loaded, warm, "trades", report, seed), times);
        }
        Figures.label(report.title())
            .printf("%s%s%s%n", cell(waits[0]), cell(waits[1]), cell(waits[2]));
      }
      loaded.questions().checkAnswers(client);
    }
    return loaded.figures().printVerdict();
  }

  /** The same seed gives the same parameters. */
  static long ask(Loaded loaded, Connection connection, String table, Report report, long seed)
      throws SQLException {
    Questions questions = loaded.questions();
    SplittableRandom random = new SplittableRandom(seed);
    return report == Report.R4
        ? questions.lookUp(connection, table, questions.anyWinner(random))
        : questions.aggregate(connection, table, report, questions.anyArgument(report, random));
  }

  private static String cell(Latency waits) {
    return "%10.1f %7.1f".formatted(waits.millisAt(50), waits.millisAt(100));
  }
}

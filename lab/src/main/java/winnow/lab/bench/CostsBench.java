package winnow.lab.bench;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Crew;
import winnow.lab.cluster.Latency;
import winnow.lab.larchmere.Report;

/**
 * {@code winnow bench costs}. All connections are to one node, so that about as many JVMs have to
 * warm up in a cluster of any size.
 */
@Command(
    name = "costs",
    sortOptions = false,
    description = "Gives all nodes' CPU and messages for each of R1 to R5, once they are learnt.")
final class CostsBench implements Callable<Integer> {
  private static final int TIMEOUT_SECONDS = 600;
  private static final String USES = "SELECT coalesce(sum(uses), 0)::bigint FROM sys.projections";

  /** What all nodes together spend in a second. */
  private record Rates(double cpuMillis, double messages) {}

  private interface Stretch {
    void run() throws SQLException, InterruptedException;
  }

  @Option(
      names = "--seconds",
      description = "How long each report is timed, after as long untimed.")
  int seconds = 5;

  @Option(names = "--patience", description = "Seconds in which a report has to be learnt.")
  int patienceSeconds = 120;

  @Option(
      names = "--connections",
      description =
          "How many ask at once. With 1, each report pays alone for reading the watermark.")
  int connections = 16;

  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();

  private final List<Client> readers = new ArrayList<>();

  @Override
  public Integer call() throws Exception {
    return Target.run(cluster, target -> measure(target, Loaded.of(target, workload.shape())));
  }

  private boolean measure(Target target, Loaded loaded) throws Exception {
    try (Client client = new Client(target.endpoints(), 0, TIMEOUT_SECONDS);
        NodeLoads loads = new NodeLoads(target.endpoints());
        Crew crew = new Crew()) {
      Questions questions = loaded.questions();
      while (readers.size() < connections) {
        readers.add(client.beside(0));
      }
      System.out.printf(
          "%nOne report, on %d nodes with %,d segments, less what they spend when idle:%n",
          target.endpoints().size(), client.number("SELECT count(*) FROM sys.extents"));
      for (Report report : Report.values()) {
        if (report != Report.R4 && !teach(client, questions, report)) {
          System.out.printf("%s was not learnt in %d s%n", report.title(), patienceSeconds);
        }
        ask(questions, report, seconds, new Latency());
      }
      for (Report report : Report.values()) {
        ask(questions, report, seconds / 2, new Latency());
        Latency waits = new Latency();
        Rates busy = during(loads, crew, () -> ask(questions, report, seconds, waits));
        Rates idle = during(loads, crew, () -> Thread.sleep(Duration.ofSeconds(seconds)));
        double perSecond = (double) waits.count() / seconds;
        Figures.label(report.title())
            .printf(
                "%8.3f CPU-ms, %5.1f messages, p50 %7.2f ms; idle %.2f cores%n",
                (busy.cpuMillis - idle.cpuMillis) / perSecond,
                (busy.messages - idle.messages) / perSecond,
                waits.millisAt(50),
                idle.cpuMillis / 1000);
      }
      questions.checkAnswers(client);
    } finally {
      readers.forEach(Client::close);
    }
    return loaded.figures().printVerdict();
  }

  /** Asks until a projection answers, and says whether one did. */
  private boolean teach(Client client, Questions questions, Report report)
      throws SQLException, InterruptedException {
    long uses = settledUses(client);
    long endNanos = System.nanoTime() + Duration.ofSeconds(patienceSeconds).toNanos();
    while (client.number(USES) == uses && System.nanoTime() < endNanos) {
      ask(questions, report, 1, new Latency());
    }
    return client.number(USES) > uses;
  }

  /** Nodes tell the leader of their uses a little later. */
  private static long settledUses(Client client) throws SQLException, InterruptedException {
    long uses = client.number(USES);
    long before;
    do {
      before = uses;
      Thread.sleep(Duration.ofSeconds(2));
      uses = client.number(USES);
    } while (uses != before);
    return uses;
  }

  private void ask(Questions questions, Report report, int forSeconds, Latency waits) {
    long endNanos = System.nanoTime() + Duration.ofSeconds(forSeconds).toNanos();
    Function<Client, Crew.Job> asking =
        reader ->
            () -> {
              while (System.nanoTime() < endNanos) {
                waits.record(reader.once(questions.draw(report, ThreadLocalRandom.current())), 1);
              }
            };
    try (Crew crew = new Crew()) {
      crew.await(readers.stream().map(one -> crew.start("reader", asking.apply(one))).toList());
    }
  }

  private static Rates during(NodeLoads loads, Crew crew, Stretch stretch)
      throws SQLException, InterruptedException {
    loads.beginPhase(crew);
    stretch.run();
    loads.end(crew);
    return new Rates(loads.perSecond("process.cpu.millis"), loads.perSecond("link.sent.messages"));
  }
}

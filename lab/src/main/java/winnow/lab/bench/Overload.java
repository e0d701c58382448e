package winnow.lab.bench;

import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import winnow.lab.cluster.Client;
import winnow.lab.cluster.Pause;
import winnow.lab.larchmere.Shape;

/** {@code winnow bench overload}. */
@Command(
    name = "overload",
    sortOptions = false,
    description = {
      "Offers many cold nodes far more than they can take, with readers, and then finds the best"
          + " rate that they hold.",
      "Exits with 1 after an election, a node marked down, a watermark still for 5 s, an"
          + " acknowledged row unreadable for 5 s, or under 80%% of that best rate."
    })
final class Overload implements Callable<Integer> {
  private static final double LEAST_SHARE = 0.8;
  private static final int LEAST_FACTOR = 10;
  private static final double STEP = 1.3;

  @Option(names = "--step-seconds", description = "How long each rate is tried; 0 tries none.")
  int stepSeconds = 30;

  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin TrafficOptions traffic = new TrafficOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();

  private boolean passed = true;

  Overload() {
    cluster.nodes = 150;
    cluster.memory = "256m";
    workload.keys = Shape.Keys.VENUE;
    traffic.rate = 5_000_000;
    traffic.seconds = 70;
    traffic.pollMillis = 400;
  }

  @Override
  public Integer call() throws Exception {
    return Target.run(
        cluster,
        target -> {
          awaitSettled(target);
          Run run = new Run(target, workload.shape(), traffic);
          run.play(() -> judge(run));
          return run.figures().printVerdict() && passed;
        });
  }

  private static void awaitSettled(Target target) throws SQLException {
    try (Client client = new Client(target.endpoints(), 0, 30)) {
      while (client.number("SELECT count(*) FROM sys.coverage WHERE settled") == 0
          || client.number("SELECT count(*) FROM sys.nodes WHERE NOT up") > 0) {
        Pause.millis(1000);
      }
    }
  }

  private void judge(Run run) throws SQLException {
    Outcome overload = run.send(Phase.Plan.timed("Overload", traffic.rate, traffic.seconds), true);
    double best = stepSeconds == 0 ? 0 : bestHeld(run, overload.rowsPerSecond());
    Steadiness.Counts counts = overload.steadiness();
    System.out.println();
    gate(counts.elections() == 0, counts.elections() + " elections");
    gate(counts.markedDown() == 0, counts.markedDown() + " nodes marked down");
    gate(
        counts.standstillMillis() < Waits.PROMISE_MILLIS,
        "the watermark was still for at most " + counts.standstillMillis() + " ms");
    double readableMillis = overload.whole().acknowledgedToReadable.millisAt(100);
    gate(
        readableMillis < Waits.PROMISE_MILLIS,
        "an acknowledged row was readable after at most %.0f ms".formatted(readableMillis));
    gate(
        traffic.rate >= LEAST_FACTOR * Math.max(best, overload.rowsPerSecond()),
        "%,d rows/s were offered, which must be ten times what the nodes took"
            .formatted(traffic.rate));
    if (stepSeconds > 0) {
      gate(
          overload.rowsPerSecond() >= LEAST_SHARE * best,
          "%,.0f rows/s under overload; the best rate held without it: %,.0f"
              .formatted(overload.rowsPerSecond(), best));
    }
  }

  /** Climbs from what the overload let through until a rate is not held. 0 if the first is not. */
  private double bestHeld(Run run, double from) throws SQLException {
    double best = 0;
    for (double rate = Math.max(1000, from); ; rate *= STEP) {
      Outcome step = run.send(Phase.Plan.timed("A step", (long) rate, stepSeconds), true);
      if (!step.isHeld()) {
        return best;
      }
      best = Math.max(best, step.rowsPerSecond());
    }
  }

  private void gate(boolean holds, String what) {
    passed &= holds;
    System.out.println((holds ? "ok      " : "FAILED  ") + what);
  }
}

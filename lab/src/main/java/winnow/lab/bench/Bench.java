package winnow.lab.bench;

import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import winnow.lab.heavy.HeavyBench;
import winnow.lab.index.IndexBench;
import winnow.lab.peers.Peers;
import winnow.lab.peers.Shapes;
import winnow.lab.runs.RunsBench;

/** {@code winnow bench}. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Streams the Larchmere workload, checks every answer, and prints its figures.",
    footer = {
      "",
      "Examples:",
      "  winnow bench --rows 100M --rate 1.5M --keys venue",
      "  winnow bench --rate 1.5M --seconds 300 --flood 120",
      "  winnow bench --rate 0 --readers 0 --way binary",
      "  winnow bench --rows 50M --rate 1M --disturb kill_leader"
    },
    subcommands = {
      ReportsBench.class,
      CostsBench.class,
      AmendmentsBench.class,
      HeavyBench.class,
      LookupsBench.class,
      HerdBench.class,
      PositionsBench.class,
      Overload.class,
      RetentionBench.class,
      WaysBench.class,
      Peers.class,
      Shapes.class,
      IndexBench.class,
      RunsBench.class
    })
public final class Bench implements Callable<Integer> {
  @Mixin WorkloadOptions workload = new WorkloadOptions();
  @Mixin TrafficOptions traffic = new TrafficOptions();
  @Mixin ClusterOptions cluster = new ClusterOptions();

  @Override
  public Integer call() throws Exception {
    return Target.run(
        cluster,
        target -> {
          Run run = new Run(target, traffic.shapeOf(workload), traffic);
          Outcome main = run.stream();
          System.out.println();
          if (run.outcomes().size() > 1) {
            run.outcomes().forEach(Outcome::printLine);
          }
          System.out.println("Summary of the main phase:");
          boolean right = run.figures().printVerdict();
          main.printSummary();
          return right;
        });
  }
}

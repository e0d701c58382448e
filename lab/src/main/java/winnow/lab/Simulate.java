package winnow.lab;

import com.google.common.base.Throwables;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import winnow.sim.SimulateScale;
import winnow.sim.Simulation;
import winnow.sim.age.SimulateAge;

/** {@code winnow simulate}. */
@Command(
    name = "simulate",
    subcommands = {SimulateScale.class, SimulateAge.class},
    description = "Runs seeded simulations of a cluster under faults, and checks its invariants.",
    footer = {"%nExamples:", "  winnow simulate --seeds 10000", "  winnow simulate --from 4711"})
public final class Simulate implements Callable<Integer> {
  private static final int FAILURES_SHOWN = 30;

  @Option(names = "--from", description = "The first seed. Default: 0.")
  long from;

  @Option(names = "--seeds", description = "How many. Default: 1, with the nodes' logs.")
  long seeds = 1;

  @Option(names = "--threads", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--nodes", description = "Default: each seed chooses, from 1 to 7.")
  int nodes;

  @Override
  public Integer call() {
    if (seeds > 1) {
      System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
    }
    Map<String, Long> totals = new ConcurrentSkipListMap<>();
    Map<Long, Throwable> failures = run(from, seeds, nodes, threads, totals);
    totals.forEach((name, count) -> System.out.printf("%,15d  %s%n", count, name));
    failures.entrySet().stream()
        .limit(FAILURES_SHOWN)
        .forEach(
            failure -> {
              Throwable cause = failure.getValue();
              System.out.printf(
                  "seed %d: %s%n",
                  failure.getKey(),
                  seeds == 1
                      ? Throwables.getStackTraceAsString(cause)
                      : Throwables.getCausalChain(cause));
            });
    System.out.printf("%d passed, %d failed%n", seeds - failures.size(), failures.size());
    return failures.isEmpty() ? 0 : 1;
  }

  /** Returns the failures by seed, and adds up what happened in the other runs. */
  public static Map<Long, Throwable> run(
      long from, long seeds, int nodes, int threads, Map<String, Long> totals) {
    Map<Long, Throwable> failures = new ConcurrentSkipListMap<>();
    try (ForkJoinPool pool = new ForkJoinPool(threads)) {
      LongStream.range(from, from + seeds)
          .forEach(
              seed ->
                  pool.execute(
                      () -> {
                        try {
                          new Simulation(seed, nodes)
                              .run()
                              .forEach((name, n) -> totals.merge(name, (long) n, Long::sum));
                        } catch (RuntimeException | Error broken) {
                          failures.put(seed, broken);
                        }
                      }));
    }
    return failures;
  }
}

package winnow.query.projection;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.Batch;
import winnow.base.row.Effort;
import winnow.query.exec.Execution;
import winnow.query.exec.Workspace;
import winnow.query.exec.memory.QueryTask;
import winnow.query.plan.Bindings;
import winnow.query.read.ScanCoordinator;
import winnow.query.schedule.Priority;
import winnow.query.schedule.WorkKind;

/**
 * The threads on which a keeper computes. Readers wait for them while they hold their turns, so
 * this work takes none, and has its own limits. None of it waits for another node.
 */
final class KeeperWork {
  /** Work of one sort never waits for a thread behind another. */
  enum Sort {
    /** What readers wait for. */
    STEP(6, false),
    PAGE(8, false),
    LONG_PAGE(8, true),
    GAP(4, true),
    BUILD(4, true),
    COPY(2, false),
    SMALL_MERGE(2, false),
    MERGE(3, true);

    private final int mostThreads;

    /** Whether it shares the cores with the long work of queries. */
    private final boolean takesTurns;

    Sort(int mostThreads, boolean takesTurns) {
      this.mostThreads = mostThreads;
      this.takesTurns = takesTurns;
    }
  }

  /**
   * How a piece of work is run.
   *
   * @param owner as in {@link Places}
   */
  record Job(
      Sort sort, Bindings bindings, Object owner, StopSignal stop, QueryTask.Overseer overseer) {
    Job(Sort sort, Bindings bindings, Object owner, StopSignal stop) {
      this(sort, bindings, owner, stop, _ -> sort.takesTurns);
    }
  }

  private static final int LEAST_THREADS = 2;

  /** A run in the making has a sorter and pages, and a copy an answer. Each may take about this. */
  private static final long BYTES_PER_TRANSFER = 4 << 20;

  /** What is left to the scans that feed them, which on the smallest node is most. */
  private static final long SCAN_BYTES = 12 << 20;

  /** Bound what a keeper has under way between two pieces of work. They start it on its loop. */
  final Places runs;

  final Places copies;

  private final Host host;
  private final Workspace workspace;
  private final Map<Sort, Places> threads = new EnumMap<>(Sort.class);

  KeeperWork(Host host, Workspace workspace, Loop loop) {
    int fitting =
        Math.clamp(
            (workspace.memoryBytes() - SCAN_BYTES) / BYTES_PER_TRANSFER,
            LEAST_THREADS,
            Short.MAX_VALUE);
    runs = new Places(fitting, _ -> loop);
    copies = new Places(fitting, _ -> loop);
    this.host = host;
    this.workspace = workspace;
    for (Sort sort : Sort.values()) {
      String name = "keep-" + sort.name().toLowerCase(Locale.ROOT) + "-";
      threads.put(sort, new Places(threadsFor(sort), thread -> host.loop(name + thread)));
    }
  }

  int threadsFor(Sort sort) {
    return Math.clamp(host.cores(), LEAST_THREADS, sort.mostThreads);
  }

  boolean isAwaited(Sort sort) {
    return Objects.requireNonNull(threads.get(sort)).isAwaited();
  }

  /** Whatever the work has reserved in its execution is freed when it returns. */
  <T> CompletableFuture<T> submit(Job job, Function<Execution, T> work) {
    return Objects.requireNonNull(threads.get(job.sort))
        .run(job.owner, job.stop, () -> CompletableFuture.completedFuture(run(job, work)));
  }

  private <T> T run(Job job, Function<Execution, T> work) {
    WorkKind kind = new WorkKind(Priority.of(job.bindings.settings()), job.sort.name().hashCode());
    Execution execution = workspace.open(job.bindings);
    if (job.sort == Sort.BUILD || job.sort == Sort.MERGE) {
      execution.scratch().markDeferrable();
    }
    Runnable stop = execution.scratch()::stop;
    job.stop.add(stop);
    try (execution;
        QueryTask task = new QueryTask(execution.scratch(), kind, job.overseer)) {
      return task.get(
          () -> {
            Effort.check();
            return work.apply(execution);
          });
    } finally {
      job.stop.remove(stop);
    }
  }

  /** The same for the upkeep of a slice, which is charged with the time. */
  <T> CompletableFuture<T> submit(
      Sort sort, Bindings bindings, KeptSlice slice, Function<Execution, T> work) {
    return submit(new Job(sort, bindings, slice.layout, StopSignal.NEVER), slice, work);
  }

  <T> CompletableFuture<T> submit(Job job, KeptSlice slice, Function<Execution, T> work) {
    return submit(
        job,
        execution -> {
          long startMicros = host.cpuMicros();
          try {
            return work.apply(execution);
          } finally {
            slice.charge(host.cpuMicros() - startMicros);
          }
        });
  }

  /** Hands over each page once the last is dealt with, and closes the read. */
  static CompletableFuture<?> drain(
      ScanCoordinator read, StopSignal stop, Function<List<Batch>, CompletableFuture<?>> take) {
    return stop.during(pull(read, take), read::close).whenComplete((_, _) -> read.close());
  }

  private static CompletableFuture<Boolean> pull(
      ScanCoordinator read, Function<List<Batch>, CompletableFuture<?>> take) {
    return read.next()
        .thenCompose(
            page ->
                page.isEmpty()
                    ? CompletableFuture.completedFuture(true)
                    : take.apply(page.get()).thenCompose(_ -> pull(read, take)));
  }
}

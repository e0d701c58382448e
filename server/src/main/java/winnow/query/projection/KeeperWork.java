package winnow.query.projection;

import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import winnow.base.host.Host;
import winnow.base.row.Batch;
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

  private static final int LEAST_THREADS = 2;

  private final Host host;
  private final Workspace workspace;
  private final Map<Sort, Places> threads = new EnumMap<>(Sort.class);

  KeeperWork(Host host, Workspace workspace) {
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

  /** Whatever the work has reserved in its execution is freed when it returns. */
  <T> CompletableFuture<T> submit(
      Sort sort, Bindings bindings, KeptLayout owner, Function<Execution, T> work) {
    WorkKind kind = new WorkKind(Priority.of(bindings.settings()), sort.name().hashCode());
    return Objects.requireNonNull(threads.get(sort))
        .run(
            owner,
            () -> {
              try (Execution execution = workspace.open(bindings);
                  QueryTask task = new QueryTask(execution.scratch(), kind, _ -> sort.takesTurns)) {
                return CompletableFuture.completedFuture(task.get(() -> work.apply(execution)));
              }
            });
  }

  /** The same for the upkeep of a slice, which is charged with the time. */
  <T> CompletableFuture<T> submit(
      Sort sort, Bindings bindings, KeptSlice slice, Function<Execution, T> work) {
    return submit(
        sort,
        bindings,
        slice.layout,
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
      ScanCoordinator read, Function<List<Batch>, CompletableFuture<?>> take) {
    return pull(read, take).whenComplete((_, _) -> read.close());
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

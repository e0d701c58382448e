package winnow.query.projection;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.query.exec.Aggregation;
import winnow.query.exec.Execution;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/**
 * Makes a run for each of several slices of winners, from one read of any number of rows. As in a
 * {@link SharedStep} the holders send rows, but each page is let go once all slices have taken it.
 */
final class JointRead {
  /** A slice's table of groups is emptied when they take this part of the pool. */
  private static final int POOL_PER_GROUPS = 32;

  private final Keeper keeper;
  private final GroupRun.Span span;

  private JointRead(Keeper keeper, GroupRun.Span span) {
    this.keeper = keeper;
    this.span = span;
  }

  /**
   * The run of each step between two watermarks. Where that fails, the step makes it alone, which
   * evaluates as a scan does and so tells whether the error is real.
   *
   * @param plans those of the steps' slices
   */
  static List<CompletableFuture<GroupRun>> runs(
      Keeper keeper, List<LongStep> steps, List<Plan.Aggregate> plans, long from, long to) {
    CompletableFuture<List<CompletableFuture<GroupRun>>> made =
        CompletableFuture.completedFuture(steps.getFirst())
            .thenApply(first -> new JointRead(keeper, first.span(from, to)).start(steps, plans));
    return IntStream.range(0, steps.size())
        .mapToObj(
            at ->
                made.thenCompose(runs -> runs.get(at))
                    .exceptionallyCompose(_ -> steps.get(at).run(from, to)))
        .toList();
  }

  private List<CompletableFuture<GroupRun>> start(
      List<LongStep> steps, List<Plan.Aggregate> plans) {
    Plan.Scan scan = RowGrouping.commonScan(plans, List.of());
    List<Taker> takers =
        IntStream.range(0, steps.size())
            .mapToObj(at -> new Taker(steps.get(at), plans.get(at), scan))
            .toList();
    Scratch scratch = keeper.workspace().scratch();
    Reservation memory = scratch.reserve();
    LongStep first = steps.getFirst();
    CompletableFuture<Long> read =
        first
            .readRows(
                span.from(),
                span.to(),
                scan,
                page -> hold(page, memory, first).thenCompose(_ -> hand(page, takers)))
            .whenComplete((_, _) -> scratch.close());
    return takers.stream()
        .map(taker -> read.thenCompose(taker::finish).whenComplete((_, _) -> taker.close()))
        .toList();
  }

  private static CompletableFuture<?> hold(List<Batch> page, Reservation memory, LongStep step) {
    long bytes = page.stream().mapToLong(Vectors::heapBytes).sum();
    return memory.tryRequire(bytes)
        ? CompletableFuture.completedFuture(true)
        : step.submit(
            _ -> {
              memory.require(bytes, "a page of rows");
              return true;
            });
  }

  private static CompletableFuture<?> hand(List<Batch> page, List<Taker> takers) {
    return CompletableFuture.allOf(
        takers.stream().map(taker -> taker.take(page)).toArray(CompletableFuture[]::new));
  }

  /** One slice's part. Each call waits for the result of the one before. */
  private final class Taker implements AutoCloseable {
    private final LongStep step;
    private final Plan.Aggregate plan;
    private final Plan.Scan scan;
    private final RunSorter sorter;

    /** Has the table of groups, which outlives each piece of work. */
    private final Execution own;

    private CompletableFuture<?> taken = CompletableFuture.completedFuture(true);
    private @Nullable RowGrouping grouping;

    /** Null before the first page, and once the rows have proved to meet seldom. */
    private @Nullable Aggregation groups;

    Taker(LongStep step, Plan.Aggregate plan, Plan.Scan scan) {
      this.step = step;
      this.plan = plan;
      this.scan = scan;
      sorter = step.newSorter();
      own = keeper.workspace().open(step.bindings());
    }

    /** Never fails. After a failure it takes no more. */
    CompletableFuture<?> take(List<Batch> page) {
      taken = taken.thenCompose(_ -> step.submit(execution -> add(page, execution)));
      return taken.handle((_, _) -> true);
    }

    private boolean add(List<Batch> page, Execution execution) {
      if (grouping == null) {
        grouping = new RowGrouping(plan, scan, own);
        groups = grouping.newGroups();
      }
      if (groups == null) {
        Streams.drain(grouping.statesOfEach(page), states -> sorter.add(states, execution));
        return true;
      }
      grouping.addTo(groups, page);
      if (groups.sizeBytes() >= keeper.workspace().memoryBytes() / POOL_PER_GROUPS) {
        long before = sorter.received();
        passOn(groups, execution);
        boolean seldomMeet =
            RowGrouping.seldomMeet(grouping.takeRowCount(), sorter.received() - before);
        groups = seldomMeet ? null : grouping.newGroups();
      }
      return true;
    }

    private boolean passOn(@Nullable Aggregation table, Execution execution) {
      if (table != null) {
        Streams.drain(table.finish(), states -> sorter.add(states, execution));
      }
      return true;
    }

    CompletableFuture<GroupRun> finish(long rows) {
      return taken
          .thenCompose(_ -> step.submit(execution -> passOn(groups, execution)))
          .thenCompose(_ -> step.finish(sorter, rows, span));
    }

    @Override
    public void close() {
      try (own) {
        sorter.close();
      }
    }
  }
}

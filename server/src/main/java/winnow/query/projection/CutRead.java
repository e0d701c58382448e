package winnow.query.projection;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import winnow.base.row.Batch;
import winnow.base.row.Type;
import winnow.query.exec.Execution;
import winnow.query.exec.Typing;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;
import winnow.query.sql.rel.Rel;

/**
 * One read of a {@link LongStep} that makes a run of winners for each of several cuts. The holders
 * group by the cut too. So a keeper that falls behind asks them for more at a time, and less often.
 */
final class CutRead {
  private final LongStep step;
  private final KeptAggregate stored;
  private final long[] ends;
  private final List<RunSorter> sorters;

  /**
   * @param ends ascending, from the start of the first run to the end of the last
   */
  CutRead(LongStep step, KeptAggregate stored, long[] ends) {
    this.step = step;
    this.stored = stored;
    this.ends = ends;
    sorters =
        IntStream.range(1, ends.length).mapToObj(_ -> step.newSorterOf(ends.length - 1)).toList();
  }

  List<CompletableFuture<GroupRun>> start() {
    KeptAggregate byCut =
        new KeptAggregate(
            stored.table(),
            stored.mode(),
            stored.terms(),
            Rel.concat(stored.keys(), List.of(runAmong(0, sorters.size()))),
            stored.calls());
    CompletableFuture<?> read =
        step.readGroups(
            byCut,
            ends[0],
            ends[ends.length - 1],
            page -> step.submit(execution -> divide(page, execution)));
    return IntStream.range(0, sorters.size())
        .mapToObj(
            at ->
                read.thenCompose(_ -> step.finish(sorters.get(at), ends[at], ends[at + 1]))
                    .whenComplete((_, _) -> sorters.get(at).close()))
        .toList();
  }

  /** Finds a row's run among some, by halving them. */
  private Expr runAmong(int first, int end) {
    if (end - first == 1) {
      return Expr.Literal.of(first, Type.INT8);
    }
    int middle = (first + end) / 2;
    Expr isEarly =
        Typing.call(
            "<", List.of(new Expr.Ref(0, Type.INT8), Expr.Literal.of(ends[middle], Type.INT8)));
    return new Expr.Case(
        List.of(isEarly), List.of(runAmong(first, middle)), runAmong(middle, end), Type.INT8);
  }

  private boolean divide(List<Batch> page, Execution execution) {
    int key = stored.keys().size();
    try (Reservation memory = execution.scratch().reserve()) {
      memory.require(page.stream().mapToLong(Vectors::heapBytes).sum(), "new groups");
      for (Batch groups : page) {
        long[] runs = Vectors.longs(groups.column(key));
        Batch states =
            groups.project(
                IntStream.range(0, groups.columns().size()).filter(at -> at != key).toArray());
        for (long run : Arrays.stream(runs, 0, groups.rows()).distinct().toArray()) {
          int[] rows = IntStream.range(0, groups.rows()).filter(row -> runs[row] == run).toArray();
          sorters.get((int) run).add(RowCopies.gather(states, rows, rows.length), execution);
        }
      }
    }
    return true;
  }
}

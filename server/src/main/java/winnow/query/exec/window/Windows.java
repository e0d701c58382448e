package winnow.query.exec.window;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Footprint;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Sorter;
import winnow.query.exec.vector.Streams;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Plan;

/** Adds window functions to sorted rows: a few whole partitions at a time, or one of any size. */
final class Windows implements Batches {

  private final Plan.Window plan;
  private final Batches input;
  private final Scratch scratch;

  private final List<Function<WindowLayout, PageValues>> calls;
  private Pages filling;
  private Batches ready = Batches.of(List.of());

  /** A batch that it yields may be of any size. */
  Windows(Plan.Window plan, Batches input, Compiler compiler, Scratch scratch) {
    this.plan = plan;
    this.input = input;
    this.scratch = scratch;
    this.calls =
        plan.calls().stream()
            .map(call -> WindowFunctions.compile(call, plan, compiler, scratch))
            .toList();
    this.filling = new Pages(plan.input().types(), scratch);
  }

  @Override
  public @Nullable Batch next() {
    Batch done;
    while ((done = ready.next()) == null) {
      Batch batch = input.next();
      if (batch != null) {
        add(batch);
      } else if (filling.rows() > 0) {
        release();
      } else {
        break;
      }
    }
    return done;
  }

  /** The batch's last partition may go on in the next, so only those before it are ready. */
  private void add(Batch marked) {
    long[] likeness = Vectors.longs(marked.columns().getLast());
    Batch batch = Vectors.columns(marked, 0, marked.columns().size() - 1);
    int last = batch.rows() - 1;
    while (last > 0 && likeness[last] != Sorter.Partitions.NOTHING) {
      last--;
    }
    if (last > 0) {
      filling.add(batch, 0, last, likeness);
    }
    if (likeness[last] == Sorter.Partitions.NOTHING && filling.rows() > 0) {
      release();
    }
    filling.add(batch, last, batch.rows(), likeness);
  }

  private void release() {
    Pages whole = filling;
    whole.seal();
    filling = new Pages(plan.input().types(), scratch);
    ready =
        Streams.closing(
            Streams.concat(
                whole.count(), page -> compute(new WindowLayout(whole, whole.page(page)))),
            whole::close);
  }

  private Batches compute(WindowLayout layout) {
    List<PageValues> values = new ArrayList<>();
    QueryTask.footprint()
        .hold(
            () -> {
              for (Function<WindowLayout, PageValues> call : calls) {
                Effort.check();
                values.add(call.apply(layout));
              }
            });
    return new Slices(layout.page.rows(), values);
  }

  /** A page's rows with their values, as many at a time as fit. */
  private static final class Slices implements Batches {
    /** Twice as many rows are tried after so many slices that fitted. */
    private static final int SLICES_PER_GROWTH = 16;

    private final Batch page;
    private final List<PageValues> values;
    private int from;
    private int rows;
    private int fitted;

    Slices(Batch page, List<PageValues> values) {
      this.page = page;
      this.values = values;
      this.rows = page.rows();
    }

    @Override
    public @Nullable Batch next() {
      Footprint footprint = QueryTask.footprint();
      while (from < page.rows()) {
        Effort.check();
        try {
          return footprint.holding(
              () -> rows == 1 ? take() : footprint.attempt(Vectors.MAX_COLUMN_BYTES, this::take));
        } catch (WinnowException failure) {
          if (rows == 1 || !failure.state().equals(SqlState.LIMIT_EXCEEDED)) {
            throw failure;
          }
          rows /= 2;
        }
      }
      return null;
    }

    private Batch take() {
      int last = Math.min(page.rows(), from + rows) - 1;
      int to =
          values.stream().mapToInt(call -> call.endOfSameWork(last)).reduce(page.rows(), Math::min);
      List<Column> columns = values.stream().map(call -> call.of(from, to)).toList();
      Batch own = to - from == page.rows() ? page : page.slice(from, to);
      from = to;
      rows *= ++fitted % SLICES_PER_GROWTH == 0 ? 2 : 1;
      return Vectors.beside(own, new Batch(own.rows(), columns));
    }
  }

  @Override
  public void close() {
    try (input) {
      ready.close();
      filling.close();
    }
  }
}

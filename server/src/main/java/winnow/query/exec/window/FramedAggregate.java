package winnow.query.exec.window;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.exec.aggregate.Calculator;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Reservation;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.HeldVectors;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.WindowCall;

/**
 * An aggregate over each row's frame. Equal frames are computed once. Of a frame that spans pages,
 * only the pages at its two ends are read: those between come from a tree of each page's state.
 */
final class FramedAggregate implements Function<WindowLayout, Column> {
  private final Frames frames;
  private final Compiler compiler;
  private final Scratch scratch;
  private final int[] read;
  private final List<Type> types;
  private final List<AggregateCall> call;
  private final RoundingFrames inOrder;
  private @Nullable Pages summed;
  private @Nullable StateTree tree;
  private int nextGroup;

  /** The ends of the pages whose whole state is in the last group; empty if none is. */
  private List<Integer> lastSummed = List.of();

  FramedAggregate(
      WindowCall window, List<Type> input, Frames frames, Compiler compiler, Scratch scratch) {
    this.frames = frames;
    this.compiler = compiler;
    this.scratch = scratch;
    BitSet columns = window.filter().columns();
    window.arguments().forEach(argument -> columns.or(argument.columns()));
    this.read = columns.stream().toArray();
    this.inOrder = new RoundingFrames(read);
    this.types = columns.stream().mapToObj(input::get).toList();
    List<Expr> refs = Expr.refs(types);
    this.call =
        List.of(
            Aggregates.of(window)
                .mapExprs(
                    expr ->
                        expr.substitute(column -> refs.get(Arrays.binarySearch(read, column)))));
  }

  @Override
  public Column apply(WindowLayout layout) {
    return over(frames.of(layout), layout.pages);
  }

  /** Computes only the rows that are asked for. That does not suit a sum of floats. */
  PageValues onDemand(WindowLayout layout) {
    List<Frames.Spans> pieces = frames.of(layout);
    return new PageValues() {
      @Override
      public Column of(int from, int to) {
        return over(pieces.stream().map(spans -> spans.slice(from, to)).toList(), layout.pages);
      }

      @Override
      public int endOfSameWork(int row) {
        return IntStream.range(row + 1, layout.size())
            .filter(next -> pieces.stream().anyMatch(spans -> spans.changesAt(next)))
            .findFirst()
            .orElse(layout.size());
      }
    };
  }

  private Column over(List<Frames.Spans> pieces, Pages pages) {
    int[] frameOf = new int[pieces.getFirst().from().length];
    for (Frames.Spans spans : pieces) {
      for (int row = 1; row < frameOf.length; row++) {
        frameOf[row] |= spans.changesAt(row) ? 1 : 0;
      }
    }
    int[] firstRows = new int[frameOf.length];
    int count = 1;
    for (int row = 1; row < frameOf.length; row++) {
      firstRows[count] = row;
      count += frameOf[row];
      frameOf[row] = count - 1;
    }
    Calculator totals = new Calculator(call, compiler);
    totals.ensure(count);
    try (Reservation memory = scratch.reserve()) {
      for (Frames.Spans spans : pieces) {
        long[] from = LongColumn.of(spans.from()).gather(firstRows, count).values();
        long[] to = LongColumn.of(spans.to()).gather(firstRows, count).values();
        if (totals.rounds()) {
          inOrder.add(pages, from, to, spans == pieces.getFirst(), totals);
        } else {
          add(pages, from, to, totals, memory);
        }
      }
      return Vectors.view(totals.results(0, count).getFirst(), frameOf, frameOf.length);
    }
  }

  /** Takes the frames in runs that start in one page and end in one page. */
  private void add(Pages pages, long[] from, long[] to, Calculator totals, Reservation memory) {
    for (int first = 0, end; first < from.length; first = end) {
      int low = pages.pageOf(from[first]);
      int high = Math.max(low, pages.pageOf(to[first] - 1));
      long lowStart = pages.firstOf(low);
      long lowEnd = pages.firstOf(low + 1);
      long highStart = pages.firstOf(high);
      long highEnd = pages.firstOf(high + 1);
      boolean sameStart = from[first] == lowStart;
      for (end = first + 1;
          end < from.length
              && from[end] >= lowStart
              && from[end] <= lowEnd
              && to[end] >= highStart
              && to[end] <= highEnd;
          end++) {
        sameStart &= from[end] == lowStart;
      }
      // The pages [skipped, high) lie wholly in every frame of the run.
      int skipped = !totals.hasBoundedState() ? high : sameStart ? low : Math.min(high, low + 1);
      long[] starts = Arrays.copyOfRange(from, first, end);
      long[] ends = Arrays.copyOfRange(to, first, end);
      int[] groups = IntStream.range(first, end).toArray();
      if (skipped < high) {
        if (low < skipped) {
          merge(within(pages, low, low, starts, ends, memory), groups, totals);
        }
        totals.merge(
            stateOf(pages, skipped, high), Vectors.zeros(groups.length), groups, groups.length);
      }
      merge(within(pages, skipped < high ? high : low, high, starts, ends, memory), groups, totals);
      memory.require(totals.sizeBytes(), "a window's aggregate");
    }
  }

  private static void merge(Batch states, int[] groups, Calculator totals) {
    totals.merge(states, Vectors.ascending(groups.length), groups, groups.length);
  }

  /** The state of each frame's rows in pages {@code [low, high]}. */
  private Batch within(Pages pages, int low, int high, long[] from, long[] to, Reservation memory) {
    HeldVectors rows = new HeldVectors(types);
    for (int number = low; number <= high; number++) {
      rows.add(pages.page(number).rows().project(read));
      memory.require(2 * rows.sizeBytes(), "a window's frame");
    }
    long start = pages.firstOf(low);
    int size = rows.rows();
    int[] localFrom = new int[from.length];
    int[] localTo = new int[from.length];
    for (int i = 0; i < from.length; i++) {
      localFrom[i] = Math.clamp(from[i] - start, 0, size);
      localTo[i] = Math.clamp(to[i] - start, 0, size);
    }
    Calculator states = new Calculator(call, compiler);
    states.ensure(from.length);
    new BatchFrames(rows.take(), localFrom, localTo, states, memory).addUp();
    return new Batch(from.length, states.states(0, from.length));
  }

  /** The state of pages {@code [from, to)}, as one row. */
  private Batch stateOf(Pages pages, int from, int to) {
    if (tree == null || summed != pages) {
      tree = sum(pages);
      summed = pages;
      nextGroup = tree.leaf(pages.count());
      lastSummed = List.of();
    }
    if (!lastSummed.equals(List.of(from, to))) {
      lastSummed = List.of();
      tree.calculator().ensure(++nextGroup);
      tree.addTo(nextGroup - 1, from, to);
      lastSummed = List.of(from, to);
    }
    return new Batch(1, tree.calculator().states(nextGroup - 1, nextGroup));
  }

  private StateTree sum(Pages pages) {
    StateTree states = new StateTree(new Calculator(call, compiler), 0, pages.count());
    states.calculator().ensure(states.leaf(pages.count()));
    for (int number = 0; number < pages.count(); number++) {
      Batch rows = pages.page(number).rows().project(read);
      int[] groups = new int[rows.rows()];
      Arrays.fill(groups, states.leaf(number));
      states.calculator().add(rows, Vectors.ascending(groups.length), groups, groups.length);
    }
    states.build();
    return states;
  }
}

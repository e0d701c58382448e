package winnow.query.exec.window;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import winnow.base.row.Batches;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.Streams;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** One run of a window, which carries only the columns that its calls or its reader need. */
public final class WindowRun {
  private final WindowSort sort;
  private final Plan.Window narrow;
  private final List<Expr> outputs;
  private final Compiler compiler;
  private final Scratch scratch;

  /** {@code read} are the expressions that will be computed from its rows. */
  public WindowRun(Plan.Window window, List<Expr> read, Compiler compiler, Scratch scratch) {
    this.compiler = compiler;
    this.scratch = scratch;
    boolean needsOrder = window.calls().stream().anyMatch(call -> Frames.readOrder(call.frame()));
    Plan.Window calls =
        new Plan.Window(
            window.input(), List.of(), needsOrder ? window.order() : List.of(), window.calls());
    List<Type> types = window.types();
    int width = window.input().types().size();
    BitSet columns = new BitSet();
    columns.set(width, types.size());
    Stream.concat(read.stream(), calls.exprs().stream())
        .forEach(expr -> columns.or(expr.columns()));
    int[] kept = columns.get(0, width).stream().toArray();
    IntFunction<Expr> moved =
        column -> new Expr.Ref(columns.get(0, column).cardinality(), types.get(column));
    Plan rows = new Plan.Input(0, Arrays.stream(kept).mapToObj(types::get).toList());
    this.sort = new WindowSort(window, kept, compiler, scratch);
    this.narrow = (Plan.Window) calls.map(_ -> rows, expr -> expr.substitute(moved));
    this.outputs = Expr.map(read, expr -> expr.substitute(moved));
  }

  public WindowSort sort() {
    return sort;
  }

  /** Adds the calls' values to what the {@link #sort} yields. */
  public Batches compute(Batches sorted) {
    return Ranks.suffices(narrow)
        ? Streams.map(sorted, new Ranks(narrow.calls()))
        : Streams.flatMap(new Windows(narrow, sorted, compiler, scratch), Streams::of);
  }

  /** The reader's expressions, over the columns that {@link #compute} yields. */
  public List<Expr> outputs() {
    return outputs;
  }
}

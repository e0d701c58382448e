package winnow.query.exec.window;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.FunctionErrors;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.WindowCall;

/** The type rules and the values of window functions. */
public final class WindowFunctions {
  private WindowFunctions() {}

  public static WindowCall resolve(
      String name, List<Expr> arguments, Expr filter, WindowCall.Frame frame) {
    if (Aggregates.exists(name)) {
      AggregateCall call = Aggregates.resolve(name, arguments, false, filter, List.of());
      return new WindowCall(call.function(), call.arguments(), call.filter(), frame, call.type());
    }
    if (!filter.equals(Expr.Literal.TRUE)) {
      throw FunctionErrors.unsupported("FILTER for a window function that is not an aggregate");
    }
    BiFunction<List<Expr>, Type, WindowCall> call =
        (typed, type) -> new WindowCall(name, typed, filter, frame, type);
    return switch (name + "/" + arguments.size()) {
      case "row_number/0", "rank/0", "dense_rank/0" -> call.apply(arguments, Type.INT8);
      case "percent_rank/0", "cume_dist/0" -> call.apply(arguments, Type.FLOAT8);
      case "ntile/1" -> call.apply(List.of(integer(name, arguments, 0)), Type.INT4);
      case "first_value/1", "last_value/1", "nth_value/2", "lag/1", "lead/1", "lag/2", "lead/2" ->
          call.apply(
              List.of(
                  Coercions.typed(arguments.getFirst()),
                  integer(name, arguments, 1),
                  Expr.Literal.ofNull(arguments.getFirst().type())),
              arguments.getFirst().type());
      case "lag/3", "lead/3" -> {
        Type type =
            Coercions.commonType(List.of(arguments.get(0), arguments.get(2)), "argument types");
        yield call.apply(
            List.of(
                Coercions.toType(arguments.get(0), type),
                integer(name, arguments, 1),
                Coercions.toType(arguments.get(2), type)),
            type);
      }
      default -> throw FunctionErrors.noSuchFunction(name, arguments);
    };
  }

  /** An integer argument, which is 1 if it is absent. */
  private static Expr integer(String name, List<Expr> arguments, int position) {
    Expr value =
        position < arguments.size() ? arguments.get(position) : Expr.Literal.of(1, Type.INT4);
    if (!Coercions.isUntyped(value) && !Coercions.isImplicit(value.type().kind(), Kind.INT4)) {
      throw FunctionErrors.noSuchFunction(name, arguments);
    }
    return Coercions.toKind(value, Kind.INT4);
  }

  /**
   * Whether each of its values may be a copy of other rows' text, and so far wider than its row.
   */
  private static boolean mayBeWide(WindowCall call) {
    return Aggregates.exists(call.function())
        && call.type().form() == Type.Form.BYTES
        && call.type().kind() != Kind.NUMERIC;
  }

  /** The call's values for each page in turn. */
  static Function<WindowLayout, PageValues> compile(
      WindowCall call, Plan.Window window, Compiler compiler, Scratch scratch) {
    if (mayBeWide(call)) {
      Frames frames = new Frames(call.frame(), window.order(), compiler);
      return new FramedAggregate(call, window.input().types(), frames, compiler, scratch)::onDemand;
    }
    return ofWholePages(call, window, compiler, scratch).andThen(PageValues::computed);
  }

  private static Function<WindowLayout, Column> ofWholePages(
      WindowCall call, Plan.Window window, Compiler compiler, Scratch scratch) {
    Supplier<Frames> frames = () -> new Frames(call.frame(), window.order(), compiler);
    Supplier<PickedValues> value = () -> PickedValues.of(call.arguments().getFirst(), compiler);
    IntFunction<UnaryOperator<Batch>> argument =
        i -> compiler.projection(call.arguments().subList(i, i + 1));
    return switch (call.function()) {
      case "row_number" ->
          layout -> integers(layout, row -> layout.position(row) - layout.start[row] + 1);
      case "dense_rank" ->
          layout -> integers(layout, row -> layout.peer[row] - layout.firstPeer[row] + 1);
      case "rank" ->
          layout -> {
            long[] first = layout.peersAhead(0);
            return integers(layout, row -> first[row] - layout.start[row] + 1);
          };
      case "percent_rank" -> layout -> shares(layout, layout.peersAhead(0), 1);
      case "cume_dist" -> layout -> shares(layout, layout.peersAhead(1), 0);
      case "ntile" -> new Tiles(argument.apply(0));
      case "lag", "lead" ->
          shifted(call, value.get(), compiler.projection(call.arguments().subList(1, 3)));
      case "first_value", "last_value", "nth_value" ->
          nth(call, frames.get(), value.get(), argument.apply(1));
      default ->
          RunningTotals.or(
              new FramedAggregate(call, window.input().types(), frames.get(), compiler, scratch),
              call,
              frames.get(),
              compiler);
    };
  }

  private static Column integers(WindowLayout layout, IntToLongFunction value) {
    long[] values = new long[layout.size()];
    Arrays.setAll(values, value);
    return LongColumn.of(values);
  }

  /** The share of each row's partition, less some rows, that lies before a row. */
  private static Column shares(WindowLayout layout, long[] before, int less) {
    return integers(
        layout,
        row ->
            Double.doubleToRawLongBits(
                (double) (before[row] - layout.start[row])
                    / (double) Math.max(1, layout.end[row] - layout.start[row] - less)));
  }

  private static Function<WindowLayout, Column> shifted(
      WindowCall call, PickedValues value, UnaryOperator<Batch> offsetAndDefault) {
    int direction = call.function().equals("lag") ? -1 : 1;
    boolean hasDefault =
        !(call.arguments().get(2) instanceof Expr.Literal literal && literal.isNull());
    return layout -> {
      Batch arguments = offsetAndDefault.apply(layout.page.rows());
      LongColumn offsets = (LongColumn) arguments.column(0);
      long[] others = new long[layout.size()];
      for (int row = 0; row < others.length; row++) {
        long other = layout.position(row) + direction * offsets.values()[row];
        others[row] =
            !offsets.isNull(row) && other >= layout.start[row] && other < layout.end[row]
                ? other
                : -1;
      }
      Column found = value.at(layout.pages, others);
      if (!hasDefault) {
        return found;
      }
      VectorAppender out = new VectorAppender(call.type(), others.length);
      for (int row = 0; row < others.length; row++) {
        out.add(others[row] >= 0 || offsets.isNull(row) ? found : arguments.column(1), row);
      }
      return out.build();
    };
  }

  private static Function<WindowLayout, Column> nth(
      WindowCall call, Frames frames, PickedValues value, UnaryOperator<Batch> number) {
    boolean fromEnd = call.function().equals("last_value");
    return layout -> {
      List<Frames.Spans> pieces = fromEnd ? frames.of(layout).reversed() : frames.of(layout);
      LongColumn places = (LongColumn) number.apply(layout.page.rows()).column(0);
      long[] rows = new long[layout.size()];
      for (int row = 0; row < rows.length; row++) {
        long place = places.isNull(row) ? Long.MAX_VALUE : places.values()[row];
        if (place <= 0) {
          throw FunctionErrors.coded("22016", "argument of nth_value must be greater than zero");
        }
        rows[row] = -1;
        for (int i = 0; i < pieces.size() && place > 0; i++) {
          long from = pieces.get(i).from()[row];
          long to = pieces.get(i).to()[row];
          rows[row] = place > to - from ? -1 : fromEnd ? to - place : from + place - 1;
          place -= to - from;
        }
      }
      return value.at(layout.pages, rows);
    };
  }
}

package winnow.exec.window;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import winnow.exec.aggregate.Aggregates;
import winnow.exec.function.Coercions;
import winnow.exec.function.Compiler;
import winnow.exec.function.Errors;
import winnow.exec.memory.Reservation;
import winnow.exec.memory.Scratch;
import winnow.exec.vector.Appender;
import winnow.exec.vector.Vectors;
import winnow.plan.AggregateCall;
import winnow.plan.Expr;
import winnow.plan.SortKey;
import winnow.plan.WindowCall;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.Kind;
import winnow.row.LongColumn;
import winnow.row.Type;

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
      throw Errors.unsupported("FILTER for a window function that is not an aggregate");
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
      default -> throw Errors.noSuchFunction(name, arguments);
    };
  }

  /** An integer argument, which is 1 if it is absent. */
  private static Expr integer(String name, List<Expr> arguments, int position) {
    Expr value =
        position < arguments.size() ? arguments.get(position) : Expr.Literal.of(1, Type.INT4);
    if (!Coercions.isUntyped(value) && !Coercions.isImplicit(value.type().kind(), Kind.INT4)) {
      throw Errors.noSuchFunction(name, arguments);
    }
    return Coercions.toKind(value, Kind.INT4);
  }

  static Column compute(
      WindowCall call, Layout layout, List<SortKey> order, Compiler compiler, Scratch scratch) {
    Supplier<Frames> frames = () -> Frames.of(call.frame(), layout, order, compiler);
    Supplier<Batch> arguments = () -> compiler.projection(call.arguments()).apply(layout.rows);
    IntUnaryOperator before = row -> layout.peerStart[layout.peer[row]] - layout.start[row];
    IntUnaryOperator size = row -> layout.end[row] - layout.start[row];
    return switch (call.function()) {
      case "row_number" -> integers(layout, row -> row - layout.start[row] + 1);
      case "rank" -> integers(layout, row -> before.applyAsInt(row) + 1);
      case "dense_rank" ->
          integers(layout, row -> layout.peer[row] - layout.peer[layout.start[row]] + 1);
      case "percent_rank" -> ratios(layout, before, row -> Math.max(1, size.applyAsInt(row) - 1));
      case "cume_dist" ->
          ratios(layout, row -> layout.peerStart[layout.peer[row] + 1] - layout.start[row], size);
      case "ntile" -> tiles(layout, arguments.get().column(0));
      case "lag", "lead" -> shifted(call, layout, arguments.get());
      case "first_value", "last_value", "nth_value" -> nth(call, frames.get(), arguments.get());
      default -> {
        try (Reservation memory = scratch.reserve()) {
          AggregateCall aggregate =
              new AggregateCall(
                  call.function(),
                  call.arguments(),
                  false,
                  call.filter(),
                  List.of(),
                  call.type(),
                  List.of());
          yield new FramedAggregate(aggregate, frames.get(), layout, compiler, memory).compute();
        }
      }
    };
  }

  private static Column integers(Layout layout, IntUnaryOperator value) {
    long[] values = new long[layout.size()];
    Arrays.setAll(values, value::applyAsInt);
    return LongColumn.of(values);
  }

  private static Column ratios(Layout layout, IntUnaryOperator part, IntUnaryOperator whole) {
    long[] values = new long[layout.size()];
    Arrays.setAll(
        values,
        row -> Double.doubleToRawLongBits((double) part.applyAsInt(row) / whole.applyAsInt(row)));
    return LongColumn.of(values);
  }

  /** The first tiles take one row more than the rest. */
  private static Column tiles(Layout layout, Column counts) {
    Column first = counts.gather(layout.start, layout.size());
    return Vectors.withNulls(
        integers(
            layout,
            row -> {
              int tiles = first.isNull(row) ? 1 : (int) Vectors.longs(first)[row];
              if (tiles <= 0) {
                throw Errors.coded("22014", "argument of ntile must be greater than zero");
              }
              int place = row - layout.start[row];
              int small = (layout.end[row] - layout.start[row]) / tiles;
              int large = (layout.end[row] - layout.start[row]) % tiles;
              return 1
                  + (place < large * (small + 1) ? place / (small + 1) : (place - large) / small);
            }),
        Vectors.nulls(first));
  }

  private static Column shifted(WindowCall call, Layout layout, Batch arguments) {
    Appender out = new Appender(call.type(), layout.size());
    long[] offsets = Vectors.longs(arguments.column(1));
    int direction = call.function().equals("lag") ? -1 : 1;
    for (int row = 0; row < layout.size(); row++) {
      long other = row + direction * offsets[row];
      if (arguments.column(1).isNull(row)) {
        out.addNull();
      } else if (other >= layout.start[row] && other < layout.end[row]) {
        out.add(arguments.column(0), (int) other);
      } else {
        out.add(arguments.column(2), row);
      }
    }
    return out.build();
  }

  private static Column nth(WindowCall call, Frames frames, Batch arguments) {
    int[] rows = new int[arguments.rows()];
    boolean fromEnd = call.function().equals("last_value");
    for (int row = 0; row < rows.length; row++) {
      long place =
          arguments.column(1).isNull(row)
              ? Long.MAX_VALUE
              : Vectors.longs(arguments.column(1))[row];
      if (place <= 0) {
        throw Errors.coded("22016", "argument of nth_value must be greater than zero");
      }
      rows[row] =
          place > frames.to()[row] - frames.from()[row]
              ? -1
              : fromEnd ? frames.to()[row] - 1 : frames.from()[row] + (int) place - 1;
    }
    return Vectors.viewOrNull(arguments.column(0), call.type(), rows, rows.length);
  }
}

package winnow.query.exec;

import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.ArrayText;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Evaluator;
import winnow.query.exec.function.FunctionErrors;
import winnow.query.exec.function.Splits;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** The rows that a function such as generate_series makes of one batch. */
final class Expansion implements Batches {
  /** Gives the values for one row of arguments, none of which is NULL. */
  private interface Source {
    Values open(Batch arguments, int row);
  }

  /** Adds the next value, or returns false if none is left. */
  private interface Values {
    boolean addNext(VectorAppender out);
  }

  private final Batch input;
  private final Batch arguments;
  private final Source source;
  private final Type type;
  private final int rowsAtOnce;
  private @Nullable Values values;
  private int row = -1;
  private long number;

  private Expansion(Batch input, Batch arguments, Source source, Type type) {
    this.input = input;
    this.arguments = arguments;
    this.source = source;
    this.type = type;
    this.rowsAtOnce = Vectors.rowsPerBatch(Vectors.widestRow(input));
  }

  static Function<Batch, Batches> of(Plan.Expand plan, Compiler compiler) {
    UnaryOperator<Batch> arguments = compiler.projection(plan.arguments());
    Type type = plan.arguments().getFirst().type();
    Source source =
        !plan.function().equals("generate_series")
            ? pieces(plan.function())
            : type.kind().isInteger()
                ? Expansion::integers
                : series(Expr.refs(Expr.types(plan.arguments())), compiler);
    return batch -> new Expansion(batch, arguments.apply(batch), source, type);
  }

  @Override
  public @Nullable Batch next() {
    VectorAppender out = new VectorAppender(type, rowsAtOnce);
    int[] rows = new int[rowsAtOnce];
    long[] numbers = new long[rowsAtOnce];
    int count = 0;
    while (count < rowsAtOnce && row < input.rows()) {
      if (values != null && values.addNext(out)) {
        rows[count] = row;
        numbers[count++] = ++number;
      } else {
        number = 0;
        values =
            ++row == input.rows()
                    || arguments.columns().stream().anyMatch(column -> column.isNull(row))
                ? null
                : source.open(arguments, row);
      }
    }
    return count == 0
        ? null
        : Vectors.beside(
            input.gather(rows, count), Batch.of(out.build(), new LongColumn(numbers, null, count)));
  }

  private static Values integers(Batch arguments, int row) {
    long stop = Vectors.longs(arguments.column(1))[row];
    long step = Vectors.longs(arguments.column(2))[row];
    int direction = direction(Long.signum(step));
    long[] next = {Vectors.longs(arguments.column(0))[row]};
    LongColumn current = LongColumn.of(next);
    boolean[] overflowed = {false};
    return out -> {
      long value = next[0];
      if (overflowed[0] || Long.compare(value, stop) == direction) {
        return false;
      }
      out.add(current, 0);
      next[0] += step;
      overflowed[0] = Long.compare(next[0], value) != direction;
      return true;
    };
  }

  /** A series of numerics or timestamps. */
  private static Source series(List<Expr> columns, Compiler compiler) {
    Type type = columns.getFirst().type();
    Expr step = columns.getLast();
    Evaluator advance =
        compiler.compile(Coercions.toType(Calls.of("+", columns.getFirst(), step), type));
    Column zero =
        compiler
            .compile(Coercions.toType(new Expr.Untyped("0"), step.type()))
            .evaluate(new Batch(1, List.of()));
    return (arguments, row) -> {
      Column[] state = arguments.slice(row, row + 1).columns().toArray(Column[]::new);
      int direction = direction(RowOrder.compare(step.type(), state[2], 0, zero, 0));
      return out -> {
        if (RowOrder.compare(type, state[0], 0, state[1], 0) * direction > 0) {
          return false;
        }
        out.add(state[0], 0);
        state[0] = advance.evaluate(Batch.of(state));
        return true;
      };
    };
  }

  private static int direction(int sign) {
    if (sign == 0) {
      throw FunctionErrors.invalid("step size cannot equal zero");
    }
    return Integer.signum(sign);
  }

  private static Source pieces(String function) {
    BiFunction<String, String, ? extends Iterable<? extends @Nullable String>> split =
        function.equals("unnest")
            ? (array, _) -> ArrayText.elements(array)
            : Splits.named(function);
    return (arguments, row) -> {
      Iterator<? extends @Nullable String> rest =
          split
              .apply(
                  Datum.of(arguments.column(0), row).toString(),
                  Datum.of(arguments.columns().getLast(), row).toString())
              .iterator();
      return out -> {
        boolean more = rest.hasNext();
        if (more) {
          String piece = rest.next();
          out.add(piece == null ? Column.allNull(Type.TEXT, 1) : BytesColumn.of(piece), 0);
        }
        return more;
      };
    };
  }
}

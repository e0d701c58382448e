package winnow.query.exec.function;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueWriter;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.RowOrder;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** The functions that take arguments of any type. */
final class Generics {
  /** These and the other forms that are not in the {@link Library}. All are immutable. */
  static final Set<String> NAMES =
      Set.of(
          "and",
          "or",
          "coalesce",
          "nullif",
          "= any",
          ArraySearch.NAME,
          KeyFilter.FUNCTION,
          HashParts.FUNCTION,
          "not",
          "is null",
          "is not null",
          "is distinct from",
          BitWords.WORD,
          BitWords.BIT,
          BitWords.COUNT,
          "greatest",
          "least",
          "concat",
          "concat_ws",
          "format",
          Constants.FIRST,
          FarDates.AS_TIME,
          Casts.EXACT,
          ArrayCasts.CAST,
          ArrayCasts.EXACT,
          "single_row");

  private Generics() {}

  static Kernel kernelFor(Expr.Call call, CallContext context) {
    return switch (call.function()) {
      case "not" -> (arguments, rows) -> Comparisons.negate((LongColumn) arguments[0]);
      case "is null" -> (arguments, rows) -> isNull(arguments[0]);
      case "is not null" -> (arguments, rows) -> Comparisons.negate(isNull(arguments[0]));
      case "is distinct from" ->
          distinct(Library.kernelFor(new Expr.Call("<>", call.arguments(), Type.BOOL), context));
      case BitWords.WORD, BitWords.BIT, BitWords.COUNT ->
          (arguments, rows) -> BitWords.apply(call.function(), (LongColumn) arguments[0]);
      case HashParts.FUNCTION -> HashParts.kernel(call);
      case "greatest" -> extreme(call.type(), 1);
      case "least" -> extreme(call.type(), -1);
      case "concat" -> concat(call, context, false);
      case "concat_ws" -> concat(call, context, true);
      case "format" -> format(call, context);
      case Constants.FIRST -> (arguments, rows) -> arguments[0];
      case FarDates.AS_TIME -> FarDates.kernel(call.type().kind(), context);
      case Casts.EXACT -> Casts.parseExactly(call.type(), context);
      case ArrayCasts.CAST, ArrayCasts.EXACT -> ArrayCasts.kernel(call, context);
      case "single_row" -> Generics::singleRow;
      default -> Library.kernelFor(call, context);
    };
  }

  private static LongColumn isNull(Column column) {
    boolean[] nulls = Vectors.nulls(column);
    long[] out = new long[column.size()];
    for (int row = 0; nulls != null && row < out.length; row++) {
      out[row] = nulls[row] ? 1 : 0;
    }
    return new LongColumn(out, null, out.length);
  }

  private static Kernel distinct(Kernel unequal) {
    return (arguments, rows) -> {
      Column differ = unequal.apply(arguments, rows);
      long[] out = Arrays.copyOf(Vectors.longs(differ), rows);
      boolean[] nulls = Vectors.nulls(differ);
      for (int row = 0; nulls != null && row < rows; row++) {
        if (nulls[row]) {
          out[row] = arguments[0].isNull(row) == arguments[1].isNull(row) ? 0 : 1;
        }
      }
      return new LongColumn(out, null, rows);
    };
  }

  private static Kernel extreme(Type type, int sign) {
    return (arguments, rows) -> {
      int[] best = new int[rows];
      for (int i = 1; i < arguments.length; i++) {
        for (int row = 0; row < rows; row++) {
          Column held = arguments[best[row]];
          if (!arguments[i].isNull(row)
              && (held.isNull(row)
                  || sign * RowOrder.compare(type, arguments[i], row, held, row) > 0)) {
            best[row] = i;
          }
        }
      }
      return Branches.pick(arguments, best, type);
    };
  }

  private static Kernel concat(Expr.Call call, CallContext context, boolean separated) {
    List<ValueWriter> writers =
        call.arguments().stream()
            .map(value -> ValueWriter.text(value.type(), context.zone()))
            .toList();
    return (arguments, rows) -> {
      ByteSink text = new ByteSink(16 * rows);
      int[] offsets = new int[rows + 1];
      boolean[] nulls = separated ? Vectors.nulls(arguments[0]) : null;
      for (int row = 0; row < rows; row++) {
        boolean first = true;
        for (int i = separated ? 1 : 0;
            i < arguments.length && (nulls == null || !nulls[row]);
            i++) {
          if (!arguments[i].isNull(row)) {
            if (separated && !first) {
              writers.getFirst().write(arguments[0], row, text);
            }
            writers.get(i).write(arguments[i], row, text);
            first = false;
            Vectors.checkColumnBytes(text.size());
          }
        }
        offsets[row + 1] = text.size();
      }
      return new BytesColumn(text.array(), offsets, nulls, rows);
    };
  }

  /** Each argument is written as concat would write it, and then put into the template. */
  private static Kernel format(Expr.Call call, CallContext context) {
    List<Kernel> writers =
        call.arguments().stream()
            .map(
                value -> concat(new Expr.Call("concat", List.of(value), Type.TEXT), context, false))
            .toList();
    return (arguments, rows) -> {
      Column[] texts = new Column[arguments.length];
      for (int i = 0; i < texts.length; i++) {
        Column text = writers.get(i).apply(new Column[] {arguments[i]}, rows);
        QueryTask.footprint().add(text.sizeBytes());
        texts[i] = Vectors.withNulls(text, Vectors.nulls(arguments[i]));
      }
      return Row.map(
          texts,
          List.of(),
          Type.TEXT,
          rows,
          context,
          false,
          row -> row.isNull(0) ? null : TextFunctions.format(row));
    };
  }

  /** The value of a scalar subquery, given how many rows it had. */
  private static Column singleRow(Column[] arguments, int rows) {
    for (int row = 0; row < rows; row++) {
      if (!arguments[0].isNull(row) && Vectors.longs(arguments[0])[row] > 1) {
        throw FunctionErrors.coded(
            "21000", "more than one row returned by a subquery used as an expression");
      }
    }
    return arguments[1];
  }
}

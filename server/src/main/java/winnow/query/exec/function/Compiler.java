package winnow.query.exec.function;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.memory.Footprint;
import winnow.query.exec.memory.QueryTask;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** Turns expressions into evaluators, which compute a column at a time. */
public final class Compiler {
  /** A call holds a batch of each at once, as a select list does. */
  private static final int MAX_ARGUMENTS = 1664;

  private static final int UNCOUNTED_CONSTANT_BYTES = 256;

  private final CallContext context;
  private final Repeats repeats = new Repeats();

  public Compiler(CallContext context) {
    this.context = context;
  }

  public CallContext context() {
    return context;
  }

  /** The value of an expression that reads no column. */
  public Expr.Literal constant(Expr expr) {
    Column value = plain(expr).evaluate(new Batch(1, List.of()));
    if (value.sizeBytes() > UNCOUNTED_CONSTANT_BYTES) {
      QueryTask.footprint().keep(value.sizeBytes());
    }
    return Expr.Literal.of(
        expr.type().kind() == Kind.NUMERIC ? Decimals.narrow(value, expr.type().scale()) : value,
        0,
        expr.type());
  }

  /** Computes several expressions of one input. */
  public UnaryOperator<Batch> projection(List<Expr> exprs) {
    List<Evaluator> evaluators = exprs.stream().map(this::bounded).toList();
    return batch ->
        QueryTask.footprint()
            .holding(() -> new Batch(batch.rows(), Arrays.asList(evaluateAll(evaluators, batch))));
  }

  private Evaluator bounded(Expr expr) {
    Evaluator evaluator = compile(expr);
    return expr instanceof Expr.Ref
        ? evaluator
        : batch -> Vectors.bounded(evaluator.evaluate(batch));
  }

  private static Column[] evaluateAll(List<Evaluator> evaluators, Batch batch) {
    Column[] columns = new Column[evaluators.size()];
    long textBytes = 0;
    for (int i = 0; i < columns.length; i++) {
      columns[i] = evaluators.get(i).evaluate(batch);
      textBytes = Vectors.addText(textBytes, columns[i], batch);
    }
    return columns;
  }

  public Evaluator compile(Expr expr) {
    BitSet read = expr.columns();
    if (!(expr instanceof Expr.Ref)
        && read.cardinality() == 1
        && readsOnlyBytes(expr)
        && !SessionFunctions.isVolatile(expr)) {
      return new ByDictionary(requireNonNull(firstColumn(expr)), plain(expr));
    }
    return compile(expr, this::compile);
  }

  private static Expr.@Nullable Ref firstColumn(Expr expr) {
    return expr instanceof Expr.Ref ref
        ? ref
        : expr.operands().stream()
            .map(Compiler::firstColumn)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
  }

  private static boolean readsOnlyBytes(Expr expr) {
    return expr instanceof Expr.Ref
        ? expr.type().form() == Type.Form.BYTES
        : expr.operands().stream().allMatch(Compiler::readsOnlyBytes);
  }

  private Evaluator plain(Expr expr) {
    return compile(expr, this::plain);
  }

  /** Each result is counted for as long as the expression that it is an operand of is computed. */
  private Evaluator compile(Expr expr, Function<Expr, Evaluator> inner) {
    Evaluator evaluator = uncounted(expr, inner);
    return expr instanceof Expr.Ref || expr instanceof Expr.Literal
        ? evaluator
        : batch -> {
          Effort.check();
          Footprint footprint = QueryTask.footprint();
          Column result = footprint.holding(() -> evaluator.evaluate(batch));
          // Conditions are used up one by one.
          footprint.add(expr.type().kind() == Kind.BOOL ? 0 : result.sizeBytes());
          return result;
        };
  }

  private Evaluator uncounted(Expr expr, Function<Expr, Evaluator> inner) {
    Effort.tick();
    return switch (expr) {
      case Expr.Ref ref -> batch -> batch.column(ref.index());
      case Expr.Literal literal -> repeats.of(literal);
      case Expr.Untyped _, Expr.UntypedParameter _ -> inner.apply(Coercions.typed(expr));
      case Expr.Parameter parameter -> repeats.of(argument(parameter));
      case Expr.Cast cast ->
          apply(Casts.kernel(cast.operand().type(), cast.type(), context), cast.operands(), inner);
      case Expr.Case choice -> Branches.choice(choice, inner);
      case Expr.In in -> in(in, inner);
      case Expr.Call call ->
          switch (call.function()) {
            case "and", "or" -> Branches.junction(call, inner);
            case "coalesce" -> Branches.coalesce(call, inner);
            case "nullif" -> {
              Evaluator choice = plain(Calls.nullIfAsCase(Expr.types(call.arguments())));
              yield apply(
                  (columns, _) -> choice.evaluate(Batch.of(columns)), call.arguments(), inner);
            }
            case ArraySearch.NAME -> apply(new ArraySearch(call, context), call.arguments(), inner);
            case "= any" ->
                throw FunctionErrors.unsupported("= ANY of an array that is not a constant");
            default -> apply(Generics.kernelFor(call, context), call.arguments(), inner);
          };
    };
  }

  private Expr.Literal argument(Expr.Parameter parameter) {
    return Expr.Literal.of(
        context.bindings().arguments().column(parameter.index()), 0, parameter.type());
  }

  private Evaluator in(Expr.In in, Function<Expr, Evaluator> inner) {
    if (in.list().stream().allMatch(value -> value instanceof Expr.Literal)) {
      return apply(Comparisons.in(in), List.of(in.operand()), inner);
    }
    return inner.apply(
        Calls.of("or", Expr.map(in.list(), value -> Calls.of("=", in.operand(), value))));
  }

  private static Evaluator apply(
      Kernel kernel, List<Expr> arguments, Function<Expr, Evaluator> inner) {
    if (arguments.size() > MAX_ARGUMENTS
        && arguments.stream().anyMatch(argument -> !argument.columns().isEmpty())) {
      throw new WinnowException(
          SqlState.TOO_COMPLEX,
          "a function or an array that reads columns has more than "
              + MAX_ARGUMENTS
              + " arguments");
    }
    List<Evaluator> evaluators = arguments.stream().map(inner).toList();
    return batch -> kernel.apply(evaluateAll(evaluators, batch), batch.rows());
  }

  public Selective selective(Expr expr) {
    return new Selective(expr, bounded(expr));
  }
}

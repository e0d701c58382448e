package winnow.query.exec.aggregate;

import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.function.ArrayFunctions;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.DecimalArithmetic;
import winnow.query.exec.function.DecimalMath;
import winnow.query.exec.function.Evaluator;
import winnow.query.exec.function.Row;
import winnow.query.plan.Expr;

/**
 * How an aggregate is computed: its parts, and a function of their results. This depends only on
 * the types of the arguments, so every node derives the same layout of state.
 *
 * @param formula that function as an expression, if it is one
 */
record Recipe(
    List<Part> parts,
    Function<Compiler, Evaluator> finish,
    @Nullable Function<List<Expr>, Expr> formula) {
  static final Set<String> SPREADS =
      Set.of("stddev", "stddev_samp", "stddev_pop", "variance", "var_samp", "var_pop");
  static final Set<String> REGRESSIONS =
      Set.of(
          "corr",
          "covar_pop",
          "covar_samp",
          "regr_slope",
          "regr_intercept",
          "regr_r2",
          "regr_avgx",
          "regr_avgy",
          "regr_sxx",
          "regr_sxy",
          "regr_syy");

  static Recipe of(String function, List<Expr> arguments, Expr filter, Type type) {
    BiFunction<String, List<Expr>, Part> part = (kind, inputs) -> new Part(kind, inputs, filter);
    if (SPREADS.contains(function)) {
      return spread(function, arguments.getFirst(), part);
    }
    if (REGRESSIONS.contains(function)) {
      Expr both = Expr.and(List.of(filter, Calls.of("is not null", arguments.get(1))));
      return byRow(
          List.of(new Part("moments", arguments, both)),
          type,
          row -> regression(function, Moments.decode(row.bytes(0))));
    }
    return switch (function) {
      case "sum" ->
          byExpr(
              List.of(part.apply("sum", exact(arguments))),
              results -> Coercions.toType(results.getFirst(), type));
      case "avg" ->
          byExpr(
              List.of(part.apply("sum", exact(arguments)), part.apply("count", arguments)),
              results -> Calls.of("/", results));
      case Aggregates.MIXED_SUM ->
          byExpr(
              List.of(
                  part.apply("sum", arguments.subList(0, 1)),
                  part.apply("max", arguments.subList(1, 2))),
              results -> Calls.of("round", results));
      case "bool_and", "every" -> only(part.apply("min", arguments));
      case "regr_count" ->
          only(
              new Part(
                  "count",
                  arguments.subList(0, 1),
                  Expr.and(List.of(filter, Calls.of("is not null", arguments.get(1))))));
      case "bool_or" -> only(part.apply("max", arguments));

      case "array_agg" ->
          byExpr(
              List.of(
                  part.apply(
                      "string_agg",
                      List.of(ArrayFunctions.quoted(arguments.getFirst()), Expr.Literal.of(",")))),
              results -> ArrayFunctions.of(results.getFirst(), arguments.getFirst().type().kind()));

      default -> only(part.apply(function, arguments));
    };
  }

  private static List<Expr> exact(List<Expr> arguments) {
    return Expr.map(
        arguments,
        value -> value.type().kind().isInteger() ? Coercions.toKind(value, Kind.NUMERIC) : value);
  }

  private static Recipe only(Part part) {
    return byExpr(List.of(part), List::getFirst);
  }

  private static Recipe byExpr(List<Part> parts, Function<List<Expr>, Expr> finish) {
    return new Recipe(
        parts,
        compiler ->
            compiler.compile(finish.apply(Expr.refs(parts.stream().map(Part::result).toList()))),
        finish);
  }

  private static Recipe byRow(List<Part> parts, Type type, Row.Scalar finish) {
    List<Type> types = parts.stream().map(Part::result).toList();
    return new Recipe(
        parts,
        compiler ->
            batch ->
                Row.map(
                    batch.columns().toArray(Column[]::new),
                    types,
                    type,
                    batch.rows(),
                    compiler.context(),
                    true,
                    finish),
        null);
  }

  private static Recipe spread(
      String function, Expr argument, BiFunction<String, List<Expr>, Part> part) {
    int lost = function.endsWith("_pop") ? 0 : 1;
    boolean root = function.startsWith("stddev");
    if (argument.type().kind().isFloat()) {
      return byRow(
          List.of(part.apply("moments", List.of(argument))),
          Type.FLOAT8,
          row -> {
            double[] moments = Moments.decode(row.bytes(0));
            double variance = moments[Moments.SXX] / (moments[Moments.N] - lost);
            return moments[Moments.N] <= lost ? null : root ? Math.sqrt(variance) : variance;
          });
    }
    Expr value = Coercions.toKind(argument, Kind.NUMERIC);
    List<Part> parts =
        List.of(
            part.apply("count", List.of(argument)),
            part.apply("sum", List.of(value)),
            part.apply("sum", List.of(Calls.of("*", value, value))));
    return byRow(
        parts,
        Type.NUMERIC,
        row ->
            row.word(0) <= lost
                ? null
                : exactSpread(row.word(0), row.decimal(1), row.decimal(2), lost, root));
  }

  private static BigDecimal exactSpread(
      long count, BigDecimal sum, BigDecimal squares, int lost, boolean root) {
    BigDecimal n = BigDecimal.valueOf(count);
    BigDecimal numerator = n.multiply(squares).subtract(sum.multiply(sum));
    if (numerator.signum() <= 0) {
      return BigDecimal.ZERO;
    }
    BigDecimal variance =
        DecimalArithmetic.divide(numerator, n.multiply(BigDecimal.valueOf(count - lost)));
    return root ? DecimalMath.sqrt(variance, variance.scale()) : variance;
  }

  private static @Nullable Double regression(String function, double[] moments) {
    double n = moments[Moments.N];
    double sxx = moments[Moments.SXX];
    double sxy = moments[Moments.SXY];
    return switch (function) {
      case "covar_pop" -> n < 1 ? null : sxy / n;
      case "covar_samp" -> n < 2 ? null : sxy / (n - 1);
      case "corr" ->
          sxx == 0 || moments[Moments.SYY] == 0
              ? null
              : sxy / Math.sqrt(sxx * moments[Moments.SYY]);
      case "regr_r2" ->
          sxx == 0
              ? null
              : moments[Moments.SYY] == 0
                  ? (Double) 1.0
                  : (Double) (sxy * sxy / (sxx * moments[Moments.SYY]));
      case "regr_avgx" -> n < 1 ? null : moments[Moments.SX] / n;
      case "regr_avgy" -> n < 1 ? null : moments[Moments.SY] / n;
      case "regr_sxx" -> n < 1 ? null : sxx;
      case "regr_sxy" -> n < 1 ? null : sxy;
      case "regr_syy" -> n < 1 ? null : moments[Moments.SYY];
      case "regr_slope" -> sxx == 0 ? null : sxy / sxx;
      default -> sxx == 0 ? null : (moments[Moments.SY] - moments[Moments.SX] * sxy / sxx) / n;
    };
  }
}

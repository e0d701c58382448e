package winnow.query.exec.aggregate;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.FunctionErrors;
import winnow.query.exec.function.SessionFunctions;
import winnow.query.exec.function.Signature;
import winnow.query.exec.vector.Decimals;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;

/** The aggregate functions' names and type rules. */
public final class Aggregates {
  /**
   * The sum of a CASE whose results differ in scale, as in {@code THEN amount ELSE 0}. Its
   * arguments are the values at the widest scale, which can be longs, and each value's own scale.
   */
  static final String MIXED_SUM = "sum of mixed scales";

  /** As {@code any_value}, where a group is known to have just one value to choose from. */
  public static final String ONLY_VALUE = "only value";

  private static final Set<String> OF_ANY_TYPE =
      Set.of("count", "any_value", ONLY_VALUE, "array_agg");
  private static final Map<String, List<Signature>> SIGNATURES = signatures();

  private Aggregates() {}

  private static Map<String, List<Signature>> signatures() {
    List<String> all =
        new ArrayList<>(
            List.of(
                "sum(int2) int8",
                "sum(int4) int8",
                "sum(int8) numeric",
                "sum(numeric) numeric",
                "sum(float4) float4",
                "sum(float8) float8",
                "sum(interval) interval",
                "avg(interval) interval",
                "bool_and(bool) bool",
                "bool_or(bool) bool",
                "every(bool) bool",
                "string_agg(text,text) text",
                "string_agg(bytea,bytea) bytea"));
    for (String name : Stream.concat(Stream.of("avg"), Recipe.SPREADS.stream()).toList()) {
      Stream.of(
              "(int2) numeric",
              "(int4) numeric",
              "(int8) numeric",
              "(numeric) numeric",
              "(float8) float8")
          .forEach(rest -> all.add(name + rest));
    }
    all.add("regr_count(float8,float8) int8");
    Recipe.REGRESSIONS.forEach(name -> all.add(name + "(float8,float8) float8"));
    for (Kind kind : Kind.values()) {
      // PostgreSQL 15 has no min or max of these types.
      if (!EnumSet.of(Kind.BOOL, Kind.UUID, Kind.BYTEA, Kind.VARCHAR).contains(kind)) {
        Stream.of("min", "max").forEach(name -> all.add("%s(%s) %<s".formatted(name, kind)));
      }
      if (kind.isInteger()) {
        Stream.of("bit_and", "bit_or", "bit_xor")
            .forEach(name -> all.add("%s(%s) %<s".formatted(name, kind)));
      }
    }
    return all.stream().map(Signature::parse).collect(Collectors.groupingBy(Signature::name));
  }

  public static boolean exists(String name) {
    return SIGNATURES.containsKey(name)
        || OF_ANY_TYPE.contains(name)
        || OrderedSets.NAMES.contains(name);
  }

  public static boolean isOrderedSet(String name) {
    return OrderedSets.NAMES.contains(name);
  }

  public static AggregateCall plain(String name, Expr... arguments) {
    return resolve(name, List.of(arguments), false, Expr.Literal.TRUE, List.of());
  }

  public static AggregateCall resolve(
      String name, List<Expr> arguments, boolean distinct, Expr filter, List<SortKey> order) {
    Expr condition = Calls.truth(filter, "FILTER");
    if (OrderedSets.NAMES.contains(name)) {
      return orderedSet(name, arguments, condition, order);
    }
    if (name.equals("array_agg") && arguments.size() == 1) {
      Expr value = Coercions.typed(arguments.getFirst());
      return call(
          name,
          List.of(value),
          distinct,
          condition,
          shownOrder(value, distinct, order),
          Type.arrayOf(value.type().kind()));
    }
    if (OF_ANY_TYPE.contains(name)
        && (arguments.size() == 1 || (arguments.isEmpty() && name.equals("count")))) {
      return call(
          name,
          Expr.map(arguments, Coercions::typed),
          distinct,
          condition,
          List.of(),
          name.equals("count") ? Type.INT8 : arguments.getFirst().type());
    }
    Signature chosen = Signature.choose(name, SIGNATURES.getOrDefault(name, List.of()), arguments);
    List<Expr> values = chosen.coerce(arguments);
    Type input = values.getFirst().type();
    Type type = Type.of(chosen.result());
    if (name.equals("min") || name.equals("max")) {
      return call(
          name,
          values,
          false,
          condition,
          input.equalsMayDiffer() ? order : List.of(),
          input.kind() == Kind.VARCHAR ? Type.TEXT : input);
    }
    if (name.equals("sum") && type.kind() == Kind.NUMERIC) {
      List<Expr> split = distinct ? List.of() : splitScales(values.getFirst());
      if (!split.isEmpty()) {
        return call(MIXED_SUM, split, false, condition, List.of(), type);
      }
      type = Decimals.type(input.kind() == Kind.NUMERIC ? input.scale() : 0);
    }
    // Floats round at each step, so their order shows in the result.
    boolean ordered = name.equals("string_agg") || type.kind().isFloat();
    List<SortKey> keys = shownOrder(values.getFirst(), distinct, order);
    return call(name, values, distinct, condition, ordered ? keys : List.of(), type);
  }

  /**
   * PostgreSQL finds distinct values by sorting, and an aggregate that lists them shows that order.
   */
  private static List<SortKey> shownOrder(Expr value, boolean distinct, List<SortKey> order) {
    return distinct && order.isEmpty() ? List.of(SortKey.ascending(value)) : order;
  }

  private static AggregateCall orderedSet(
      String name, List<Expr> arguments, Expr filter, List<SortKey> order) {
    if (order.size() != 1) {
      throw FunctionErrors.coded(
          "42809", "WITHIN GROUP with one sort key is required for ordered-set aggregate " + name);
    }
    Kind kind = order.getFirst().value().type().kind();
    boolean interpolates = name.equals("percentile_cont") && kind != Kind.INTERVAL;
    if (arguments.size() != (name.equals("mode") ? 0 : 1)
        || arguments.stream()
            .anyMatch(
                value ->
                    !Coercions.isUntyped(value)
                        && !Coercions.isImplicit(value.type().kind(), Kind.FLOAT8))
        || (interpolates && !Coercions.isImplicit(kind, Kind.FLOAT8))) {
      throw FunctionErrors.noSuchFunction(
          name, Stream.concat(arguments.stream(), SortKey.values(order).stream()).toList());
    }
    List<SortKey> keys =
        SortKey.map(order, value -> Coercions.toKind(value, interpolates ? Kind.FLOAT8 : kind));
    return new AggregateCall(
        name,
        Expr.map(arguments, value -> Coercions.toKind(value, Kind.FLOAT8)),
        false,
        filter,
        keys,
        keys.getFirst().value().type(),
        List.of());
  }

  public static AggregateCall of(WindowCall window) {
    return call(
        window.function(), window.arguments(), false, window.filter(), List.of(), window.type());
  }

  private static AggregateCall call(
      String name,
      List<Expr> arguments,
      boolean distinct,
      Expr filter,
      List<SortKey> order,
      Type type) {
    List<Type> state =
        Recipe.of(name, arguments, filter, type).parts().stream().map(Part::state).toList();
    return new AggregateCall(name, arguments, distinct, filter, order, type, state);
  }

  /** The arguments of {@link #MIXED_SUM}, or none if the value is not such a choice. */
  private static List<Expr> splitScales(Expr value) {
    List<Expr> conditions;
    List<Expr> results;
    if (value instanceof Expr.Case choice) {
      conditions = choice.conditions();
      results = Stream.concat(choice.results().stream(), Stream.of(choice.otherwise())).toList();
    } else if (value instanceof Expr.Call call
        && call.function().equals("coalesce")
        && call.arguments().size() > 1) {
      results = call.arguments();
      conditions =
          Expr.map(
              results.subList(0, results.size() - 1),
              result -> Calls.of("is not null", uncast(result)));
    } else {
      return List.of();
    }
    List<Expr> fixed = Expr.map(results, Aggregates::uncast);
    if (!value.type().equals(Type.NUMERIC)
        || SessionFunctions.isVolatile(value)
        || fixed.stream().anyMatch(result -> result.type().scale() == Type.ANY)) {
      return List.of();
    }
    Type widest =
        Decimals.type(fixed.stream().mapToInt(result -> result.type().scale()).max().orElse(0));
    List<Expr> scales =
        Expr.map(
            fixed,
            result ->
                Calls.caseOf(
                    List.of(Calls.of("is null", result)),
                    List.of(Expr.Literal.of(0, Type.INT4)),
                    Expr.Literal.of(result.type().scale(), Type.INT4)));
    return Stream.of(Expr.map(fixed, result -> Coercions.toType(result, widest)), scales)
        .map(
            branches ->
                Calls.caseOf(
                    conditions, branches.subList(0, conditions.size()), branches.getLast()))
        .toList();
  }

  /** A numeric as it was before its scale was made to vary. */
  private static Expr uncast(Expr result) {
    return result instanceof Expr.Cast cast
            && Coercions.isImplicit(cast.operand().type().kind(), Kind.NUMERIC)
            && cast.type().equals(Type.NUMERIC)
        ? Coercions.toKind(cast.operand(), Kind.NUMERIC)
        : result;
  }
}

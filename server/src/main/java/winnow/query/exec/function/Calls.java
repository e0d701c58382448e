package winnow.query.exec.function;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.plan.Expr;

/** Types calls. The forms that take any type are handled here, and the rest by the library. */
public final class Calls {
  private Calls() {}

  public static Expr of(String name, Expr... arguments) {
    return of(name, List.of(arguments));
  }

  public static Expr of(String name, List<Expr> arguments) {
    Expr overArrays = ArrayFunctions.resolve(name, arguments);
    if (overArrays != null) {
      return overArrays;
    }
    return switch (name + "/" + arguments.size()) {
      case "not/1" -> bool(name, List.of(truth(arguments.getFirst(), "NOT")));
      case "is null/1", "is not null/1" -> bool(name, Expr.map(arguments, Coercions::typed));
      case "is unknown/1" -> of("is null", truth(arguments.getFirst(), "IS UNKNOWN"));

      case "is true/1" ->
          of("coalesce", truth(arguments.getFirst(), "IS TRUE"), Expr.Literal.FALSE);
      case "is false/1" -> of("is true", of("not", arguments));

      case "is distinct from/2" -> bool(name, of("=", arguments).operands());
      case "is not distinct from/2" -> of("not", of("is distinct from", arguments));

      case "nullif/2" -> nullIf(arguments);
      case "||/2" -> join(arguments);

      // Unlike a quoted constant, a parameter gets the type that PostgreSQL's function prefers.
      case "date/1" ->
          Casts.explicit(
              arguments.getFirst() instanceof Expr.UntypedParameter time
                  ? Coercions.toKind(time, Kind.TIMESTAMPTZ)
                  : arguments.getFirst(),
              Type.DATE);
      case "int2/1", "int4/1", "int8/1", "float4/1", "float8/1", "text/1" ->
          Casts.explicit(
              arguments.getFirst(), Type.of(Kind.valueOf(name.toUpperCase(Locale.ROOT))));
      case "quote_literal/1" ->
          Library.resolve(name, List.of(Casts.explicit(arguments.getFirst(), Type.TEXT)));
      case "single_row/2" ->
          new Expr.Call(name, Expr.map(arguments, Coercions::typed), arguments.get(1).type());
      default -> arguments.isEmpty() ? Library.resolve(name, arguments) : variadic(name, arguments);
    };
  }

  private static Expr variadic(String name, List<Expr> arguments) {
    return switch (name) {
      case "and", "or" ->
          bool(name, Expr.map(arguments, term -> truth(term, name.toUpperCase(Locale.ROOT))));
      case "coalesce", "greatest", "least" -> {
        Type type = Coercions.commonType(arguments, name.toUpperCase(Locale.ROOT) + " types");
        yield new Expr.Call(
            name, Expr.map(arguments, value -> Coercions.toType(value, type)), type);
      }
      case "concat", "concat_ws", "format" -> {
        List<Expr> values = new ArrayList<>(Expr.map(arguments, Coercions::typed));
        // A separator or a format is text, and so loses its padding.
        if (!name.equals("concat")
            && !values.isEmpty()
            && values.getFirst().type().kind() == Kind.CHAR) {
          values.set(0, Coercions.toType(values.getFirst(), Type.TEXT));
        }
        yield new Expr.Call(name, List.copyOf(values), Type.TEXT);
      }
      case "num_nulls", "num_nonnulls" ->
          Expr.map(
                  arguments,
                  value ->
                      Casts.explicit(
                          of(name.equals("num_nulls") ? "is null" : "is not null", value),
                          Type.INT4))
              .stream()
              .reduce((sum, one) -> of("+", sum, one))
              .orElseThrow();
      default -> {
        Expr.Call call =
            Library.resolve(name, Library.isOperator(name) ? unmixFloats(arguments) : arguments);
        yield Comparisons.OPERATORS.contains(name)
            ? bool(
                name,
                Streams.zip(arguments.stream(), call.arguments().stream(), FarDates::compared)
                    .toList())
            : call;
      }
    };
  }

  /** An operator on a real and another type of number works in double precision. */
  private static List<Expr> unmixFloats(List<Expr> arguments) {
    boolean real = arguments.stream().anyMatch(value -> value.type().kind() == Kind.FLOAT4);
    boolean other =
        arguments.stream()
            .anyMatch(
                value -> value.type().kind() != Kind.FLOAT4 && value.type().kind().isNumber());
    return real && other
        ? Expr.map(arguments, value -> Coercions.toKind(value, Kind.FLOAT8))
        : arguments;
  }

  private static Expr bool(String name, List<Expr> arguments) {
    return new Expr.Call(name, arguments, Type.BOOL);
  }

  public static Expr truth(Expr value, String construct) {
    if (!Coercions.isUntyped(value) && value.type().kind() != Kind.BOOL) {
      throw new WinnowException(
          SqlState.DATATYPE_MISMATCH,
          "argument of %s must be type boolean, not type %s"
              .formatted(construct, value.type().kind().sqlName()));
    }
    return Coercions.toKind(value, Kind.BOOL);
  }

  private static Expr nullIf(List<Expr> arguments) {
    List<Expr> compared = of("=", arguments).operands();
    List<Expr> typed =
        IntStream.range(0, 2)
            .mapToObj(i -> (Coercions.isUntyped(arguments.get(i)) ? compared : arguments).get(i))
            .toList();
    return new Expr.Call("nullif", typed, nullIfAsCase(Expr.types(typed)).type());
  }

  /** NULLIF of two columns, so that neither argument is computed twice. */
  static Expr nullIfAsCase(List<Type> types) {
    Expr value = new Expr.Ref(0, types.get(0));
    Expr other = new Expr.Ref(1, types.get(1));
    Expr equal = of("=", value, other);
    Kind kind = value.type().kind();
    Kind compared = equal.operands().getFirst().type().kind();
    // PostgreSQL has operators across these types, so the first argument stays as it is.
    boolean kept = (kind.isInteger() && compared.isInteger()) || kind.isFloat() || kind.isTime();
    Expr result = kept ? value : equal.operands().getFirst();
    Type type = result.type().kind() == Kind.VARCHAR ? Type.TEXT : result.type();
    return new Expr.Case(
        List.of(equal), List.of(Expr.Literal.ofNull(type)), Coercions.toType(result, type), type);
  }

  /** Text joins with a value of any other type through that type's cast to text. */
  private static Expr join(List<Expr> arguments) {
    boolean text = arguments.stream().anyMatch(value -> value.type().kind().isText());
    boolean bytes =
        arguments.stream()
            .allMatch(value -> value.type().kind() == Kind.BYTEA || Coercions.isUntyped(value));
    return Library.resolve(
        "||",
        text && !bytes
            ? Expr.map(arguments, value -> Coercions.toKind(value, Kind.TEXT))
            : arguments);
  }

  public static Expr caseOf(List<Expr> conditions, List<Expr> results, Expr otherwise) {
    Type type =
        Coercions.commonType(
            Stream.concat(Stream.of(otherwise), results.stream()).toList(), "CASE types");
    return new Expr.Case(
        Expr.map(conditions, condition -> truth(condition, "CASE/WHEN")),
        Expr.map(results, result -> Coercions.toType(result, type)),
        Coercions.toType(otherwise, type),
        type);
  }

  public static Expr in(Expr operand, List<Expr> list) {
    if (list.isEmpty()) {
      return Expr.Literal.FALSE;
    }
    List<Expr> all = Stream.concat(Stream.of(operand), list.stream()).toList();
    boolean alike =
        all.stream()
                .filter(value -> !Coercions.isUntyped(value))
                .map(value -> Coercions.preferred(value.type().kind()))
                .distinct()
                .count()
            <= 1;
    boolean arrays = all.stream().anyMatch(value -> value.type().element() != null);
    if (list.size() == 1
        || !alike
        || arrays
        || list.stream().anyMatch(value -> !value.columns().isEmpty())) {
      List<Expr> tests = Expr.map(list, value -> of("=", operand, value));
      return tests.size() == 1 ? tests.getFirst() : of("or", tests);
    }
    Kind common = Coercions.commonKind(all, "IN types");
    Kind kind = common == Kind.VARCHAR ? Kind.TEXT : common;
    boolean mixed = kind == Kind.FLOAT4 && operand.type().kind() != kind;
    UnaryOperator<Expr> widen =
        value -> mixed ? Coercions.toKind(value, Kind.FLOAT8) : Coercions.toKind(value, kind);
    return new Expr.In(
        FarDates.compared(operand, widen.apply(operand)),
        Expr.map(list, value -> widen.apply(Coercions.toKind(value, kind))));
  }
}

package winnow.query.exec.function;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import winnow.base.row.Kind;
import winnow.query.plan.Expr;

/**
 * The kinds that one overload takes and gives.
 *
 * @param parameters exactly as many as it takes
 */
public record Signature(String name, List<Kind> parameters, Kind result) {
  /** Parses {@code name(kind,kind) kind}. */
  public static Signature parse(String text) {
    int open = text.indexOf('(');
    int close = text.indexOf(')');
    List<Kind> parameters =
        Arrays.stream(text.substring(open + 1, close).split(","))
            .filter(word -> !word.isEmpty())
            .map(Signature::kind)
            .toList();
    return new Signature(text.substring(0, open), parameters, kind(text.substring(close + 1)));
  }

  private static Kind kind(String word) {
    return Kind.valueOf(word.strip().toUpperCase(Locale.ROOT));
  }

  /** Chooses among overloads as PostgreSQL does. */
  public static Signature choose(
      String name, Collection<Signature> overloads, List<Expr> arguments) {
    List<Signature> viable =
        overloads.stream()
            .filter(
                overload ->
                    overload.parameters.size() == arguments.size()
                        && overload.count(
                                arguments,
                                (argument, kind) ->
                                    Coercions.isUntyped(argument)
                                        || Coercions.isImplicit(argument.type().kind(), kind))
                            == arguments.size())
            .toList();
    if (viable.isEmpty()) {
      throw FunctionErrors.noSuchFunction(name, arguments);
    }
    List<Kind> known =
        arguments.stream()
            .filter(argument -> !Coercions.isUntyped(argument))
            .map(argument -> argument.type().kind())
            .toList();
    if (Library.isOperator(name) && arguments.size() == 2 && known.size() == 1) {
      for (Signature overload : viable) {
        if (overload.parameters.equals(List.of(known.getFirst(), known.getFirst()))) {
          return overload;
        }
      }
    }
    viable =
        best(
            viable,
            arguments,
            (argument, kind) -> !Coercions.isUntyped(argument) && argument.type().kind() == kind);
    viable =
        best(
            viable,
            arguments,
            (argument, kind) ->
                !Coercions.isUntyped(argument)
                    && (argument.type().kind() == kind || Coercions.preferred(kind) == kind));
    viable =
        best(
            viable,
            arguments,
            (argument, kind) -> Coercions.isUntyped(argument) && kind == Kind.TEXT);
    Signature first = viable.getFirst();
    for (int i = 0; i < arguments.size(); i++) {
      for (Signature overload : viable) {
        if (Coercions.isUntyped(arguments.get(i))
            && Coercions.preferred(overload.parameters.get(i))
                != Coercions.preferred(first.parameters.get(i))) {
          throw FunctionErrors.coded(
              "42725",
              (Library.isOperator(name) ? "operator " : "function ")
                  + name
                  + " is not unique for an argument of unknown type");
        }
      }
    }
    return best(viable, arguments, (argument, kind) -> Coercions.preferred(kind) == kind)
        .getFirst();
  }

  private interface Match {
    boolean test(Expr argument, Kind parameter);
  }

  private static List<Signature> best(
      List<Signature> overloads, List<Expr> arguments, Match match) {
    long most =
        overloads.stream().mapToLong(overload -> overload.count(arguments, match)).max().orElse(0);
    return overloads.stream().filter(overload -> overload.count(arguments, match) == most).toList();
  }

  private long count(List<Expr> arguments, Match match) {
    return IntStream.range(0, parameters.size())
        .filter(i -> match.test(arguments.get(i), parameters.get(i)))
        .count();
  }

  /** The arguments, cast to the parameters' kinds. */
  public List<Expr> coerce(List<Expr> arguments) {
    return IntStream.range(0, parameters.size())
        .mapToObj(i -> Coercions.toKind(arguments.get(i), parameters.get(i)))
        .toList();
  }

  boolean takesExactly(List<Expr> arguments) {
    return parameters.size() == arguments.size()
        && count(arguments, (argument, kind) -> Coercions.toKind(argument, kind) == argument)
            == arguments.size();
  }
}

package winnow.query.engine;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Finds the lower bounds that expressions put on the rows that count, for {@link Followers}. */
final class LowerBounds {
  static final Start OPEN = new All(List.of());

  /** What a condition says about where its rows begin. */
  sealed interface Start {
    /** None for a leaf. */
    default List<Start> terms() {
      return List.of();
    }

    default int leaves() {
      return this instanceof Leaf ? 1 : terms().stream().mapToInt(Start::leaves).sum();
    }

    default Start map(Function<Leaf, Start> change) {
      return switch (this) {
        case Leaf leaf -> change.apply(leaf);
        case All all -> new All(map(all.terms, change));
        case Any any -> new Any(map(any.terms, change));
        case Least least -> new Least(map(least.terms, change));
      };
    }

    private static List<Start> map(List<Start> terms, Function<Leaf, Start> change) {
      return terms.stream().map(term -> term.map(change)).toList();
    }
  }

  record All(List<Start> terms) implements Start {}

  /** Alternatives, each of which asks for its own rows. */
  record Any(List<Start> terms) implements Start {}

  /** The branches of a value, which only all together leave rows out. */
  record Least(List<Start> terms) implements Start {}

  sealed interface Leaf extends Start {}

  /** A column, whose start can be read only from the expression that an input makes it of. */
  record Deferred(Expr.Ref column, Function<Expr, Start> reading) implements Leaf {}

  /**
   * {@code value >= position}, or {@code >} if it is strict. Both are numbers.
   *
   * @param source the other side of a join, if the position reads that and not the value's rows
   * @param byArrival if not null, it compares the two instead, and they may be of any type
   */
  record Bound(
      Expr value,
      Expr position,
      boolean strict,
      @Nullable Plan source,
      @Nullable ArrivalBound byArrival)
      implements Leaf {
    Bound(Expr value, Expr position, boolean strict, @Nullable Plan source) {
      this(value, position, strict, source, null);
    }

    /** False while it waits to be traced to an arrival time. */
    boolean counts() {
      return byArrival == null || byArrival.readsArrival();
    }

    /** The same comparison of other operands. */
    Start of(Expr newValue, Expr newPosition, @Nullable Plan newSource) {
      return byArrival == null
          ? new Bound(newValue, newPosition, strict, newSource).solved()
          : onOnlyColumn(newValue, newPosition, newSource, byArrival);
    }

    /** The least whole number that passes. */
    Expr leastWhole() {
      return strict
          ? call("+", call("floor", real(position)), Expr.Literal.of(1, Type.INT8))
          : call("ceil", real(position));
    }

    /** The same as bounds on the parts of the value that it rises with: a + b > c is a > c - b. */
    Start solved() {
      if (uncast(value) instanceof Expr.Case choice && isNumber(choice)) {
        return new Any(
            Stream.concat(choice.results().stream(), Stream.of(choice.otherwise()))
                .filter(result -> sign(result) != 0)
                .map(result -> result.columns().isEmpty() ? OPEN : of(result, position, source))
                .distinct()
                .toList());
      }
      if (!(uncast(value) instanceof Expr.Call(String function, List<Expr> parts, Type type, _))
          || parts.isEmpty()
          || !parts.stream().allMatch(LowerBounds::isNumber)) {
        return this;
      }
      Expr left = parts.getFirst();
      Expr right = parts.getLast();
      return switch (function + parts.size()) {
        case "+2" -> new All(List.of(moved(left, "-", right), moved(right, "-", left)));
        case "-2" -> moved(left, "+", right);
        case "*2" -> sign(left) > 0 ? moved(right, "/", left) : scaled(left, "/", right);
        case "/2" -> (type.kind().isInteger() ? whole(value) : this).scaled(left, "*", right);
        case "div2" -> whole(value).scaled(left, "*", right);
        case "floor1", "trunc1" -> whole(left).solved();
        default -> this;
      };
    }

    private Bound whole(Expr unrounded) {
      return new Bound(unrounded, leastWhole(), false, source);
    }

    private Start scaled(Expr part, String inverse, Expr factor) {
      return sign(factor) > 0 ? moved(part, inverse, factor) : OPEN;
    }

    private Start moved(Expr part, String inverse, Expr other) {
      return part.columns().isEmpty() || (source != null && !other.columns().isEmpty())
          ? OPEN
          : new Bound(part, call(inverse, real(position), real(other)), strict, source).solved();
    }
  }

  private LowerBounds() {}

  /** An expression of the same value, in which some comparisons are not taken for bounds. */
  static Expr without(Expr expr, Predicate<Expr> isNoBound) {
    return isNoBound.test(expr)
        ? call("<>", expr, Expr.Literal.FALSE)
        : expr.mapOperands(operand -> without(operand, isNoBound));
  }

  /** Of the rows for which a condition is true, or else of those for which it is false. */
  static Start of(Expr condition, boolean holds) {
    if (condition instanceof Expr.Ref column) {
      return new Deferred(column, made -> of(made, holds));
    }
    if (holds && condition instanceof Expr.In(Expr value, List<Expr> list) && isQuotient(value)) {
      return new Any(list.stream().map(each -> above(value, each, false)).toList());
    }
    if (condition instanceof Expr.Case choice) {
      if (holds && choice.results().size() == 1 && sign(choice.otherwise()) == 0) {
        return ofBranches(choice);
      }
      List<Start> ways = new ArrayList<>(List.of(of(choice.otherwise(), holds)));
      for (int i = 0; i < choice.results().size(); i++) {
        Expr result = choice.results().get(i);
        boolean passes = result.equals(holds ? Expr.Literal.TRUE : Expr.Literal.FALSE);
        ways.add(
            result instanceof Expr.Literal
                ? of(choice.conditions().get(i), passes)
                : of(result, holds));
      }
      return new Any(ways);
    }
    if (!(condition instanceof Expr.Call(String function, List<Expr> operands, _, _))) {
      return OPEN;
    }
    return switch (function) {
      case "not" -> of(operands.getFirst(), !holds);
      case "and", "or", "coalesce" -> {
        List<Start> terms = operands.stream().map(term -> of(term, holds)).toList();
        yield function.equals(holds ? "and" : "or") ? new All(terms) : new Any(terms);
      }
      case "<", "<=", ">", ">=" -> {
        List<Expr> falling = function.startsWith(">") == holds ? operands : operands.reversed();
        boolean strict = function.endsWith("=") != holds;
        yield new All(
            List.of(
                above(falling.getFirst(), falling.getLast(), strict),
                byArrival(falling.getFirst(), falling.getLast(), strict)));
      }
      case "=" ->
          holds
              ? new All(
                  List.of(
                      bucket(operands),
                      bucket(operands.reversed()),
                      byArrival(operands.getFirst(), operands.getLast(), false),
                      byArrival(operands.getLast(), operands.getFirst(), false)))
              : OPEN;
      default -> OPEN;
    };
  }

  /** Of the rows for which a value is other than NULL, zero or false, and so adds to a total. */
  static Start ofAddend(Expr value) {
    return switch (value) {
      case Expr.Case choice -> ofBranches(choice);
      case Expr.Ref column -> new Deferred(column, LowerBounds::ofAddend);
      case Expr.Cast cast -> ofAddend(cast.operand());
      case Expr.Call call when call.function().equals("*") ->
          new All(call.arguments().stream().map(LowerBounds::ofAddend).toList());
      case Expr.Call(String function, List<Expr> parts, _, _)
          when function.equals(parts.size() == 1 ? "-" : "/") ->
          ofAddend(parts.getFirst());
      default -> of(value, true);
    };
  }

  /** For {@code count}, to which a comparison adds whether it is true or false. */
  static Start ofCounted(Expr value) {
    return switch (value) {
      case Expr.Ref column -> new Deferred(column, LowerBounds::ofCounted);
      case Expr.Cast cast -> ofCounted(cast.operand());
      case Expr.Call call when List.of("<", "<=", ">", ">=", "not").contains(call.function()) ->
          new All(call.arguments().stream().map(LowerBounds::ofCounted).toList());
      default -> ofAddend(value);
    };
  }

  private static Start ofBranches(Expr.Case choice) {
    List<Start> ways = new ArrayList<>();
    List<Start> skipped = new ArrayList<>();
    for (int i = 0; i <= choice.results().size(); i++) {
      boolean isElse = i == choice.results().size();
      Expr condition = isElse ? Expr.Literal.TRUE : choice.conditions().get(i);
      Expr result = isElse ? choice.otherwise() : choice.results().get(i);
      if (sign(result) != 0) {
        ways.add(new All(List.of(of(condition, true), ofAddend(result))));
      } else if (ways.isEmpty()) {
        skipped.add(of(condition, false));
      }
    }
    return new All(List.of(new All(skipped), new Least(ways)));
  }

  /** A quotient equals a number for a range of rows, as in {@code _seq / 1000 = 7}. */
  private static Start bucket(List<Expr> sides) {
    return isQuotient(sides.getFirst()) ? above(sides.getFirst(), sides.getLast(), false) : OPEN;
  }

  private static boolean isQuotient(Expr value) {
    return uncast(value) instanceof Expr.Call call
        && List.of("/", "div", "floor", "trunc").contains(call.function());
  }

  private static Start above(Expr value, Expr position, boolean strict) {
    if (!isNumber(value) || !isNumber(position)) {
      return OPEN;
    }
    Start start = new Bound(value, position, strict, null).solved();
    if (!(uncast(position) instanceof Expr.Call(String function, List<Expr> parts, _, _))
        || !function.equals("-")
        || !parts.stream().allMatch(LowerBounds::isNumber)) {
      return start;
    }
    // What is subtracted has a lower bound too: a > b - c is c > b - a.
    Expr rest =
        parts.size() == 1 ? call("-", real(value)) : call("-", real(parts.getFirst()), real(value));
    return new All(List.of(start, new Bound(parts.getLast(), rest, strict, null).solved()));
  }

  /**
   * Either side may come from an arrival time, as in {@code interval '1 day' > now() - arrived}.
   */
  private static Start byArrival(Expr high, Expr low, boolean strict) {
    return new All(
        List.of(
            onOnlyColumn(high, low, null, new ArrivalBound(false, strict)),
            onOnlyColumn(low, high, null, new ArrivalBound(true, strict))));
  }

  private static Start onOnlyColumn(
      Expr value, Expr position, @Nullable Plan source, ArrivalBound comparison) {
    if (value.columns().cardinality() != 1) {
      return OPEN;
    }
    Expr column = value;
    while (!(column instanceof Expr.Ref)) {
      column =
          column.operands().stream()
              .filter(part -> !part.columns().isEmpty())
              .findFirst()
              .orElseThrow();
    }
    return new Bound(column, position, false, source, comparison.through(value));
  }

  /** Of a constant number or truth value, with NULL as 0. NaN for anything else. */
  private static double sign(Expr expr) {
    if (!(uncast(expr) instanceof Expr.Literal(Datum value, Type type))) {
      return Double.NaN;
    }
    return switch (value) {
      case Datum.Null _ -> 0;
      case Datum.Decimal(BigDecimal number) -> number.signum();
      case Datum.Word(long word) when isNumber(expr) || type.kind() == Kind.BOOL ->
          Long.signum(word);
      default -> Double.NaN;
    };
  }

  static Expr uncast(Expr expr) {
    return expr instanceof Expr.Cast cast && isNumber(cast) ? uncast(cast.operand()) : expr;
  }

  private static boolean isNumber(Expr expr) {
    Kind kind = expr.type().kind();
    return kind.isInteger() || kind.isFloat() || kind == Kind.NUMERIC;
  }

  private static Expr real(Expr number) {
    return Typing.cast(number, Type.FLOAT8);
  }

  static Expr call(String function, Expr... arguments) {
    return Typing.call(function, List.of(arguments));
  }
}

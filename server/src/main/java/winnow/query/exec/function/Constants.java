package winnow.query.exec.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * Computes what is constant in an expression once its statement runs, and puts comparisons with
 * constants in the one form that scans can prune by: a bare column, then a literal of its own type.
 */
public final class Constants {
  /** Beside a constant NULL, PostgreSQL never computes their other operand, so it cannot fail. */
  private static final Set<String> NULL_ON_NULL =
      Set.of("+", "-", "*", "/", "%", "^", "mod", "div", "=", "<>", "<", "<=", ">", ">=");

  static final String FIRST = "computed first";

  private final Compiler compiler;

  public Constants(Compiler compiler) {
    this.compiler = compiler;
  }

  /** The same constant, whose error is raised before any row is read, and never left for one. */
  public static Expr first(Expr constant) {
    return new Expr.Call(FIRST, List.of(constant), constant.type());
  }

  public static boolean isFirst(Expr expr) {
    return expr instanceof Expr.Call call && call.function().equals(FIRST);
  }

  public Expr fold(Expr expr) {
    Expr folded = fold(expr, false);
    raiseFirst(folded);
    return folded;
  }

  /** Only those that failed are left, and of them only those that no other constant ruled out. */
  private void raiseFirst(Expr folded) {
    if (isFirst(folded)) {
      compiler.constant(folded);
    }
    folded.operands().forEach(this::raiseFirst);
  }

  /** A guarded operand may never be reached, so an error in it is left for a row to raise. */
  public Expr fold(Expr expr, boolean guarded) {
    if (expr instanceof Expr.Ref || expr instanceof Expr.Literal) {
      return expr;
    }
    boolean guards =
        guarded
            || expr instanceof Expr.Case
            || (expr instanceof Expr.Call call
                && List.of("and", "or", "coalesce").contains(call.function()));
    Expr folded = expr.mapOperands(operand -> fold(operand, guards));
    if (folded instanceof Expr.Call call
        && call.function().equals("= any")
        && call.arguments().get(1) instanceof Expr.Literal) {
      return fold(AnyOf.expanded(call), false);
    }
    if (folded.columns().isEmpty() && !SessionFunctions.isVolatile(folded)) {
      try {
        return compiler.constant(folded);
      } catch (WinnowException failure) {
        if (!guarded) {
          throw failure;
        }
      }
    }
    return switch (folded) {
      case Expr.Call call
          when NULL_ON_NULL.contains(call.function())
              && call.arguments().stream()
                  .anyMatch(value -> value instanceof Expr.Literal literal && literal.isNull()) ->
          Expr.Literal.ofNull(call.type());
      case Expr.Call call when Comparisons.OPERATORS.contains(call.function()) ->
          comparison(call.function(), call.arguments().get(0), call.arguments().get(1));
      case Expr.Call call when call.function().equals("and") ->
          junction(call, Expr.Literal.FALSE, Expr.Literal.TRUE);
      case Expr.Call call when call.function().equals("or") ->
          junction(call, Expr.Literal.TRUE, Expr.Literal.FALSE);
      case Expr.In in -> in(in);
      default -> folded;
    };
  }

  private static Expr junction(Expr.Call call, Expr decisive, Expr neutral) {
    List<Expr> terms = call.arguments().stream().filter(term -> !term.equals(neutral)).toList();
    if (terms.contains(decisive)) {
      return decisive;
    }
    return terms.size() == 1 ? terms.getFirst() : new Expr.Call(call.function(), terms, Type.BOOL);
  }

  private Expr comparison(String operator, Expr left, Expr right) {
    if (left instanceof Expr.Literal && !(right instanceof Expr.Literal)) {
      return comparison(Comparisons.mirror(operator), right, left);
    }
    if (right instanceof Expr.Literal literal) {
      if (left.type().kind() == Kind.CHAR && !operator.equals("=") && !operator.equals("<>")) {
        // Padded bytes do not order as their values do, so this must not look like a range of them.
        return Calls.of(
            operator,
            Coercions.toKind(left, Kind.TEXT),
            compiler.constant(Coercions.toKind(right, Kind.TEXT)));
      }
      if (left instanceof Expr.Cast cast
          && cast.type().kind() == Kind.DATE
          && isEvenTime(cast.operand().type())
          && !SessionFunctions.isVolatile(cast)
          && literal.value() instanceof Datum.Word(long day)
          && day > Times.MIN_DAY
          && day < Times.MAX_MICROS / Times.MICROS_PER_DAY - 2) {
        return dayRange(operator, cast.operand(), day);
      }
      for (Expr operand : List.of(uncast(left), left)) {
        Expr.Literal same = convert(literal, operand.type());
        if (same != null) {
          return new Expr.Call(operator, List.of(operand, same), Type.BOOL);
        }
      }
      Expr.Literal below = operator.matches("[<>]=?") ? below(literal, uncast(left).type()) : null;
      if (below != null) {
        return new Expr.Call(
            operator.startsWith("<") ? "<=" : ">", List.of(uncast(left), below), Type.BOOL);
      }
    }
    return new Expr.Call(operator, List.of(left, right), Type.BOOL);
  }

  /** The greatest value of a type under a numeric that has more decimals, such as an average. */
  private Expr.@Nullable Literal below(Expr.Literal literal, Type type) {
    int scale = type.kind().isInteger() ? 0 : type.kind() == Kind.NUMERIC ? type.scale() : Type.ANY;
    if (scale == Type.ANY || literal.type().kind() != Kind.NUMERIC || literal.isNull()) {
      return null;
    }
    BigDecimal value =
        Decimals.get(
            Vectors.constant(literal.value(), literal.type(), 1), 0, literal.type().scale());
    BigDecimal floor = value.setScale(scale, RoundingMode.FLOOR);
    return floor.compareTo(value) < 0 ? convert(Expr.Literal.of(floor), type) : null;
  }

  /** Whether the type is a timestamp whose days are all 24 hours long. */
  private boolean isEvenTime(Type type) {
    return type.kind() == Kind.TIMESTAMP
        || (type.kind() == Kind.TIMESTAMPTZ && compiler.context().zone() instanceof ZoneOffset);
  }

  private Expr dayRange(String operator, Expr time, long day) {
    Expr start = compiler.constant(new Expr.Cast(Expr.Literal.of(day, Type.DATE), time.type()));
    Expr end = compiler.constant(new Expr.Cast(Expr.Literal.of(day + 1, Type.DATE), time.type()));
    return switch (operator) {
      case "=" -> Calls.of("and", Calls.of(">=", time, start), Calls.of("<", time, end));
      case "<>" -> Calls.of("or", Calls.of("<", time, start), Calls.of(">=", time, end));
      case "<", ">=" -> Calls.of(operator, time, start);
      default -> Calls.of(operator.equals("<=") ? "<" : ">=", time, end);
    };
  }

  private Expr in(Expr.In in) {
    Expr operand = uncast(in.operand());
    List<Expr> members = new ArrayList<>();
    for (Expr value : in.list()) {
      if (!(value instanceof Expr.Literal literal)) {
        return in;
      }
      Expr.Literal member = convert(literal, operand.type());
      if (member != null) {
        members.add(member);
      }
    }
    return members.isEmpty() ? in : new Expr.In(operand, List.copyOf(members));
  }

  /** The operand of a cast that keeps values apart and in order, or else the expression itself. */
  private Expr uncast(Expr expr) {
    if (!(FarDates.asCast(expr) instanceof Expr.Cast cast)) {
      return expr;
    }
    Kind from = cast.operand().type().kind();
    Type to = cast.type();
    boolean widens =
        Coercions.isImplicit(from, to.kind())
            && to.precision() == Type.ANY
            && ((from.isInteger() && !to.kind().isFloat())
                || (from.isTime() && isEvenTime(to))
                || (from == Kind.VARCHAR && to.kind() == Kind.TEXT));
    return widens ? uncast(cast.operand()) : expr;
  }

  static Expr.@Nullable Literal exactly(Expr.Literal literal, Type type) {
    return new Constants(new Compiler(CallContext.NONE)).convert(literal, type);
  }

  /**
   * The equal value of another type, in the form that a table would hold; null if there is none.
   */
  private Expr.@Nullable Literal convert(Expr.Literal literal, Type type) {
    if (literal.isNull()
        || literal.type().equals(type)
        || type.kind() == Kind.TEXT
        || type.kind() == Kind.VARCHAR) {
      return stored(new Expr.Literal(literal.value(), type));
    }
    if (FarDates.standsForOne(literal)) {
      return null;
    }
    try {
      Expr.Literal converted = compiler.constant(new Expr.Cast(literal, type));
      return compiler.constant(Calls.of("=", converted, literal)).equals(Expr.Literal.TRUE)
          ? stored(converted)
          : null;
    } catch (WinnowException outOfRange) {
      return null;
    }
  }

  private static Expr.Literal stored(Expr.Literal literal) {
    Type type = literal.type();
    if (type.kind() != Kind.NUMERIC || type.form() == Type.Form.OBJECT) {
      return literal;
    }
    return Expr.Literal.of(
        Decimals.stored(Vectors.constant(literal.value(), type, 1), type), 0, type);
  }
}

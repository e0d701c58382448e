package winnow.query.sql.rel;

import java.util.List;
import java.util.Set;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.WindowCall;

/** Which errors can come at all. Unlike for {@link Guards}, an overflow counts. */
public final class Failures {
  /** The functions that have a result for all values, besides the comparisons. */
  private static final Set<String> TOTAL =
      Identifiers.words(
          """
      nullif greatest least lower upper length char_length octet_length btrim ltrim rtrim left right
      strpos starts_with md5 current_user session_user current_role user now current_timestamp
      current_date localtimestamp watermark random""");

  private static final Set<String> TOTAL_OVER_ROWS =
      Identifiers.words("bool_and bool_or every lag lead first_value last_value");

  private Failures() {}

  public static boolean arePossible(Expr expr) {
    return !isTotal(expr) || expr.operands().stream().anyMatch(Failures::arePossible);
  }

  /** Whether an error could depend on the rows, once the constants are computed first. */
  static boolean areRaisedByRows(Rel rel) {
    return rel instanceof Rel.Expand
        || !TOTAL_OVER_ROWS.containsAll(Leakproof.revealingFunctionsOverRows(rel))
        || overflowsOverRows(rel)
        || rel.exprs().stream().anyMatch(Failures::areRaisedByRows)
        || rel.inputs().stream().anyMatch(Failures::areRaisedByRows);
  }

  /** A sum of floats can, and so can a value plus the offset of its frame. */
  private static boolean overflowsOverRows(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate all ->
          all.calls().stream()
              .map(Rel.Def::value)
              .anyMatch(call -> sumsFloats(call.function(), call.type()));
      case Rel.Window all ->
          all.calls().stream()
              .map(Rel.Def::value)
              .anyMatch(
                  call -> sumsFloats(call.function(), call.type()) || hasRangeOffset(call.frame()));
      default -> false;
    };
  }

  private static boolean sumsFloats(String function, Type result) {
    return (function.equals("sum") || function.equals("avg")) && result.kind().isFloat();
  }

  private static boolean hasRangeOffset(WindowCall.Frame frame) {
    return frame.unit() == WindowCall.Unit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null);
  }

  /** A CASE may keep all rows from a constant that fails, so that cannot be computed first. */
  static boolean areRaisedByRows(Expr expr) {
    if (Exprs.reads(expr).isEmpty() && !Typing.isVolatile(expr)) {
      return false;
    }
    return expr instanceof Expr.Case
        ? arePossible(expr)
        : !isTotal(expr) || expr.operands().stream().anyMatch(Failures::areRaisedByRows);
  }

  /** Whether it has a result whenever its operands have. */
  private static boolean isTotal(Expr expr) {
    return Leakproof.neverFailsItself(expr)
        || switch (expr) {
          case Expr.Call(String function, List<Expr> arguments, Type type, _) ->
              switch (function) {
                case "like", "ilike" -> arguments.size() == 2 && isPattern(arguments.getLast());
                case "%", "/" -> type.kind().isInteger() && Exprs.count(arguments.getLast()) > 0;
                default -> TOTAL.contains(function);
              };
          case Expr.Cast(Expr operand, Type to) ->
              to.kind().isText()
                  || (to.kind() == Kind.DATE && operand.type().kind().isTime())
                  || (to.kind() == Kind.NUMERIC
                      && operand.type().kind() == Kind.NUMERIC
                      && to.precision() == Type.ANY);
          default -> false;
        };
  }

  private static boolean isPattern(Expr expr) {
    return expr instanceof Expr.Literal(Datum.Bytes text, _) && !text.toString().endsWith("\\");
  }
}

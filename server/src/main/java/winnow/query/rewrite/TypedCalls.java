package winnow.query.rewrite;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Set;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * The calls of a plan whose values depend on the types of their numbers: {@code 11 / 2} is 5 for
 * integers, and 5.5 for numerics. Likewise, a {@code varchar} equals a {@code char} whatever its
 * last spaces, and a {@code text} does not. Two plans of one query with the same such calls answer
 * alike.
 */
public final class TypedCalls {
  /** They give the same value for an integer as for a numeric, unless they overflow. */
  private static final Set<String> EXACT =
      Set.of(
          "+",
          "-",
          "*",
          "%",
          "mod",
          "abs",
          "@",
          "coalesce",
          "nullif",
          "greatest",
          "least",
          "single_row");

  /** They tell the sizes of integers apart. */
  private static final Set<String> BY_BITS = Set.of("<<", ">>", "to_hex");

  /** A function, and the kind of value that it works in. */
  public record Call(String function, Kind kind) {}

  private TypedCalls() {}

  public static Multiset<Call> of(Plan plan) {
    Multiset<Call> calls = HashMultiset.create();
    plan.exprs().forEach(expr -> add(expr, calls));
    plan.children().forEach(input -> calls.addAll(of(input)));
    return calls;
  }

  private static void add(Expr expr, Multiset<Call> calls) {
    expr.operands().forEach(operand -> add(operand, calls));
    if (expr instanceof Expr.Call call) {
      Kind kind = call.type().kind();
      if (BY_BITS.contains(call.function())) {
        calls.add(new Call(call.function(), call.arguments().getFirst().type().kind()));
      } else if (kind.isFloat() || (kind.isNumber() && !EXACT.contains(call.function()))) {
        calls.add(new Call(call.function(), kind.isInteger() ? Kind.INT8 : kind));
      }
    } else if (expr instanceof Expr.Cast(Expr operand, Type type)
        && (type.kind() == Kind.CHAR) != (operand.type().kind() == Kind.CHAR)) {
      calls.add(new Call("char", type.kind() == Kind.CHAR ? Kind.CHAR : Kind.TEXT));
    }
  }
}

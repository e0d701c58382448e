package winnow.query.exec.aggregate;

import java.util.List;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.function.BitWords;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.SessionFunctions;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;

/**
 * Counts different integers or days 64 at a time: neighbours share a group, in which each sets its
 * own bit. Serial numbers then make a 64th of the groups, and scattered ones no more than before.
 */
final class DistinctBits {
  private DistinctBits() {}

  /** For calls with DISTINCT that all take the same values. */
  static boolean suits(List<AggregateCall> calls) {
    return calls.stream()
        .allMatch(
            call ->
                call.function().equals("count")
                    && call.order().isEmpty()
                    && call.arguments().size() == 1
                    && !SessionFunctions.isVolatile(call.arguments().getFirst())
                    && !SessionFunctions.isVolatile(call.filter())
                    && isCountable(call.arguments().getFirst().type().kind()));
  }

  private static boolean isCountable(Kind kind) {
    return kind.isInteger() || kind == Kind.DATE;
  }

  /** What to group by in place of the value. */
  static Expr word(AggregateCall count) {
    return BitWords.wordOf(valueOf(count));
  }

  /** The values that each such group has seen. */
  static AggregateCall bits(AggregateCall count) {
    return Aggregates.plain("bit_or", BitWords.bitOf(valueOf(count)));
  }

  private static Expr valueOf(AggregateCall count) {
    return count.guarded(count.arguments().getFirst());
  }

  /** Adds up a column of {@link #bits}. */
  static AggregateCall total(int column) {
    return Aggregates.plain("sum", BitWords.countOf(new Expr.Ref(column, Type.INT8)));
  }

  /** The count, from the {@link #total}, which is NULL over no values. */
  static Expr result(Expr total) {
    return Calls.of("coalesce", total, Expr.Literal.of(0, Type.INT8));
  }
}

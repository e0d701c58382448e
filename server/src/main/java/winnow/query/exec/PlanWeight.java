package winnow.query.exec;

import java.math.BigDecimal;
import java.util.List;
import winnow.base.row.Effort;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** About how much heap a plan takes. A part that stands in several places counts in each. */
public final class PlanWeight {
  private static final int OPERATOR_BYTES = 256;
  private static final int EXPRESSION_BYTES = 64;

  private PlanWeight() {}

  public static long of(Plan plan) {
    long bytes = OPERATOR_BYTES;
    if (plan instanceof Plan.Scan scan) {
      bytes += (long) EXPRESSION_BYTES * scan.columns().size();
    }
    for (Plan child : plan.children()) {
      bytes += of(child);
    }
    return bytes + of(plan.exprs());
  }

  public static long of(List<Expr> exprs) {
    long bytes = 0;
    for (Expr expr : exprs) {
      bytes += of(expr);
    }
    return bytes;
  }

  private static long of(Expr expr) {
    Effort.tick();
    long bytes = EXPRESSION_BYTES;
    switch (expr) {
      case Expr.Ref _ -> {}
      case Expr.Literal(Datum.Decimal(BigDecimal value), _) ->
          bytes += value.unscaledValue().bitLength() / Byte.SIZE;
      case Expr.Literal(Datum value, _) ->
          bytes += value instanceof Datum.Bytes text ? text.value().length : 0;
      default -> {
        for (Expr operand : expr.operands()) {
          bytes += of(operand);
        }
      }
    }
    return bytes;
  }
}

package winnow.query.schedule;

import java.util.List;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Work that is likely to cost about the same, such as one report with any parameters. It only
 * decides who waits for whom, so two shapes may share a number.
 *
 * @param shape the same on every node
 */
public record WorkKind(Priority priority, long shape) {
  /** Work that has no plan, such as planning. */
  public static final WorkKind OTHER = new WorkKind(Priority.NORMAL, 0);

  private static final long MIX = 0x9E3779B97F4A7C15L;

  /** The upper half of a follower's shape. */
  private static final long FOLLOWER = 0x5E9F0110L;

  /** A number for a plan's operators, tables, columns and functions, whatever its constants. */
  public static long shapeOf(Plan plan) {
    long shape =
        plan instanceof Plan.Scan scan ? scan.table().id() : plan.getClass().getName().hashCode();
    for (Expr expr : plan.exprs()) {
      shape = shape * MIX + shapeOf(expr);
    }
    for (Plan child : plan.children()) {
      shape = shape * MIX + shapeOf(child);
    }
    return shape;
  }

  private static long shapeOf(Expr expr) {
    long shape =
        switch (expr) {
          case Expr.Ref ref -> ref.index() + 1L;
          case Expr.Call call -> call.function().hashCode();
          default -> 0;
        };
    for (Expr operand : expr instanceof Expr.In in ? List.of(in.operand()) : expr.operands()) {
      shape = shape * MIX + shapeOf(operand);
    }
    return shape;
  }

  /** The kind of this work over about so many rows, to within a factor of eight. */
  public WorkKind over(long rows) {
    return new WorkKind(priority, shape * MIX + Long.numberOfLeadingZeros(rows) / 3);
  }

  /** The same work, for a job that follows a table by {@code _seq}. */
  public WorkKind asFollower() {
    return new WorkKind(
        priority, FOLLOWER << Integer.SIZE | Integer.toUnsignedLong(Long.hashCode(shape)));
  }

  public boolean isFollower() {
    return shape >>> Integer.SIZE == FOLLOWER;
  }
}

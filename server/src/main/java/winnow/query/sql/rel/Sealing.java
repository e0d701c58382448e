package winnow.query.sql.rel;

import winnow.query.exec.Typing;
import winnow.query.plan.Expr;

/**
 * Plans a view for a role that may not read all that the view does. If the view could fail on a row
 * that it leaves out, any way to narrow its rows would let that role ask about such a row, and read
 * the answer from whether the error comes. So such a view is sealed.
 */
public final class Sealing {
  private static final LateValues VALUES =
      new LateValues(Failures::areRaisedByRows, Failures::areRaisedByRows);

  private Sealing() {}

  /** The same rows. */
  public static Rel of(Rel view) {
    Rel late = valuesLast(view);
    return failsOnHiddenRows(late) ? sealed(late) : withConstantsFirst(late);
  }

  /** A subquery's values stay, since only they know which outer row asks for them. */
  private static Rel valuesLast(Rel rel) {
    return rel.free().isEmpty() && Failures.areRaisedByRows(rel)
        ? VALUES.last(rel.map(Sealing::valuesLast, expr -> expr))
        : rel;
  }

  private static boolean failsOnHiddenRows(Rel rel) {
    return dropsRows(rel)
        ? Failures.areRaisedByRows(rel)
        : rel.inputs().stream().anyMatch(Sealing::failsOnHiddenRows);
  }

  static boolean dropsRows(Rel rel) {
    return rel instanceof Rel.Filter
        || rel instanceof Rel.Join
        || rel instanceof Rel.Limit
        || rel instanceof Rel.Expand
        || rel instanceof Rel.Recursion;
  }

  /** The last values and the order are still computed only for the rows that are read. */
  private static Rel sealed(Rel rel) {
    return rel instanceof Rel.Extend || rel instanceof Rel.Sort || rel instanceof Rel.Fence
        ? rel.map(Sealing::sealed, expr -> expr)
        : new Rel.Fence(rel, true);
  }

  /** The role's settings can make a constant fail, which no hidden row may then be the first to. */
  private static Rel withConstantsFirst(Rel rel) {
    return dropsRows(rel)
        ? rel.mapAllExprs(Sealing::withConstantsFirst)
        : rel.map(Sealing::withConstantsFirst, expr -> expr);
  }

  private static Expr withConstantsFirst(Expr expr) {
    if (!Failures.arePossible(expr)) {
      return expr;
    }
    return Exprs.reads(expr).isEmpty() && !Typing.isVolatile(expr)
        ? Leakproof.withConstantsFirst(expr)
        : expr.mapOperands(Sealing::withConstantsFirst);
  }
}

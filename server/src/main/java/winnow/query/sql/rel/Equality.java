package winnow.query.sql.rel;

import java.util.BitSet;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;

/** A condition that rows can be hashed by: = or IS NOT DISTINCT FROM. */
record Equality(Expr left, Expr right, boolean nullsMatch) {
  static @Nullable Equality of(Expr condition) {
    boolean negated = Exprs.isCall(condition, "not");
    Expr test = negated ? condition.operands().getFirst() : condition;
    return Exprs.isCall(test, negated ? "is distinct from" : "=")
        ? new Equality(test.operands().get(0), test.operands().get(1), negated)
        : null;
  }

  /** The equality, turned so that each side reads its own variables and none of the other's. */
  static @Nullable Equality between(Expr condition, BitSet lefts, BitSet rights) {
    Equality equality = of(condition);
    if (equality == null || Typing.isVolatile(condition)) {
      return null;
    }
    if (equality.separates(lefts, rights)) {
      return equality;
    }
    return equality.separates(rights, lefts) ? equality.turned() : null;
  }

  Equality turned() {
    return new Equality(/* left= */ right, /* right= */ left, nullsMatch);
  }

  Expr condition() {
    return nullsMatch ? Exprs.same(left, right) : Exprs.call("=", left, right);
  }

  private boolean separates(BitSet lefts, BitSet rights) {
    BitSet first = Exprs.reads(left);
    BitSet second = Exprs.reads(right);
    return first.intersects(lefts)
        && !first.intersects(rights)
        && second.intersects(rights)
        && !second.intersects(lefts);
  }
}

package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Tells whether a job may follow {@code _seq} through a view. */
public final class RowNumbers {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  private RowNumbers() {}

  public static boolean mayBeFollowed(Rel rel, List<? extends Expr> values) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return Exprs.reads(values).intersects(numbers) || looksUpAPosition(rel, numbers);
  }

  /** The same rows, but for the conditions that compare a row's number with a constant. */
  public static Rel withoutConstantBounds(Rel rel) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return withoutConstantBounds(rel, numbers);
  }

  private static Rel withoutConstantBounds(Rel rel, BitSet numbers) {
    if (rel instanceof Rel.Filter(Rel input, Expr condition)
        && condition.conjuncts().stream().anyMatch(each -> isConstantBound(each, numbers))) {
      return Rel.filter(
          withoutConstantBounds(input, numbers),
          condition.conjuncts().stream().filter(each -> !isConstantBound(each, numbers)).toList());
    }
    return rel.map(input -> withoutConstantBounds(input, numbers), expr -> expr);
  }

  private static boolean isConstantBound(Expr condition, BitSet numbers) {
    return condition instanceof Expr.Call call
        && COMPARISONS.contains(call.function())
        && call.arguments().stream().anyMatch(RowNumbers::isConstant)
        && call.arguments().stream()
            .anyMatch(side -> side instanceof Expr.Ref ref && numbers.get(ref.index()));
  }

  private static boolean isConstant(Expr value) {
    return value instanceof Expr.Cast cast
        ? isConstant(cast.operand())
        : value instanceof Expr.Literal;
  }

  private static boolean looksUpAPosition(Rel rel, BitSet numbers) {
    return rel.inputs().stream().anyMatch(input -> looksUpAPosition(input, numbers))
        || rel.exprs().stream()
            .flatMap(expr -> expr.conjuncts().stream())
            .map(Exprs::reads)
            .anyMatch(reads -> reads.intersects(numbers) && reads.cardinality() > 1);
  }

  private static void collect(Rel rel, BitSet numbers) {
    if (rel instanceof Rel.Scan scan && scan.columns().contains(Plan.Scan.SEQ)) {
      numbers.or(Exprs.reads(scan.variables().get(scan.columns().indexOf(Plan.Scan.SEQ))));
    }
    List<Rel> inputs = rel.inputs();
    inputs.forEach(input -> collect(input, numbers));
    if (Exprs.reads(rel.exprs()).intersects(numbers)) {
      BitSet made = rel.yielded();
      inputs.forEach(input -> made.andNot(input.yielded()));
      numbers.or(made);
    }
  }
}

package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Tells whether a job may follow {@code _seq} through a view. */
public final class RowNumbers {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  private static final Expr BELOW_ALL = Expr.Literal.of(-1, Type.INT8);

  private RowNumbers() {}

  public static boolean mayBeFollowed(Rel rel, List<? extends Expr> values) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return Exprs.reads(values).intersects(numbers) || looksUpAPosition(rel, numbers);
  }

  /**
   * The same query, with -1 for each constant that a row's number is compared with. It has other
   * rows, so it must not run for a reader from whom the view hides some.
   */
  public static Rel withoutConstantBounds(Rel rel) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return withoutConstantBounds(rel, numbers);
  }

  private static Rel withoutConstantBounds(Rel rel, BitSet numbers) {
    return rel.map(
        input -> withoutConstantBounds(input, numbers),
        expr -> withoutConstantBounds(expr, numbers));
  }

  private static Expr withoutConstantBounds(Expr expr, BitSet numbers) {
    if (expr instanceof Expr.Call call
        && COMPARISONS.contains(call.function())
        && Exprs.reads(call).intersects(numbers)
        && call.arguments().stream().anyMatch(RowNumbers::isConstantNumber)) {
      return Typing.call(
          call.function(),
          call.arguments().stream()
              .map(side -> isConstantNumber(side) ? BELOW_ALL : side)
              .toList());
    }
    return expr.mapOperands(operand -> withoutConstantBounds(operand, numbers));
  }

  private static boolean isConstantNumber(Expr value) {
    Kind kind = value.type().kind();
    return (kind.isInteger() || kind.isFloat() || kind == Kind.NUMERIC)
        && (value instanceof Expr.Literal
            || (!value.operands().isEmpty()
                && value.operands().stream().allMatch(RowNumbers::isConstantNumber)));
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

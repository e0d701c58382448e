package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.List;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Tells whether a job may follow {@code _seq} through a view. */
public final class RowNumbers {
  private RowNumbers() {}

  public static boolean mayBeFollowed(Rel rel, List<? extends Expr> values) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return Exprs.reads(values).intersects(numbers) || looksUpAPosition(rel, numbers);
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

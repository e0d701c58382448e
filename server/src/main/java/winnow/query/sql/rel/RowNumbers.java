package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.List;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Tells whether values may be made from {@code _seq}. In doubt they may. */
public final class RowNumbers {
  private RowNumbers() {}

  public static boolean mayReach(Rel rel, List<? extends Expr> values) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return Exprs.reads(values).intersects(numbers);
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

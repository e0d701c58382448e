package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Tells whether a job may follow {@code _seq} through a view, and marks the view's own bounds. */
public final class RowNumbers {
  private static final Set<String> COMPARISONS = Set.of("<", "<=", ">", ">=");

  private RowNumbers() {}

  public static boolean mayBeFollowed(Rel rel, List<? extends Expr> values) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return Exprs.reads(values).intersects(numbers) || looksUpAPosition(rel, numbers);
  }

  public static boolean areShown(Rel rel, List<? extends Expr> values) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return Exprs.reads(values).intersects(numbers);
  }

  /**
   * The same query, with a mark on each comparison of a row's number. Marks change no value.
   *
   * @param next gives the new mark for a comparison's present one
   */
  public static Rel withBoundsMarked(Rel rel, IntUnaryOperator next) {
    BitSet numbers = new BitSet();
    collect(rel, numbers);
    return rel.mapAllExprs(expr -> withBoundsMarked(expr, numbers, next));
  }

  /** 0 if it has none. */
  public static int markOf(Expr expr) {
    return expr instanceof Expr.Call call ? Math.max(0, -call.identity()) : 0;
  }

  /** The plan that runs must equal one of the same query that is written without views. */
  public static Plan withoutMarks(Plan plan) {
    return plan.map(RowNumbers::withoutMarks, RowNumbers::withoutMarks);
  }

  private static Expr withoutMarks(Expr expr) {
    Expr plain = expr instanceof Expr.Call call && markOf(call) > 0 ? call.withIdentity(0) : expr;
    return plain.mapOperands(RowNumbers::withoutMarks);
  }

  private static Expr withBoundsMarked(Expr expr, BitSet numbers, IntUnaryOperator next) {
    Expr within = expr.mapOperands(operand -> withBoundsMarked(operand, numbers, next));
    return within instanceof Expr.Call call
            && COMPARISONS.contains(call.function())
            && Exprs.readsAny(call, numbers)
            && !readsASetting(call)
        ? call.withIdentity(-next.applyAsInt(markOf(call)))
        : within;
  }

  /** A setting comes from the reader. */
  private static boolean readsASetting(Expr value) {
    return Exprs.isCall(value, "current_setting")
        || value.operands().stream().anyMatch(RowNumbers::readsASetting);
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
    rel.inputs().forEach(input -> collect(input, numbers));
    if (Exprs.reads(rel.exprs()).intersects(numbers)) {
      numbers.or(madeBy(rel));
    }
  }

  /** The variables that an operator yields, and none of its inputs does. */
  static BitSet madeBy(Rel rel) {
    BitSet made = rel.yielded();
    rel.inputs().forEach(input -> made.andNot(input.yielded()));
    return made;
  }
}

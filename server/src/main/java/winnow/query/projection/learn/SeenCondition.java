package winnow.query.projection.learn;

import java.time.ZoneId;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.query.exec.PlanWeight;
import winnow.query.plan.Expr;
import winnow.query.read.Pushdown;

/**
 * How the queries of one shape have compared some values of a row with constants.
 *
 * @param values one, unless a condition is an OR of several comparisons
 * @param terms those of the latest query
 * @param isEquality whether they name the wanted values, by {@code =} or {@code IN}
 * @param varies whether some query had other terms
 * @param times null unless they are ranges of a timestamp
 */
record SeenCondition(
    List<Expr> values,
    List<Expr> terms,
    boolean isEquality,
    boolean varies,
    @Nullable TimeBounds times) {
  private static final Set<String> TESTS =
      Set.of("=", "<>", "<", "<=", ">", ">=", "is distinct from", "like", "ilike");
  private static final Set<String> LOGIC = Set.of("and", "or", "not");

  /** A longer list of constants is not remembered, and so is taken to vary. */
  static final int MOST_TERM_BYTES = 2048;

  static SeenCondition of(List<Expr> values, List<Expr> terms, ZoneId zone, long nowMicros) {
    boolean isLong = PlanWeight.of(terms) > MOST_TERM_BYTES;
    boolean isOne = values.size() == 1;
    return new SeenCondition(
        values,
        isLong ? List.of() : terms,
        isOne && terms.stream().anyMatch(SeenCondition::isEquality),
        isLong,
        isOne ? TimeBounds.of(values.getFirst(), terms, zone, nowMicros) : null);
  }

  private static boolean isEquality(Expr term) {
    return term instanceof Expr.In
        || (term instanceof Expr.Call call
            && (call.function().equals("=")
                || (call.function().equals("or")
                    && call.arguments().stream().allMatch(SeenCondition::isEquality))));
  }

  /** The values of a row from which a condition follows, if it has a constant; else none. */
  static List<Expr> valuesOf(Expr term) {
    return comparesConstant(term) ? operandsOf(term).stream().distinct().toList() : List.of();
  }

  private static boolean comparesConstant(Expr term) {
    return isLogic(term)
        ? term.operands().stream().anyMatch(SeenCondition::comparesConstant)
        : isTest(term);
  }

  private static List<Expr> operandsOf(Expr term) {
    if (isLogic(term)) {
      return term.operands().stream().flatMap(part -> operandsOf(part).stream()).toList();
    }
    return (isTest(term) ? term.operands() : List.of(term))
        .stream().filter(operand -> !operand.columns().isEmpty()).map(SeenCondition::bare).toList();
  }

  private static boolean isLogic(Expr term) {
    return term instanceof Expr.Call call && LOGIC.contains(call.function());
  }

  private static boolean isTest(Expr term) {
    return (term instanceof Expr.In
            || (term instanceof Expr.Call call && TESTS.contains(call.function())))
        && term.operands().stream().anyMatch(Expr.Literal.class::isInstance);
  }

  /** Without a cast that only suits the constant's type. */
  private static Expr bare(Expr value) {
    return value instanceof Expr.Cast cast && cast.operand().type().kind() == Kind.DATE
        ? cast.operand()
        : Pushdown.bare(value);
  }

  SeenCondition plus(SeenCondition later) {
    return new SeenCondition(
        values,
        later.terms,
        isEquality,
        varies || later.varies || !terms.equals(later.terms),
        times == null || later.times == null
            ? times == null ? later.times : times
            : times.plus(later.times));
  }

  /** Whether it names whole periods, so that the next will be asked for as time passes. */
  boolean namesPeriod() {
    return times == null
        ? values.size() == 1 && values.getFirst().type().kind() == Kind.DATE
        : times.unit() != TimeBounds.Unit.NONE && times.spacing() != 0;
  }

  /** The keys by which a projection answers it, whatever its constants. */
  List<Expr> keys() {
    return times == null ? values : List.of(times.bucketOf(values.getFirst()));
  }
}

package winnow.query.sql.rel;

import static winnow.query.sql.rel.Exprs.call;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import winnow.base.row.Type;
import winnow.base.value.Identifiers;
import winnow.query.exec.Typing;
import winnow.query.exec.function.Constants;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan.JoinKind;

/**
 * Keeps a subquery from failing on values that no outer row asks it for. As a join, it would be
 * computed for all keys, and also for the rows that a CASE leads past it. So what may fail is made
 * to depend on a flag of the outer row, and is then computed only for rows that meet a flagged one.
 */
public final class Guards {
  private static final Set<String> DIVISIONS = Set.of("/", "%", "mod", "div");

  /** The functions that refuse ordinary values. An overflow is too rare to slow a plan for. */
  private static final Set<String> PARTIAL =
      Identifiers.words(
          """
      single_row sqrt ln log log10 power pow ^ exp acos asin acosh atanh factorial width_bucket chr
      decode convert_from to_date to_timestamp to_number make_date make_timestamp make_timestamptz""");

  private final BitSet outer;
  private final Expr flag;

  /** Whether the flag may be false. If not, it only keeps unmatched rows from an expression. */
  private final boolean selective;

  private Guards(BitSet outer, Expr flag, boolean selective) {
    this.outer = outer;
    this.flag = flag;
    this.selective = selective;
  }

  /** Whether ordinary values, such as a zero or a word, make it fail. */
  public static boolean mayFail(Expr expr) {
    return isPartial(expr) || expr.operands().stream().anyMatch(Guards::mayFail);
  }

  public static boolean mayFail(Rel rel) {
    return (canReadOuter(rel) || rel instanceof Rel.Fence)
        && (rel.exprs().stream().anyMatch(Guards::mayFail)
            || rel.inputs().stream().anyMatch(Guards::mayFail));
  }

  /** Whether rows could be paired by it. */
  static boolean mayBeKey(Expr term) {
    Equality equality = Equality.of(term);
    return equality != null
        && !Exprs.reads(equality.left()).isEmpty()
        && !Exprs.reads(equality.right()).isEmpty();
  }

  private static boolean isPartial(Expr expr) {
    return switch (expr) {
      case Expr.Call call when DIVISIONS.contains(call.function()) ->
          !isNonZero(call.arguments().getLast());
      // Its further arguments stand for casts of the elements.
      case Expr.Call call when call.function().equals("array holds") -> call.arguments().size() > 2;
      case Expr.Call call -> PARTIAL.contains(call.function());
      case Expr.Cast(Expr.Literal _, _) -> false;
      case Expr.Cast(Expr operand, Type to) ->
          !to.kind().isText()
              && (operand.type().kind().isText()
                  || to.precision() != Type.ANY
                  || (to.kind().isInteger() && !Typing.widens(operand.type(), to)));
      default -> false;
    };
  }

  private static boolean isNonZero(Expr expr) {
    return expr instanceof Expr.Cast cast
        ? Typing.widens(cast.operand().type(), cast.type()) && isNonZero(cast.operand())
        : expr instanceof Expr.Literal(Datum.Word(long value), _) && value != 0;
  }

  private static boolean canReadOuter(Rel rel) {
    return !(rel instanceof Rel.Shared
        || rel instanceof Rel.Recursion
        || rel instanceof Rel.Fence
        || (rel instanceof Rel.Join join && join.kind() == JoinKind.FULL));
  }

  /**
   * Replaces each operand in the order of computing.
   *
   * @param reached the conditions under which the expression is computed; {@code change} sees it
   *     grown by those of its operand
   */
  public static Expr mapOperands(
      Expr expr, List<Expr> reached, BiFunction<Expr, List<Expr>, Expr> change) {
    int size = reached.size();
    Expr changed =
        switch (expr) {
          case Expr.Case choice -> mapBranches(choice, reached, change);
          case Expr.Call call when Set.of("and", "or", "coalesce").contains(call.function()) ->
              call.mapOperands(
                  written -> {
                    Expr operand = change.apply(written, reached);
                    reached.add(
                        switch (call.function()) {
                          case "and" -> call("not", call("is false", operand));
                          case "or" -> call("not", call("is true", operand));
                          default -> call("is null", operand);
                        });
                    return operand;
                  });
          default -> expr.mapOperands(operand -> change.apply(operand, reached));
        };
    reached.subList(size, reached.size()).clear();
    return changed;
  }

  private static Expr mapBranches(
      Expr.Case choice, List<Expr> reached, BiFunction<Expr, List<Expr>, Expr> change) {
    List<Expr> conditions = new ArrayList<>();
    List<Expr> results = new ArrayList<>();
    for (int i = 0; i < choice.conditions().size(); i++) {
      conditions.add(change.apply(choice.conditions().get(i), reached));
      reached.add(call("is true", conditions.getLast()));
      results.add(change.apply(choice.results().get(i), reached));
      reached.add(call("not", reached.removeLast()));
    }
    return new Expr.Case(
        List.copyOf(conditions),
        List.copyOf(results),
        change.apply(choice.otherwise(), reached),
        choice.type());
  }

  /** As {@link Unnesting#join}, where only the left rows that pass a guard need their partners. */
  public static Rel join(
      RelVariables variables,
      JoinKind kind,
      Rel left,
      Rel right,
      Expr condition,
      List<Expr> guard) {
    List<Expr> steady = guard.stream().takeWhile(term -> !Typing.isVolatile(term)).toList();
    Rel late =
        steady.isEmpty()
            ? right
            : new LateFailures(variables, left.yielded()).apply(right, condition);
    if (!mayFail(late) || Unnesting.isRowFunction(right)) {
      return Unnesting.join(variables, kind, left, right, condition);
    }
    Rel.Def<Expr> flag = variables.define(variables.copy(Expr.and(steady)));
    Guards guards = new Guards(left.yielded(), flag.variable(), !steady.isEmpty());
    Rel flagged = guards.flagged(late, guards.selective && !guards.isCorrelated(late));
    return flagged.equals(late)
        ? Unnesting.join(variables, kind, left, right, condition)
        : Unnesting.join(variables, kind, new Rel.Extend(left, List.of(flag)), flagged, condition);
  }

  /**
   * The flag never goes below a correlation or into a join's key, where it would pair all rows with
   * all.
   *
   * @param alone whether the flag is all that ties these rows to the outer ones
   */
  private Rel flagged(Rel rel, boolean alone) {
    if (!canReadOuter(rel) || rel.inputs().isEmpty() || !(alone || isCorrelated(rel))) {
      return rel;
    }
    boolean single = rel.inputs().size() == 1;
    Rel first = rel.inputs().getFirst();
    if (rel instanceof Rel.Filter(_, Expr condition)) {
      List<Expr> terms =
          Expr.map(
              condition.conjuncts(),
              term ->
                  flagged(
                      term,
                      alone
                          ? Equality.of(term) == null || first.inputs().isEmpty()
                          : selective && !mayBeKey(term)));
      return new Rel.Filter(flagged(first, alone), Expr.and(terms));
    }
    if (rel instanceof Rel.Union(List<Rel.Branch> branches, List<Expr.Ref> columns)) {
      return new Rel.Union(
          branches.stream().map(branch -> flagged(branch, alone)).toList(), columns);
    }
    boolean all = single && (alone || isCorrelated(first));
    return rel.map(input -> flagged(input, alone && single), expr -> flagged(expr, all));
  }

  private Rel.Branch flagged(Rel.Branch branch, boolean alone) {
    boolean all = alone || isCorrelated(branch.input());
    return new Rel.Branch(
        flagged(branch.input(), alone), Expr.map(branch.values(), value -> flagged(value, all)));
  }

  private Expr flagged(Expr expr, boolean all) {
    if (Constants.isFirst(expr)) {
      return expr;
    }
    return isPartial(expr) && (all || (selective && Exprs.readsAny(expr, outer)))
        ? Expr.onlyIf(flag, expr)
        : expr.mapOperands(operand -> flagged(operand, all));
  }

  private boolean isCorrelated(Rel rel) {
    return rel.free().intersects(outer);
  }
}

package winnow.query.sql.rel;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.exec.function.Constants;
import winnow.query.exec.function.FarDates;
import winnow.query.plan.Expr;

/** Which conditions may be tested on rows that the query is not meant to see. */
public final class Leakproof {
  private static final Set<String> NEVER_FAILING =
      Set.of(
          "=",
          "<>",
          "<",
          "<=",
          ">",
          ">=",
          "and",
          "or",
          "not",
          "is null",
          "is not null",
          "is distinct from",
          "= any",
          "coalesce",
          FarDates.AS_TIME);

  /** Aggregates and window functions whose errors, if they have any, hold no value. */
  private static final Set<String> OVER_ROWS_WITHOUT_VALUES =
      Set.of("count", "sum", "avg", "min", "max", "any_value", "row_number", "rank", "dense_rank");

  private Leakproof() {}

  /** Whether computing a view's rows may raise an error that holds one of the values it reads. */
  public static boolean mayReveal(Rel rel) {
    return rel instanceof Rel.Expand
        || !revealingFunctionsOverRows(rel).isEmpty()
        || !rel.exprs().stream().allMatch(Leakproof::revealsNothing)
        || rel.inputs().stream().anyMatch(Leakproof::mayReveal);
  }

  static List<String> revealingFunctionsOverRows(Rel rel) {
    return functionsOverRows(rel).stream()
        .filter(function -> !OVER_ROWS_WITHOUT_VALUES.contains(function))
        .toList();
  }

  private static List<String> functionsOverRows(Rel rel) {
    return switch (rel) {
      case Rel.Aggregate all -> all.calls().stream().map(call -> call.value().function()).toList();
      case Rel.Window all -> all.calls().stream().map(call -> call.value().function()).toList();
      default -> List.of();
    };
  }

  /** Whether a row's values show only in its result, and never in an error or a long delay. */
  public static boolean revealsNothing(Expr expr) {
    if (isConstant(expr)) {
      return true;
    }
    // A CASE may keep all rows from a constant that fails, so that cannot be computed first.
    boolean own =
        expr instanceof Expr.Case ? withConstantsFirst(expr).equals(expr) : neverFailsItself(expr);
    return own && expr.operands().stream().allMatch(Leakproof::revealsNothing);
  }

  /** Whether it only compares, widens or chooses among its operands. */
  static boolean neverFailsItself(Expr expr) {
    return switch (expr) {
      case Expr.Call(String function, List<Expr> arguments, _, _) when function.equals("= any") ->
          comparesSafely(arguments.getFirst().type(), arguments.getLast().type());
      case Expr.Call call -> NEVER_FAILING.contains(call.function());
      case Expr.Cast cast -> neverFails(cast);
      default -> true;
    };
  }

  /**
   * The variables of a tree whose values may fail to be computed. A condition on one takes its
   * expression along on the way down.
   */
  static BitSet fallible(Rel rel) {
    BitSet variables = new BitSet();
    rel.inputs().forEach(input -> variables.or(fallible(input)));
    List<Map<Integer, Expr>> definitions =
        switch (rel) {
          case Rel.Extend extend -> List.of(Exprs.values(extend.defs()));
          case Rel.Aggregate aggregate -> List.of(Exprs.values(aggregate.keys()));
          case Rel.Shared shared ->
              List.of(Exprs.values(shared.variables(), shared.content().values()));
          case Rel.Union union ->
              union.branches().stream()
                  .map(branch -> Exprs.values(union.variables(), branch.values()))
                  .toList();
          default -> List.of();
        };
    for (Map<Integer, Expr> values : definitions) {
      values.forEach(
          (variable, value) -> {
            if (!revealsNothing(value) || Exprs.readsAny(value, variables)) {
              variables.set(variable);
            }
          });
    }
    return variables;
  }

  /**
   * A view whose aggregates can fail, with a fence right below those; null for any other. A
   * condition on its keys may go down to that fence, and so leave out a group that fails. It meets
   * only keys that the reader may see: if such a view leaves out groups, it is {@link Sealing
   * sealed} for a role that may not read them.
   */
  static @Nullable Rel fencedBelowGroups(Rel view) {
    if (view instanceof Rel.Aggregate groups) {
      boolean suits =
          groups.exprs().stream().anyMatch(Failures::areRaisedByRows)
              && groups.keys().stream().noneMatch(key -> key.value().type().equalsMayDiffer());
      return suits ? groups.map(rows -> new Rel.Fence(rows, false), expr -> expr) : null;
    }
    boolean isPassed =
        view instanceof Rel.Extend
            || view instanceof Rel.Filter
            || view instanceof Rel.Sort
            || (view instanceof Rel.Fence fence && !fence.sealed());
    Rel below = isPassed ? fencedBelowGroups(view.inputs().getFirst()) : null;
    return below == null ? null : view.map(_ -> below, expr -> expr);
  }

  /** Whether a result of {@link #fencedBelowGroups} leaves out some of its groups. */
  static boolean hasHaving(Rel view) {
    return view instanceof Rel.Filter
        || (!(view instanceof Rel.Aggregate) && hasHaving(view.inputs().getFirst()));
  }

  /** A constant that fails would otherwise tell whether some row got as far as needing it. */
  static Expr withConstantsFirst(Expr expr) {
    if (!isConstant(expr)) {
      return expr.mapOperands(Leakproof::withConstantsFirst);
    }
    return isPlain(expr) ? expr : Constants.first(expr);
  }

  private static boolean isConstant(Expr expr) {
    return Exprs.reads(expr).isEmpty();
  }

  private static boolean isPlain(Expr constant) {
    return constant instanceof Expr.Cast cast
        ? neverFails(cast) && isPlain(cast.operand())
        : constant instanceof Expr.Literal || constant instanceof Expr.Parameter;
  }

  private static boolean comparesSafely(Type operand, Type element) {
    return operand.kind() == element.kind()
        || !Typing.widens(operand, element)
        || neverFails(operand, element);
  }

  private static boolean neverFails(Expr.Cast cast) {
    return cast.type().precision() == Type.ANY && neverFails(cast.operand().type(), cast.type());
  }

  /**
   * A date may lie beyond all timestamps. A stored numeric fits a float, but a computed one may
   * not.
   */
  private static boolean neverFails(Type from, Type to) {
    return from.kind().isTime()
        ? from.kind() != Kind.DATE && to.kind().isTime()
        : from.kind() != Kind.NUMERIC && Typing.widens(from, to);
  }
}

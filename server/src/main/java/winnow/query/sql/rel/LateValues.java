package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Inlining;
import winnow.query.plan.Plan.JoinKind;

/**
 * Computes the values that may fail after the operators that drop rows.
 *
 * @param mayFail which expressions count as failing
 * @param holdsFailing whether a tree has such an expression
 */
record LateValues(Predicate<Expr> mayFail, Predicate<Rel> holdsFailing) {
  /**
   * An operator that only drops, orders or pairs rows, below the values that its inputs end with.
   * So a view's select list leaves its fence.
   */
  Rel last(Rel rel) {
    List<Rel> open =
        switch (rel) {
          case Rel.Fence _, Rel.Filter _, Rel.Sort _ -> rel.inputs();
          case Rel.Join join when join.kind() != JoinKind.FULL && !join.isDependent() ->
              join.kind() == JoinKind.INNER ? rel.inputs() : List.of(join.left());
          default -> List.of();
        };
    for (int side = 0; side < open.size(); side++) {
      if (open.get(side) instanceof Rel.Extend extend
          && holdsFailing.test(extend)
          && !areRandom(extend)) {
        Map<Integer, Expr> values = Exprs.values(extend.defs());
        if (rel.exprs().stream().allMatch(expr -> inlined(expr, values) != null)) {
          List<Rel> inputs = new ArrayList<>(rel.inputs());
          inputs.set(side, extend.input());
          Rel below = rel.map(_ -> inputs.removeFirst(), expr -> Exprs.replace(expr, values));
          return new Rel.Extend(last(below), extend.defs());
        }
      }
    }
    return rel;
  }

  static boolean areRandom(Rel rel) {
    return rel.exprs().stream().anyMatch(Typing::isVolatile);
  }

  boolean isHarmless(Expr expr) {
    return !mayFail.test(expr) && !Typing.isVolatile(expr);
  }

  /** The expression without these variables; null if it could then fail, or would be large. */
  @Nullable Expr inlined(Expr expr, Map<Integer, Expr> values) {
    if (Exprs.reads(expr).stream()
        .mapToObj(values::get)
        .anyMatch(value -> value != null && (Inlining.isLarge(value) || !isHarmless(value)))) {
      return null;
    }
    Expr written = Exprs.replace(expr, values);
    return Inlining.isModest(expr, written) ? written : null;
  }
}

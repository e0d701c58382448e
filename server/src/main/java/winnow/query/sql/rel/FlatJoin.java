package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Inlining;
import winnow.query.plan.Plan;

/**
 * A tree of inner joins as its inputs and its conditions. The joins inside subqueries and WITH
 * entries that only filter and compute are part of it, so that no cross join is made just because
 * it is written there.
 */
final class FlatJoin {
  private final Rel.Join whole;
  private final RelVariables variables;
  private final List<Rel> inputs = new ArrayList<>();
  private final List<Expr> terms = new ArrayList<>();

  /** The values of the variables that subqueries gave, over those of the inputs. */
  private final Map<Integer, Expr> renamed = new HashMap<>();

  /** Two uses of a WITH entry have the same variables inside, so only one can be opened. */
  private final BitSet inUse;

  FlatJoin(Rel.Join whole, List<Expr> conditions, RelVariables variables) {
    this.whole = whole;
    this.variables = variables;
    inUse = whole.yielded();
    add(whole);
    terms.addAll(conditions);
    terms.replaceAll(this::restated);
  }

  /** Its caller may change both lists. */
  List<Rel> inputs() {
    return inputs;
  }

  List<Expr> terms() {
    return terms;
  }

  /** The inputs, once joined, with the variables that the tree had and no others. */
  Rel restore(Rel joined) {
    List<Ref> outputs = whole.outputs();
    return renamed.isEmpty()
        ? joined
        : new Rel.Union(
            List.of(new Rel.Branch(joined, outputs.stream().map(this::restated).toList())),
            outputs);
  }

  private Expr restated(Expr expr) {
    return renamed.isEmpty() ? expr : variables.copy(Exprs.replace(expr, renamed));
  }

  private void add(Rel rel) {
    switch (rel) {
      case Rel.Join join when opens(join) -> {
        add(join.left());
        add(join.right());
        terms.addAll(Conditions.terms(join.condition()));
      }
      case Rel.Filter filter when opens(filter) -> {
        add(filter.input());
        terms.addAll(Conditions.terms(filter.condition()));
      }
      case Rel.Extend extend when opens(extend) -> {
        add(extend.input());
        extend.defs().forEach(def -> renamed.put(def.variable().index(), restated(def.value())));
      }
      case Rel.Union(List<Rel.Branch> branches, List<Ref> names)
          when opens(rel) && !branches.getFirst().input().yielded().intersects(inUse) -> {
        inUse.or(branches.getFirst().input().yielded());
        add(branches.getFirst().input());
        renamed.putAll(Exprs.values(names, Expr.map(branches.getFirst().values(), this::restated)));
      }
      default -> inputs.add(rel);
    }
  }

  /** Whether it is an inner join, or only filters one or computes from it. */
  private static boolean opens(Rel rel) {
    return switch (rel) {
      case Rel.Join join -> join.kind() == Plan.JoinKind.INNER && !join.isDependent();
      case Rel.Filter filter -> !Typing.isVolatile(filter.condition()) && opens(filter.input());
      case Rel.Extend extend -> isPlain(extend) && opens(extend.input());
      case Rel.Union union ->
          union.branches().size() == 1
              && isPlain(union)
              && opens(union.branches().getFirst().input());
      default -> false;
    };
  }

  /** A column that can fail must see only the rows of its own subquery. */
  private static boolean isPlain(Rel rel) {
    return rel.exprs().stream()
        .noneMatch(
            value -> Guards.mayFail(value) || Typing.isVolatile(value) || Inlining.isLarge(value));
  }
}

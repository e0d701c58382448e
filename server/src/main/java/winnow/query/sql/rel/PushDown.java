package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import winnow.base.row.Table;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Inlining;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.sql.rel.Rel.Def;

/** Moves each condition as near to the tables as it can go, and orders the inner joins. */
public final class PushDown {

  private final RelVariables variables;
  private final ToLongFunction<Table> tableRows;
  private final Map<Integer, Integer> sharedUses = new HashMap<>();

  private PushDown(RelVariables variables, ToLongFunction<Table> tableRows) {
    this.variables = variables;
    this.tableRows = tableRows;
  }

  /** Conditions go down before subqueries become joins too, so that fewer rows ask for them. */
  public static Rel rewrite(
      Rel rel, List<Expr> outputs, RelVariables variables, ToLongFunction<Table> tableRows) {
    Rel pushed = pass(rel, variables, tableRows);
    return Unnesting.isNeededFor(pushed)
        ? pass(Unnesting.rewrite(pushed, outputs, variables, tableRows), variables, tableRows)
        : pushed;
  }

  private static Rel pass(Rel rel, RelVariables variables, ToLongFunction<Table> tableRows) {
    PushDown pushDown = new PushDown(variables, tableRows);
    pushDown.countShared(rel);
    return pushDown.push(rel, List.of());
  }

  private void countShared(Rel rel) {
    if (!(rel instanceof Rel.Shared shared)
        || sharedUses.merge(shared.id(), 1, Integer::sum) == 1) {
      rel.inputs().forEach(this::countShared);
    }
    if (rel instanceof Rel.Recursion recursion) {
      // The step runs many times.
      countShared(recursion.step().input());
    }
  }

  /** The rows of {@code rel} that pass the conditions, none of which is volatile. */
  private Rel push(Rel rel, List<Expr> conditions) {
    List<Expr> rest = new ArrayList<>(conditions);
    Rel pushed =
        switch (rel) {
          case Rel.Filter filter -> {
            rest = new ArrayList<>(Conditions.terms(filter.condition()));
            List<Expr> steady = remove(rest, term -> !Typing.isVolatile(term));
            yield push(filter.input(), Rel.concat(steady, conditions).stream().distinct().toList());
          }
          case Rel.Limit limit -> limit(limit);
          case Rel.Sort sort -> into(sort, remove(rest, _ -> true));
          case Rel.Fence fence when !fence.sealed() -> {
            BitSet fallible = rest.isEmpty() ? new BitSet() : Leakproof.fallible(fence);
            List<Expr> safe =
                remove(
                    rest,
                    term -> Leakproof.revealsNothing(term) && !Exprs.readsAny(term, fallible));
            List<Expr> entering = Expr.map(safe, Leakproof::withConstantsFirst);
            Rel groups = rest.isEmpty() ? null : Leakproof.fencedBelowGroups(fence.input());
            if (groups == null) {
              yield into(fence, entering);
            }
            // One that can fail must not pass another, which may be its guard.
            boolean isUnguarded = conditions.size() == 1 && !Leakproof.hasHaving(groups);
            List<Expr> more =
                remove(
                    rest,
                    term ->
                        isUnguarded
                            || !(Failures.arePossible(term) || Exprs.readsAny(term, fallible)));
            yield into(new Rel.Fence(groups, false), Rel.concat(entering, more));
          }
          case Rel.Extend extend ->
              into(extend, inline(rest, Exprs.values(extend.defs()), _ -> true));
          case Rel.Aggregate aggregate when !aggregate.keys().isEmpty() -> {
            BitSet keys = Exprs.reads(Def.variables(aggregate.keys()));
            Map<Integer, Expr> values = Exprs.values(aggregate.keys());
            yield into(aggregate, inline(rest, values, term -> Exprs.readsOnly(term, keys)));
          }
          case Rel.Window window -> {
            BitSet keys =
                Exprs.reads(
                    window.partition().stream().filter(Expr.Ref.class::isInstance).toList());
            yield into(window, remove(rest, term -> Exprs.readsOnly(term, keys)));
          }
          case Rel.Expand expand -> into(expand, removeWithin(rest, expand.input()));
          case Rel.Union union -> union(union, remove(rest, _ -> true));
          case Rel.Shared shared when sharedUses.getOrDefault(shared.id(), 0) == 1 ->
              union(
                  new Rel.Union(List.of(shared.content()), shared.variables()),
                  remove(rest, _ -> true));
          case Rel.Join join when join.isDependent() ->
              new Rel.Join(
                  join.kind(),
                  push(join.left(), removeWithin(rest, join.left())),
                  join.right(),
                  join.condition());
          case Rel.Join join -> join(join, remove(rest, _ -> true));
          default -> into(rel, List.of());
        };
    return Rel.filter(pushed, rest);
  }

  /** Conditions go first, since a subquery can wait only once none stands above it. */
  private Rel limit(Rel.Limit written) {
    Rel.Limit limit = (Rel.Limit) into(written, List.of());
    return Objects.requireNonNullElse(EarlyLimit.of(limit), limit);
  }

  private Rel into(Rel rel, List<Expr> conditions) {
    return rel.map(input -> push(input, conditions), expr -> expr);
  }

  private static List<Expr> remove(List<Expr> conditions, Predicate<Expr> wanted) {
    List<Expr> taken = new ArrayList<>();
    conditions.removeIf(term -> wanted.test(term) && taken.add(term));
    return taken;
  }

  /** Takes the conditions that can be stated without these variables, and so states them. */
  private static List<Expr> inline(
      List<Expr> conditions, Map<Integer, Expr> values, Predicate<Expr> wanted) {
    List<Expr> inlined = new ArrayList<>();
    BitSet large = new BitSet();
    if (!conditions.isEmpty()) {
      values.forEach((variable, value) -> large.set(variable, Inlining.isLarge(value)));
    }
    conditions.removeIf(
        term -> {
          if (!wanted.test(term) || Exprs.readsAny(term, large)) {
            return false;
          }
          Expr written = Exprs.replace(term, values);
          return Inlining.isModest(term, written)
              && !Typing.isVolatile(written)
              && inlined.addAll(written.conjuncts());
        });
    return inlined;
  }

  private Rel union(Rel.Union union, List<Expr> conditions) {
    List<Rel.Branch> branches = new ArrayList<>();
    List<Expr> kept = new ArrayList<>();
    for (Rel.Branch branch : union.branches()) {
      List<Expr> rest = new ArrayList<>(Expr.map(conditions, variables::copy));
      List<Expr> own = inline(rest, Exprs.values(union.variables(), branch.values()), _ -> true);
      branches.add(new Rel.Branch(push(branch.input(), own), branch.values()));
      rest.stream().filter(term -> !kept.contains(term)).forEach(kept::add);
    }
    return Rel.filter(new Rel.Union(branches, union.variables()), kept);
  }

  private Rel join(Rel.Join written, List<Expr> conditions) {
    Rel.Join join = narrowed(written, conditions);
    if (join.kind() == JoinKind.INNER) {
      return innerJoins(join, conditions);
    }
    List<Expr> above = new ArrayList<>(conditions);
    List<Expr> on = new ArrayList<>(Conditions.terms(join.condition()));
    List<Expr> toLeft = new ArrayList<>();
    List<Expr> toRight = new ArrayList<>();
    if (join.kind() != JoinKind.FULL) {
      toLeft.addAll(removeWithin(above, join.left()));
      if (join.kind() == JoinKind.SEMI) {
        toLeft.addAll(removeWithin(on, join.left()));
      }
      List<Expr> implied = Conditions.implied(Rel.concat(toLeft, on));
      toRight.addAll(removeWithin(on, join.right()));
      toRight.addAll(removeWithin(implied, join.right()));
    }
    Rel left = push(join.left(), toLeft);
    Rel right = push(join.right(), toRight);
    return Rel.filter(new Rel.Join(join.kind(), left, right, Expr.and(on)), above);
  }

  private static List<Expr> removeWithin(List<Expr> conditions, Rel side) {
    BitSet yielded = side.yielded();
    return remove(conditions, term -> Exprs.readsOnly(term, yielded) && !Typing.isVolatile(term));
  }

  /** An outer join need not make padded rows that a condition would then drop. */
  private static Rel.Join narrowed(Rel.Join join, List<Expr> conditions) {
    boolean full = join.kind() == JoinKind.FULL;
    if (!full && join.kind() != JoinKind.LEFT) {
      return join;
    }
    boolean needsLeft = !full || needs(join.left(), conditions);
    boolean needsRight = needs(join.right(), conditions);
    if (needsLeft) {
      JoinKind kind = needsRight ? JoinKind.INNER : JoinKind.LEFT;
      return new Rel.Join(kind, join.left(), join.right(), join.condition());
    }
    return needsRight
        ? new Rel.Join(JoinKind.LEFT, join.right(), join.left(), join.condition())
        : join;
  }

  private static boolean needs(Rel side, List<Expr> conditions) {
    BitSet yielded = side.yielded();
    return conditions.stream().anyMatch(term -> Exprs.rejectsNulls(term, yielded));
  }

  private Rel innerJoins(Rel.Join join, List<Expr> conditions) {
    FlatJoin flat = new FlatJoin(join, conditions, variables);
    List<Rel> inputs = flat.inputs();
    List<Expr> terms = flat.terms();
    List<Expr> unsteady = remove(terms, Typing::isVolatile);
    terms.addAll(Conditions.implied(terms));
    inputs.replaceAll(
        input -> {
          List<Expr> own = removeWithin(terms, input);
          return push(input, Rel.concat(own, Conditions.ofAllArms(terms, input.yielded())));
        });
    return flat.restore(Rel.filter(JoinOrder.join(inputs, terms, tableRows), unsteady));
  }
}

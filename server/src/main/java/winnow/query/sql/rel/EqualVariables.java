package winnow.query.sql.rel;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;

/** The sets of variables that some conditions make equal. */
final class EqualVariables {
  private final Map<Ref, List<Ref>> sets = new LinkedHashMap<>();

  /** Takes note of a condition. False if it follows from those before. */
  boolean add(Expr condition) {
    if (!(Equality.of(condition) instanceof Equality(Ref left, Ref right, boolean nullsMatch))
        || nullsMatch
        || left.equals(right)
        || !left.type().equals(right.type())) {
      return true;
    }
    if (setOf(left).contains(right)) {
      return false;
    }
    List<Ref> both = Rel.concat(setOf(left), setOf(right));
    both.forEach(member -> sets.put(member, both));
    return true;
  }

  List<Ref> setOf(Ref variable) {
    return sets.getOrDefault(variable, List.of(variable));
  }

  /** An equality for each two members of each set that has no more than so many. */
  List<Expr> pairs(int mostMembers) {
    List<Expr> pairs = new ArrayList<>();
    sets.forEach(
        (variable, set) -> {
          if (set.size() <= mostMembers) {
            set.subList(0, set.indexOf(variable))
                .forEach(other -> pairs.add(Exprs.call("=", other, variable)));
          }
        });
    return pairs;
  }
}

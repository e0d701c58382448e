package winnow.query.rewrite;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import winnow.base.row.Type;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/** Finds the tables from which a plan's rows may come. It errs only towards too many. */
public final class RowSources {
  private RowSources() {}

  /** Its tables, without those that can only rule rows out, as the right of EXCEPT does. */
  public static Set<Long> of(Plan plan) {
    return switch (plan) {
      case Plan.Scan scan -> Set.of(scan.table().id());
      case Plan.Join join when join.kind() == Plan.JoinKind.ANTI -> of(join.left(), join.right());
      case Plan.Filter(Plan.Join join, Expr condition)
          when join.kind() == Plan.JoinKind.LEFT && wantsUnmatched(join, condition) ->
          of(join.left(), join.right());
      default ->
          plan.children().stream()
              .flatMap(input -> of(input).stream())
              .collect(Collectors.toUnmodifiableSet());
    };
  }

  /** With a second input, what is taken away could be just what a table lacks. */
  private static Set<Long> of(Plan kept, Plan takenAway) {
    return Plans.has(takenAway, step -> step.children().size() > 1)
        ? Sets.union(of(kept), Plans.tables(takenAway)).immutableCopy()
        : of(kept);
  }

  private static boolean wantsUnmatched(Plan.Join join, Expr condition) {
    int leftWidth = join.left().types().size();
    return join.keys().stream()
        .filter(key -> !key.nullsMatch())
        .anyMatch(
            key ->
                key.right() instanceof Expr.Ref(int at, Type type)
                    && condition.conjuncts().contains(isNull(new Expr.Ref(leftWidth + at, type))));
  }

  private static Expr isNull(Expr value) {
    return new Expr.Call("is null", List.of(value), Type.BOOL);
  }
}

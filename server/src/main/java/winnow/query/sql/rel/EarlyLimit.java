package winnow.query.sql.rel;

import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.query.exec.Typing;
import winnow.query.plan.Expr;
import winnow.query.plan.Inlining;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Moves ORDER BY and LIMIT below the subqueries that only add values, so that few rows ask for
 * those.
 */
final class EarlyLimit {
  private EarlyLimit() {}

  /** The same rows, or null if no subquery can wait. */
  static @Nullable Rel of(Rel.Limit limit) {
    List<SortKey> order = limit.input() instanceof Rel.Sort sort ? sort.keys() : List.of();
    Rel rows =
        below(
            limit,
            limit.input() instanceof Rel.Sort sort ? sort.input() : limit.input(),
            order,
            false);
    return rows == null || order.isEmpty() ? rows : new Rel.Sort(rows, order);
  }

  private static @Nullable Rel below(
      Rel.Limit limit, Rel rel, List<SortKey> order, boolean passedOne) {
    Rel moved = null;
    if (rel instanceof Rel.Join join
        && keepsEachRowOnce(join)
        && !Exprs.reads(SortKey.values(order)).intersects(join.right().yielded())) {
      Rel left = below(limit, join.left(), order, passedOne || join.isDependent());
      moved = left == null ? null : new Rel.Join(join.kind(), left, join.right(), join.condition());
    } else if (rel instanceof Rel.Extend extend) {
      List<SortKey> keys =
          SortKey.map(order, key -> Exprs.replace(key, Exprs.values(extend.defs())));
      Rel input =
          SortKey.values(keys).stream()
                  .anyMatch(key -> Typing.isVolatile(key) || Inlining.isLarge(key))
              ? null
              : below(limit, extend.input(), keys, passedOne);
      moved = input == null ? null : new Rel.Extend(input, extend.defs());
    }
    // A sort that is already below decides which rows come first.
    if (moved != null || !passedOne || (order.isEmpty() && !Facts.order(rel).isEmpty())) {
      return moved;
    }
    return new Rel.Limit(
        order.isEmpty() ? rel : new Rel.Sort(rel, order), limit.count(), limit.offset());
  }

  private static boolean keepsEachRowOnce(Rel.Join join) {
    Rel right = join.right();
    while (right instanceof Rel.Extend extend) {
      right = extend.input();
    }
    boolean total = right instanceof Rel.Aggregate aggregate && aggregate.keys().isEmpty();
    return join.kind() == Plan.JoinKind.LEFT
        ? total || (right instanceof Rel.Limit one && Exprs.count(one.count()) == 1)
        : total && join.kind() == Plan.JoinKind.INNER && join.condition().equals(Expr.Literal.TRUE);
  }
}

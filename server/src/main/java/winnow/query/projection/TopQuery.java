package winnow.query.projection;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.sql.rel.Guards;

/**
 * A plan over stored rows that needs only their first few.
 *
 * @param condition which rows count, over the stored columns
 */
record TopQuery(TopOrder order, Expr condition, int count) {
  private static final int MOST_ROWS = 4096;

  /** Null unless leaving out the other rows changes neither its result nor whether it fails. */
  static @Nullable TopQuery of(KeptLayout layout, Plan page) {
    if (!(page instanceof Plan.Limit(Plan.Sort sort, Expr.Literal limit, var offset)
        && limit.value() instanceof Datum.Word(long count)
        && offset == null
        && count > 0
        && count <= MOST_ROWS
        && !sort.keys().isEmpty())) {
      return null;
    }
    List<Expr> computed = new ArrayList<>(SortKey.values(sort.keys()));
    List<Expr> terms = new ArrayList<>();
    for (Plan below = sort.input();
        !(below instanceof Plan.Input);
        below = below.children().getFirst()) {
      if (below instanceof Plan.Filter filter) {
        terms.addAll(0, filter.condition().conjuncts());
      } else if (below instanceof Plan.Project project
          && project.canInline(computed)
          && project.canInline(terms)) {
        terms.replaceAll(term -> term.substitute(project.outputs()::get));
        computed.replaceAll(value -> value.substitute(project.outputs()::get));
      } else {
        return null;
      }
      computed.addAll(below.exprs());
    }
    TopOrder order = order(layout, sort.keys().getFirst(), computed.getFirst());
    // What a search finds is remembered, so the condition must read nothing but the group.
    return order == null
            || terms.stream().flatMap(KeptShapes::changingCalls).findAny().isPresent()
            || computed.stream().anyMatch(value -> isRisky(layout, value))
        ? null
        : new TopQuery(order, Expr.and(terms), (int) count);
  }

  private static @Nullable TopOrder order(KeptLayout layout, SortKey key, Expr value) {
    AggregateCall call = callOf(layout, value);
    if (!(call != null
        && uncast(value) instanceof Expr.Ref(int column, Type type)
        && (type.kind().isInteger()
            || type.kind().isTime()
            || (type.kind() == Kind.NUMERIC && type.scale() != Type.ANY)))) {
      return null;
    }
    int valueCount = layout.countOfSum(column);
    return new TopOrder(
        column,
        type,
        key.descending(),
        key.nullsFirst(),
        call.function().equals("sum") || call.function().equals("count"),
        valueCount < 0 ? -1 : layout.countOfRows(),
        valueCount);
  }

  /** Without a cast that keeps every whole number as it is. */
  private static Expr uncast(Expr value) {
    return value instanceof Expr.Cast(Expr operand, Type to)
            && isWhole(operand.type())
            && (to.equals(Type.INT8) || (to.kind() == Kind.NUMERIC && to.precision() == Type.ANY))
        ? uncast(operand)
        : value;
  }

  private static boolean isWhole(Type type) {
    return type.kind().isInteger() || (type.kind() == Kind.NUMERIC && type.scale() == 0);
  }

  /** The call whose state a value is, or null. */
  private static @Nullable AggregateCall callOf(KeptLayout layout, Expr value) {
    int firstState = 1 + layout.stored().keys().size();
    return uncast(value) instanceof Expr.Ref(int column, _) && column >= firstState
        ? layout.stored().calls().get(column - firstState)
        : null;
  }

  private static boolean isRisky(KeptLayout layout, Expr value) {
    return Typing.isVolatile(value) || Guards.mayFail(withoutResults(layout, value));
  }

  /** An aggregate's own result does not fail, though it casts a sum or divides it by its count. */
  private static Expr withoutResults(KeptLayout layout, Expr value) {
    return isAverage(layout, value) || callOf(layout, value) != null
        ? new Expr.Ref(0, value.type())
        : value.mapOperands(operand -> withoutResults(layout, operand));
  }

  private static boolean isAverage(KeptLayout layout, Expr value) {
    if (!(value instanceof Expr.Call call && call.function().equals("/"))) {
      return false;
    }
    AggregateCall sum = callOf(layout, call.arguments().getFirst());
    AggregateCall count = callOf(layout, call.arguments().getLast());
    return sum != null
        && count != null
        && sum.function().equals("sum")
        && count.function().equals("count")
        && sum.filter().equals(count.filter())
        && Expr.map(sum.arguments(), TopQuery::uncast)
            .equals(Expr.map(count.arguments(), TopQuery::uncast));
  }
}

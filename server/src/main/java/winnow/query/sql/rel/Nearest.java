package winnow.query.sql.rel;

import static winnow.query.sql.rel.Exprs.call;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Rel.Def;

/**
 * An as-of subquery: the last rows of a key up to an outer row's time, or the first from it on. One
 * sort gives each row the time at which it stops being among those. The subquery is then a join on
 * a range, which makes no more pairs than it keeps.
 *
 * @param keys with the inner value on the left
 * @param operator holds between the rows' time and {@code bound}
 */
record Nearest(
    Rel rows,
    List<Equality> keys,
    List<SortKey> order,
    String operator,
    Expr bound,
    List<Expr> correlated) {
  private static final Map<String, String> MIRRORED =
      Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=");

  /**
   * Null unless the first rows of this order are those nearest to a bound that outer variables
   * give.
   */
  static @Nullable Nearest of(Rel input, List<SortKey> order, BitSet outer) {
    if (!(input instanceof Rel.Filter(Rel rows, Expr condition)) || !rows.free().isEmpty()) {
      return null;
    }
    BitSet inner = rows.yielded();
    SortKey time = order.getFirst();
    Kind kind = time.value().type().kind();
    if (!(kind.isInteger() || kind.isTime() || kind == Kind.NUMERIC)
        || Typing.isVolatile(condition)
        || !SortKey.values(order).stream()
            .allMatch(key -> Exprs.readsOnly(key, inner) && !Typing.isVolatile(key))) {
      return null;
    }
    List<Expr> own = new ArrayList<>();
    List<Expr> correlated = new ArrayList<>();
    List<Equality> keys = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    for (Expr term : condition.conjuncts()) {
      (Exprs.readsOnly(term, inner) ? own : correlated).add(term);
      Equality key = Equality.between(term, inner, outer);
      if (key != null
          && Exprs.readsOnly(key.left(), inner)
          && Exprs.readsOnly(key.right(), outer)) {
        keys.add(key);
      } else if (!Exprs.readsOnly(term, inner) && Exprs.readsAny(term, inner)) {
        others.add(term);
      }
    }
    if (others.size() != 1
        || !(others.getFirst() instanceof Expr.Call(String written, List<Expr> sides, _))
        || !MIRRORED.containsKey(written)) {
      return null;
    }
    boolean turned = !isTime(sides.getFirst(), time.value());
    String operator = turned ? MIRRORED.getOrDefault(written, written) : written;
    Expr bound = sides.get(turned ? 0 : 1);
    return isTime(sides.get(turned ? 1 : 0), time.value())
            && Exprs.readsOnly(bound, outer)
            && operator.startsWith("<") == time.descending()
        ? new Nearest(Rel.filter(rows, own), keys, order, operator, bound, correlated)
        : null;
  }

  private static boolean isTime(Expr side, Expr time) {
    return side.equals(time)
        || (side instanceof Expr.Cast(Expr operand, Type to)
            && operand.equals(time)
            && time.type().kind().isInteger()
            && to.kind() == Kind.INT8);
  }

  /**
   * For each outer row, the first {@code count} rows. Only rows that some outer row can reach are
   * sorted, which are no more than the pairs of the plain plan.
   *
   * @param local restates outer variables over {@code domain}, their values
   */
  Rel first(long count, Rel domain, UnaryOperator<Expr> local, RelVariables variables) {
    Expr time = order.getFirst().value();
    boolean before = operator.startsWith("<");
    Def<AggregateCall> farthest =
        variables.define(Typing.aggregate(before ? "max" : "min", local.apply(bound)));
    List<Def<Expr>> groups = new ArrayList<>();
    List<Expr> reached = new ArrayList<>();
    for (Equality key : keys) {
      groups.add(variables.define(local.apply(key.right())));
      reached.add(
          new Equality(key.left(), groups.getLast().variable(), key.nullsMatch()).condition());
    }
    reached.add(call(operator, time, farthest.variable()));
    Rel reachable =
        new Rel.Join(
            Plan.JoinKind.INNER,
            rows,
            new Rel.Aggregate(domain, groups, List.of(farthest)),
            Expr.and(reached));

    WindowCall lag =
        Typing.window(
            "lag",
            List.of(time, Expr.Literal.of(count, Type.INT4)),
            Expr.Literal.TRUE,
            WindowCall.Frame.DEFAULT);
    Expr.Ref nearer = variables.fresh(lag.type());
    Rel spans =
        new Rel.Window(
            reachable,
            keys.stream().map(Equality::left).toList(),
            order,
            List.of(new Def<>(nearer, lag)));
    Expr beyond = call((before ? ">" : "<") + (operator.endsWith("=") ? "" : "="), nearer, bound);
    Expr open = call("is null", beyond.operands().getFirst());
    return Rel.filter(spans, Rel.concat(correlated, List.of(call("or", open, beyond))));
  }
}

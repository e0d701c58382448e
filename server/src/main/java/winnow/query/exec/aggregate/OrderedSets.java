package winnow.query.exec.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import winnow.base.row.Type;
import winnow.query.exec.function.Calls;
import winnow.query.exec.vector.Decimals;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;

/**
 * Rewrites percentiles and modes as a count of each value, a window over those counts, and a last
 * aggregate that picks from them. So a group of any size spills, and is counted on all nodes.
 */
final class OrderedSets {
  static final Set<String> NAMES = Set.of("percentile_cont", "percentile_disc", "mode");

  private static final WindowCall.Frame WHOLE =
      new WindowCall.Frame(
          WindowCall.Unit.ROWS,
          new WindowCall.Bound(WindowCall.Edge.UNBOUNDED_PRECEDING, null),
          new WindowCall.Bound(WindowCall.Edge.UNBOUNDED_FOLLOWING, null),
          WindowCall.Exclusion.NO_OTHERS);

  private final List<AggregateCall> picks = new ArrayList<>();
  private final int keys;

  /** The keys, the value, the calls' fractions, the value's count, and what the window adds. */
  private final List<Expr> columns;

  private OrderedSets(int keys, List<Expr> columns) {
    this.keys = keys;
    this.columns = columns;
  }

  /** What calls have in common if one plan can compute them. */
  static List<?> kindOf(AggregateCall call) {
    return List.of(call.function().equals("mode"), call.order(), call.filter());
  }

  /** The keys of an aggregate, and then the results of some of its calls, which are of one kind. */
  static Plan plan(Plan input, List<Expr> keys, List<AggregateCall> calls) {
    AggregateCall first = calls.getFirst();
    SortKey order = first.order().getFirst();
    List<Expr> grouped = new ArrayList<>(keys);
    grouped.add(first.guarded(order.value()));
    calls.forEach(call -> grouped.addAll(call.arguments()));
    AggregateCall count = Aggregates.plain("count", grouped.get(keys.size()));
    Plan counted =
        new Plan.Aggregate(input, List.copyOf(grouped), List.of(count), Plan.Phase.COMPLETE);

    List<Expr> refs = Expr.refs(counted.types());
    List<Expr> partition = List.copyOf(refs.subList(0, keys.size()));
    SortKey byValue = new SortKey(refs.get(keys.size()), order.descending(), order.nullsFirst());
    Plan window =
        first.function().equals("mode")
            ? Plan.Window.sorting(
                counted,
                partition,
                List.of(new SortKey(refs.getLast(), true, true), byValue),
                List.of(
                    new WindowCall(
                        "row_number",
                        List.of(),
                        Expr.Literal.TRUE,
                        WindowCall.Frame.DEFAULT,
                        Type.INT8)))
            : Plan.Window.sorting(
                counted,
                partition,
                List.of(byValue),
                List.of(sum(refs.getLast(), WindowCall.Frame.DEFAULT), sum(refs.getLast(), WHOLE)));

    OrderedSets sets = new OrderedSets(keys.size(), Expr.refs(window.types()));
    List<Expr> outputs = new ArrayList<>(partition);
    for (int i = 0; i < calls.size(); i++) {
      outputs.add(sets.result(calls.get(i), sets.columns.get(keys.size() + 1 + i)));
    }
    return new Plan.Project(
        new Plan.Aggregate(window, partition, List.copyOf(sets.picks), Plan.Phase.COMPLETE),
        List.copyOf(outputs));
  }

  private static WindowCall sum(Expr count, WindowCall.Frame frame) {
    return new WindowCall("sum", List.of(count), Expr.Literal.TRUE, frame, Decimals.type(0));
  }

  private Expr result(AggregateCall call, Expr written) {
    Expr zero = Expr.Literal.of(0, Type.INT4);
    Expr one = Expr.Literal.of(1, Type.INT4);
    if (call.function().equals("mode")) {
      return pick(columns.get(keys), Calls.of("=", columns.getLast(), one));
    }
    Expr fraction = Calls.of("percentile fraction", written);
    Expr total = columns.getLast();
    if (call.function().equals("percentile_disc")) {
      Expr rank = Calls.of("ceil", Calls.of("*", fraction, total));
      return valueAt(
          Calls.caseOf(
              List.of(Calls.of("=", rank, zero)), List.of(zero), Calls.of("-", rank, one)));
    }
    Expr place = Calls.of("*", fraction, Calls.of("-", total, one));
    Expr low = valueAt(Calls.of("floor", place));
    Expr high = valueAt(Calls.of("ceil", place));
    Expr between = pick(Calls.of("-", place, Calls.of("floor", place)), Expr.Literal.TRUE);
    return Calls.caseOf(
        List.of(Calls.of("=", between, zero)),
        List.of(low),
        Calls.of("+", low, Calls.of("*", Calls.of("-", high, low), between)));
  }

  /** The value that stands at a place, counted from 0. */
  private Expr valueAt(Expr place) {
    Expr end = columns.get(columns.size() - 2);
    Expr start = Calls.of("-", end, columns.get(columns.size() - 3));
    return pick(
        columns.get(keys),
        Expr.and(List.of(Calls.of("<", place, end), Calls.of(">=", place, start))));
  }

  private Expr pick(Expr value, Expr condition) {
    picks.add(
        Aggregates.resolve(Aggregates.ONLY_VALUE, List.of(value), false, condition, List.of()));
    return new Expr.Ref(keys + picks.size() - 1, value.type());
  }
}

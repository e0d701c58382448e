package winnow.query.exec.aggregate;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * Rewrites calls with DISTINCT or ORDER BY, and {@link OrderedSets}, as plain aggregates, which can
 * be spilled and spread over nodes.
 *
 * <p>Calls on the same distinct values become an aggregate over a GROUP BY of those values, and
 * calls with the same order an aggregate over a sort. If there are other calls too, each kind gets
 * its own branch, and a last aggregate puts each group's results side by side.
 */
public final class Distincts {
  private Distincts() {}

  /** {@code rereadable} gives the input in a form in which several readings get the same rows. */
  public static Plan rewrite(Plan.Aggregate aggregate, UnaryOperator<Plan> rereadable) {
    if (aggregate.calls().stream().allMatch(call -> kindOf(call, List.of()).isEmpty())) {
      return aggregate;
    }
    List<SortKey> anyOrder =
        aggregate.calls().stream()
            .map(Distincts::orderOf)
            .filter(order -> !order.isEmpty())
            .findFirst()
            .orElse(List.of());
    Map<List<?>, List<AggregateCall>> kinds =
        aggregate.calls().stream()
            .distinct()
            .collect(
                Collectors.groupingBy(
                    call -> kindOf(call, anyOrder), LinkedHashMap::new, Collectors.toList()));
    if (kinds.size() == 2 && kinds.containsKey(List.of()) && TwoLevels.suits(aggregate)) {
      return TwoLevels.plan(aggregate);
    }
    Plan input = kinds.size() == 1 ? aggregate.input() : rereadable.apply(aggregate.input());
    int keys = aggregate.keys().size();
    List<Plan> branches = new ArrayList<>();
    kinds.forEach(
        (_, calls) -> {
          Plan branch = branch(aggregate.as(Plan.Phase.COMPLETE, input), calls, rereadable);
          List<Expr> columns = Expr.refs(branch.types());
          List<Expr> outputs = new ArrayList<>(columns.subList(0, keys));
          aggregate
              .calls()
              .forEach(
                  call ->
                      outputs.add(
                          calls.contains(call)
                              ? columns.get(keys + calls.indexOf(call))
                              : Expr.Literal.ofNull(call.type())));
          branches.add(new Plan.Project(branch, List.copyOf(outputs)));
        });
    if (branches.size() == 1) {
      return branches.getFirst();
    }
    List<Expr> columns = Expr.refs(aggregate.types());
    List<AggregateCall> picks =
        columns.stream()
            .skip(keys)
            .map(column -> Aggregates.plain(Aggregates.ONLY_VALUE, column))
            .toList();
    return new Plan.Aggregate(
        new Plan.Union(List.copyOf(branches)),
        List.copyOf(columns.subList(0, keys)),
        picks,
        Plan.Phase.COMPLETE);
  }

  /** Equal for calls that one branch can compute. A plain call can take its rows in any order. */
  private static List<?> kindOf(AggregateCall call, List<SortKey> anyOrder) {
    if (OrderedSets.NAMES.contains(call.function())) {
      return OrderedSets.kindOf(call);
    }
    return call.distinct()
        ? distinctValues(call)
        : call.order().isEmpty() ? anyOrder : orderOf(call);
  }

  /**
   * The order in which a call wants the rows as they are; empty if it needs another plan, or none.
   */
  private static List<SortKey> orderOf(AggregateCall call) {
    return call.distinct() || OrderedSets.NAMES.contains(call.function())
        ? List.of()
        : SortKey.map(call.order(), call::guarded);
  }

  /** Calls without DISTINCT, over their rows in the order that any of them asks for. */
  private static Plan inOrder(Plan.Aggregate aggregate, List<AggregateCall> calls) {
    List<SortKey> order =
        calls.stream()
            .map(Distincts::orderOf)
            .max(Comparator.comparingInt(List::size))
            .orElseThrow();
    // Two sums of floats do not add up to one, so a spill must not come between a group's rows.
    boolean byGroup = calls.stream().anyMatch(call -> call.type().kind().isFloat());
    List<SortKey> sorted =
        Stream.concat(
                aggregate.keys().stream().filter(_ -> byGroup).map(SortKey::ascending),
                order.stream())
            .toList();
    return new Plan.Aggregate(
        order.isEmpty() ? aggregate.input() : new Plan.Sort(aggregate.input(), sorted),
        aggregate.keys(),
        calls.stream()
            .map(
                call ->
                    new AggregateCall(
                        call.function(),
                        call.arguments(),
                        false,
                        call.filter(),
                        List.of(),
                        call.type(),
                        call.state()))
            .toList(),
        Plan.Phase.COMPLETE);
  }

  /** What a call takes each combination of once; nothing for a plain call. */
  private static List<Expr> distinctValues(AggregateCall call) {
    if (!call.distinct()) {
      return List.of();
    }
    List<Expr> values = new ArrayList<>();
    call.mapExprs(
        expr -> {
          if (!expr.equals(Expr.Literal.TRUE) || call.arguments().contains(expr)) {
            values.add(call.guarded(expr));
          }
          return expr;
        });
    return values.stream().distinct().toList();
  }

  private static Plan branch(
      Plan.Aggregate aggregate, List<AggregateCall> calls, UnaryOperator<Plan> rereadable) {
    if (OrderedSets.NAMES.contains(calls.getFirst().function())) {
      return OrderedSets.plan(aggregate.input(), aggregate.keys(), calls);
    }
    List<Expr> values = distinctValues(calls.getFirst());
    if (values.isEmpty()) {
      return inOrder(aggregate, calls);
    }
    if (calls.size() == 1 && DistinctBits.suits(calls)) {
      return TwoLevels.plan(
          new Plan.Aggregate(aggregate.input(), aggregate.keys(), calls, Plan.Phase.COMPLETE));
    }
    List<Expr> inner = Stream.concat(aggregate.keys().stream(), values.stream()).toList();
    List<Expr> columns = Expr.refs(Expr.types(inner));
    List<AggregateCall> plain = new ArrayList<>();
    for (AggregateCall call : calls) {
      AggregateCall moved =
          call.mapExprs(
              expr ->
                  expr.equals(Expr.Literal.TRUE)
                      ? expr
                      : columns.get(inner.indexOf(call.guarded(expr))));
      plain.add(
          new AggregateCall(
              call.function(),
              moved.arguments(),
              false,
              moved.filter(),
              moved.order(),
              call.type(),
              call.state()));
    }
    Plan unique = new Plan.Aggregate(aggregate.input(), inner, List.of(), Plan.Phase.COMPLETE);
    return rewrite(
        new Plan.Aggregate(
            unique,
            List.copyOf(columns.subList(0, aggregate.keys().size())),
            List.copyOf(plain),
            Plan.Phase.COMPLETE),
        rereadable);
  }
}

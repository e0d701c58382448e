package winnow.query.exec.aggregate;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import winnow.base.row.Type;
import winnow.query.exec.function.Calls;
import winnow.query.exec.function.Coercions;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Computes calls on the distinct values of one expression, and plain calls beside them, from one
 * reading of the rows. The plain ones are added up for each value first, and then for the group.
 */
final class TwoLevels {
  /**
   * Each is a column more in every pair of a group and a value, of which there may be very many.
   */
  private static final int MAX_PARTS = 4;

  private static final Set<String> OF_THEMSELVES =
      Set.of("min", "max", "bool_and", "bool_or", "every", "any_value", Aggregates.ONLY_VALUE);
  private static final Set<String> SUMMED = Set.of("count", "sum", "avg");

  private final List<AggregateCall> parts = new ArrayList<>();
  private final List<AggregateCall> totals = new ArrayList<>();
  private final int keys;

  private TwoLevels(int keys) {
    this.keys = keys;
  }

  /** For an aggregate whose calls with DISTINCT all take the same values. */
  static boolean suits(Plan.Aggregate aggregate) {
    return !aggregate.keys().isEmpty()
        && aggregate.calls().stream()
            .allMatch(
                call ->
                    call.order().isEmpty()
                        && (call.distinct()
                            ? call.arguments().size() == 1
                                && !isIdentifier(call.arguments().getFirst(), aggregate.input())
                                && call.filter().equals(Expr.Literal.TRUE)
                            : OF_THEMSELVES.contains(call.function())
                                || SUMMED.contains(call.function())))
        && aggregate.calls().stream().filter(call -> !call.distinct()).distinct().count()
            <= MAX_PARTS;
  }

  /** Such values hardly repeat, so every row would carry its parts through the shuffle. */
  private static boolean isIdentifier(Expr value, Plan rows) {
    return rows instanceof Plan.Scan scan
        && value instanceof Expr.Ref column
        && scan.columns().get(column.index()).equals(scan.table().key().getLast());
  }

  static Plan plan(Plan.Aggregate aggregate) {
    int keys = aggregate.keys().size();
    List<AggregateCall> distinct =
        aggregate.calls().stream().filter(AggregateCall::distinct).toList();
    boolean inBits = DistinctBits.suits(distinct);
    Expr value =
        inBits
            ? DistinctBits.word(distinct.getFirst())
            : distinct.getFirst().arguments().getFirst();
    List<Expr> groups = Expr.refs(Expr.types(aggregate.keys()));
    TwoLevels levels = new TwoLevels(keys);
    List<Expr> outputs = new ArrayList<>(groups);
    for (AggregateCall call : aggregate.calls()) {
      if (inBits && call.distinct()) {
        int bits = levels.part(DistinctBits.bits(call));
        outputs.add(DistinctBits.result(levels.total(DistinctBits.total(bits))));
        continue;
      }
      outputs.add(
          call.distinct()
              ? levels.total(
                  new AggregateCall(
                      call.function(),
                      List.of(new Expr.Ref(keys, value.type())),
                      false,
                      call.filter(),
                      List.of(),
                      call.type(),
                      call.state()))
              : Coercions.toType(levels.plain(call), call.type()));
    }
    Plan pairs =
        new Plan.Aggregate(
            aggregate.input(),
            Stream.concat(aggregate.keys().stream(), Stream.of(value)).toList(),
            List.copyOf(levels.parts),
            Plan.Phase.COMPLETE);
    return new Plan.Project(
        new Plan.Aggregate(pairs, groups, List.copyOf(levels.totals), Plan.Phase.COMPLETE),
        List.copyOf(outputs));
  }

  private Expr plain(AggregateCall call) {
    if (call.function().equals("avg")) {

      return Calls.of(
          "/", plain(as("sum", call)), Coercions.toType(plain(as("count", call)), Type.INT8));
    }
    Expr part = new Expr.Ref(part(call), call.type());
    return total(
        Aggregates.plain(OF_THEMSELVES.contains(call.function()) ? call.function() : "sum", part));
  }

  /** The column of the first level that holds a call. */
  private int part(AggregateCall call) {
    if (!parts.contains(call)) {
      parts.add(call);
    }
    return keys + 1 + parts.indexOf(call);
  }

  private static AggregateCall as(String function, AggregateCall call) {
    return Aggregates.resolve(function, call.arguments(), false, call.filter(), List.of());
  }

  private Expr total(AggregateCall call) {
    totals.add(call);
    return new Expr.Ref(keys + totals.size() - 1, call.type());
  }
}

package winnow.query.engine;

import static winnow.query.engine.ColumnOrigins.beneath;
import static winnow.query.engine.ColumnOrigins.holdWholeKey;
import static winnow.query.engine.ColumnOrigins.isColumn;
import static winnow.query.engine.ColumnOrigins.readsRowNumber;
import static winnow.query.engine.LowerBounds.OPEN;
import static winnow.query.engine.LowerBounds.call;
import static winnow.query.engine.LowerBounds.uncast;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.engine.LowerBounds.All;
import winnow.query.engine.LowerBounds.Any;
import winnow.query.engine.LowerBounds.Bound;
import winnow.query.engine.LowerBounds.Deferred;
import winnow.query.engine.LowerBounds.Leaf;
import winnow.query.engine.LowerBounds.Least;
import winnow.query.engine.LowerBounds.Start;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.sql.ViewBounds;

/**
 * Refuses a statement that asks for a table's rows from one of its {@link VoidPositions}, as a job
 * does that follows the table and has fallen behind.
 *
 * <p>It carries each condition's lower bounds down the plan to the scans, so the refusal does not
 * depend on how the plan is run.
 */
final class Followers {
  /** Each of many nested views that read a column twice doubles the bounds on it. */
  private static final int MOST_ADDED_BOUNDS = 20_000;

  private final Query query;
  private final StartPositions positions;
  private final Function<Plan.Scan, VoidPositions> voidPositions;
  private int addedBounds;

  private Followers(Query query, @Nullable String view, boolean takesTimes) {
    this.query = query;
    this.voidPositions = scan -> new VoidPositions(query, scan, view, true);
    this.positions = new StartPositions(query, takesTimes);
  }

  /** Holds a planner's plan against what has happened to its tables, and to each of its views. */
  static void requireStartsKept(Query query, Plan plan) {
    ViewBounds bounds = query.viewBounds();
    Plan marked = Objects.requireNonNullElse(bounds.marked(), plan);
    check(query, plan, null, _ -> false);
    bounds
        .views()
        .forEach(view -> check(query, marked, view, one -> bounds.isConstantOf(view, one)));
  }

  private static void check(
      Query query, Plan plan, @Nullable String view, Predicate<Expr> isNoBound) {
    new Followers(query, view, false)
        .checkAllBut(plan, expr -> LowerBounds.without(expr, isNoBound));
    if (Plans.calls(plan, "arrival_time")) {
      new Followers(query, view, true)
          .checkAllBut(plan, expr -> ClockBounds.without(LowerBounds.without(expr, isNoBound)));
    }
  }

  private void checkAllBut(Plan plan, UnaryOperator<Expr> hiding) {
    if (Plans.scans(plan)
        .anyMatch(
            scan ->
                voidPositions.apply(scan).mayExist()
                    || SpentPositions.of(query, scan).mayExist())) {
      check(withArguments(plan, hiding), OPEN);
    }
  }

  /** Binding it would also rewrite aggregates with DISTINCT, and hide their conditions. */
  private Plan withArguments(Plan plan, UnaryOperator<Expr> hiding) {
    return plan.map(
        input -> withArguments(input, hiding),
        expr ->
            query
                .execution()
                .foldIfSafe(
                    plan instanceof Plan.Scan scan ? filterOf(scan, hiding) : hiding.apply(expr)));
  }

  /** Terms on other columns than {@code _seq} stay readable, since they may seek a position. */
  private static Expr filterOf(Plan.Scan scan, UnaryOperator<Expr> hiding) {
    return Expr.and(
        scan.filter().conjuncts().stream()
            .map(term -> readsRowNumber(scan, term) ? hiding.apply(term) : term)
            .toList());
  }

  private void check(Plan plan, Start above) {
    Expr condition =
        switch (plan) {
          case Plan.Scan scan -> scan.filter();
          case Plan.Filter filter -> filter.condition();
          case Plan.Join join -> join.residual();
          default -> Expr.Literal.TRUE;
        };
    Start start = new All(List.of(above, LowerBounds.of(condition, true)));
    if (plan instanceof Plan.Scan scan) {
      WinnowException refusal = voidPositions.apply(scan).refusal(firstSeq(start, scan));
      if (refusal != null) {
        throw refusal;
      }
    }
    List<Plan> inputs = plan.children();
    for (int i = 0; i < inputs.size(); i++) {
      int side = i;
      Start ofSide =
          side == 0 && plan instanceof Plan.Join join && join.kind() == Plan.JoinKind.ANTI
              ? new All(List.of(above, besideAllRows(UnmatchedRows.start(join))))
              : start;
      Start carried = ofSide.map(leaf -> counted(leafBeneath(plan, side, leaf)));
      check(inputs.get(side), new All(List.of(carried, ofTotals(plan))));
    }
  }

  /** The bounds within an operator's aggregates, which read its input's columns. */
  private static Start ofTotals(Plan plan) {
    List<Start> each =
        switch (plan) {
          case Plan.Aggregate groups ->
              groups.calls().stream()
                  .map(call -> ofTotal(call.function(), call.filter(), call.arguments()))
                  .toList();
          case Plan.Window window ->
              window.calls().stream()
                  .map(call -> ofTotal(call.function(), call.filter(), call.arguments()))
                  .toList();
          default -> List.of();
        };
    return besideAllRows(new Any(each));
  }

  /** A bound that leaves earlier rows in the result can be refused, but excuses no lower one. */
  private static Start besideAllRows(Start start) {
    return new Any(List.of(start, OPEN));
  }

  private static Start ofTotal(String function, Expr filter, List<Expr> arguments) {
    Function<Expr, Start> reading =
        function.equals("count") ? LowerBounds::ofCounted : LowerBounds::ofAddend;
    Start addend = arguments.isEmpty() ? OPEN : reading.apply(arguments.getFirst());
    return new All(List.of(LowerBounds.of(filter, true), addend));
  }

  private Start counted(Start ofOneLeaf) {
    addedBounds += Math.max(0, ofOneLeaf.leaves() - 1);
    if (addedBounds > MOST_ADDED_BOUNDS) {
      throw new WinnowException(
          SqlState.TOO_COMPLEX,
          "the statement is too complex to tell whether it asks for expired rows by _seq");
    }
    return ofOneLeaf;
  }

  private Start leafBeneath(Plan plan, int side, Leaf leaf) {
    return switch (leaf) {
      case Bound bound -> boundBeneath(plan, side, bound);
      case Deferred(Expr.Ref column, Function<Expr, Start> reading) -> {
        Expr made = beneath(plan, side, column);
        yield made == null ? OPEN : reading.apply(made);
      }
    };
  }

  private Start boundBeneath(Plan plan, int side, Bound bound) {
    Expr value =
        uncast(bound.value()) instanceof Expr.Ref ref ? valueBeneath(plan, side, ref) : null;
    if (value == null) {
      return OPEN;
    }
    Plan source = bound.source();
    Expr position = source == null ? beneath(plan, side, bound.position()) : bound.position();
    if (position == null && plan instanceof Plan.Join join) {
      position = beneath(join, 1 - side, bound.position());
      if (position != null) {
        source = join.children().get(1 - side);
        if (readsRowNumber(source, position)) {
          if (seeksByKey(join, side)) {
            return OPEN;
          }
        } else if (side == 0 && join.kind() == Plan.JoinKind.ANTI) {
          return UnmatchedRows.afterLast(join, bound, value, position);
        }
      } else if (bound.counts() && readsRowNumber(join.children().get(side), value)) {
        position = positions.withOtherSideAsConstants(join, side, bound.position());
      }
    }
    if (position == null) {
      return OPEN;
    }
    Start start = bound.of(value, position, source);
    boolean isOfGroup = beneath(plan, side, uncast(bound.value())) == null;
    return isOfGroup ? besideAllRows(start) : start;
  }

  /** Such a join only asks which of a key's rows came first. */
  private static boolean seeksByKey(Plan.Join join, int side) {
    return holdWholeKey(
        join.children().get(side),
        join.keys().stream().map(key -> side == 0 ? key.left() : key.right()).toList());
  }

  /** {@code HAVING max(_seq) >= n} asks for the groups that have rows from n on. */
  private static @Nullable Expr valueBeneath(Plan plan, int side, Expr.Ref value) {
    if (plan instanceof Plan.Aggregate(_, List<Expr> keys, List<AggregateCall> calls, _)
        && !keys.isEmpty()
        && value.index() >= keys.size()) {
      AggregateCall call = calls.get(value.index() - keys.size());
      return call.function().equals("max") ? call.arguments().getFirst() : null;
    }
    return beneath(plan, side, value);
  }

  private long firstSeqOf(Bound bound, VoidPositions voided) {
    Plan source = bound.source();
    if (source == null
        || !new PresentPositions(voided.scan().table().id()).include(source, bound.position())) {
      return positions.firstSeq(bound, voided);
    }
    VoidPositions expired = voided.onlyExpired();
    long seq = positions.firstSeq(bound, expired);
    return expired.refusal(seq) == null && voided.refusal(seq) != null ? 0 : seq;
  }

  /** Of several alternatives, a void one counts. It is 0 where there is no bound. */
  private long firstSeq(Start start, Plan.Scan scan) {
    return switch (start) {
      case Bound bound ->
          isColumn(bound.value(), scan, Plan.Scan.SEQ)
              ? firstSeqOf(bound, voidPositions.apply(scan))
              : 0;
      case Deferred _ -> 0;
      case All all -> all.terms().stream().mapToLong(term -> firstSeq(term, scan)).max().orElse(0);
      case Least least ->
          least.terms().stream().mapToLong(term -> firstSeq(term, scan)).min().orElse(0);
      case Any any -> {
        List<Long> each = any.terms().stream().map(term -> firstSeq(term, scan)).sorted().toList();
        yield each.stream()
            .filter(seq -> voidPositions.apply(scan).refusal(seq) != null)
            .findFirst()
            .orElse(each.isEmpty() ? 0 : each.getFirst());
      }
    };
  }
}

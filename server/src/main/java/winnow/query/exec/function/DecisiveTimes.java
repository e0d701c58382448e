package winnow.query.exec.function;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import winnow.base.row.Kind;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;

/**
 * Marks the calls of {@code arrival_time} that fail on an unknown time, since a NULL would quietly
 * decide which rows count. That is every call, unless its value is only shown, orders the whole
 * result, or goes to what is meant for NULLs: IS NULL, {@code coalesce} and {@code count}.
 */
public final class DecisiveTimes {
  /** As a call's identity, which a node of 0.7.0 accepts and ignores. */
  private static final int MARK = 1;

  /** The input's columns in which the expressions so far must not meet an unknown time. */
  private final BitSet read = new BitSet();

  private DecisiveTimes() {}

  /** For a whole statement's plan. */
  public static Plan mark(Plan plan) {
    return hasCall(plan) ? mark(plan, new BitSet(), false) : plan;
  }

  static boolean isMarked(Expr.Call call) {
    return call.identity() == MARK;
  }

  private static boolean hasCall(Plan plan) {
    return plan.exprs().stream().anyMatch(DecisiveTimes::hasCall)
        || plan.children().stream().anyMatch(DecisiveTimes::hasCall);
  }

  private static boolean hasCall(Expr expr) {
    return (expr instanceof Expr.Call call && call.function().equals(ArrivalTimes.NAME))
        || expr.operands().stream().anyMatch(DecisiveTimes::hasCall);
  }

  /**
   * @param decisive those of the plan's columns that decide something above it
   * @param orderDecides whether the order of its rows does
   */
  private static Plan mark(Plan plan, BitSet decisive, boolean orderDecides) {
    DecisiveTimes own = new DecisiveTimes();
    return switch (plan) {
      case Plan.Project(Plan input, List<Expr> outputs) -> {
        List<Expr> marked = own.columns(outputs, decisive);
        yield new Plan.Project(mark(input, own.read, orderDecides), marked);
      }
      case Plan.Values values ->
          new Plan.Values(
              values.rows().stream().map(row -> own.columns(row, decisive)).toList(),
              values.types());
      case Plan.Aggregate all when !all.phase().takesStates() -> {
        List<Expr> keys = Expr.map(all.keys(), own::deciding);
        List<AggregateCall> calls = all.calls().stream().map(own::aggregate).toList();
        yield new Plan.Aggregate(mark(all.input(), own.read, true), keys, calls, all.phase());
      }
      case Plan.Join join -> join(join, decisive, orderDecides);
      case Plan.Sort _ -> own.passing(plan, decisive, orderDecides, orderDecides);
      case Plan.Filter _, Plan.Union _, Plan.Expand _ ->
          own.passing(plan, decisive, true, orderDecides);
      case Plan.Limit _, Plan.Window _ -> own.passing(plan, decisive, true, true);
      default -> plan.map(child -> mark(child, allOf(child), true), own::deciding);
    };
  }

  private static BitSet allOf(Plan plan) {
    BitSet all = new BitSet();
    all.set(0, plan.types().size());
    return all;
  }

  /** An operator whose columns begin with those of its inputs. */
  private Plan passing(Plan plan, BitSet decisive, boolean exprsDecide, boolean orderDecides) {
    Plan marked = plan.map(UnaryOperator.identity(), expr -> expr(expr, exprsDecide));
    read.or(decisive);
    return marked.mapChildren(input -> mark(input, read, orderDecides));
  }

  private static Plan join(Plan.Join join, BitSet decisive, boolean orderDecides) {
    DecisiveTimes both = new DecisiveTimes();
    DecisiveTimes right = new DecisiveTimes();
    Expr residual = both.deciding(join.residual());
    both.read.or(decisive);
    int width = join.left().types().size();
    right.read.or(both.read.get(width, Math.max(width, both.read.length())));
    List<Plan.JoinKey> keys = new ArrayList<>();
    for (Plan.JoinKey key : join.keys()) {
      keys.add(
          new Plan.JoinKey(
              both.deciding(key.left()), right.deciding(key.right()), key.nullsMatch()));
    }
    return new Plan.Join(
        join.kind(),
        mark(join.left(), both.read.get(0, width), orderDecides),
        mark(join.right(), right.read, orderDecides),
        List.copyOf(keys),
        residual);
  }

  private AggregateCall aggregate(AggregateCall call) {
    boolean countsKnown = call.function().equals("count") && !call.distinct();
    return call.mapExprs(expr -> expr(expr, !countsKnown));
  }

  private List<Expr> columns(List<Expr> exprs, BitSet decisive) {
    List<Expr> marked = new ArrayList<>();
    exprs.forEach(expr -> marked.add(expr(expr, decisive.get(marked.size()))));
    return List.copyOf(marked);
  }

  private Expr deciding(Expr expr) {
    return expr(expr, true);
  }

  private Expr expr(Expr expr, boolean decides) {
    boolean isCondition = expr.type().kind() == Kind.BOOL;
    return switch (expr) {
      case Expr.Ref ref -> {
        if (decides) {
          read.set(ref.index());
        }
        yield ref;
      }
      case Expr.Call call when call.function().equals(ArrivalTimes.NAME) && decides ->
          call.withIdentity(MARK).mapOperands(this::deciding);
      case Expr.Call call when List.of("is null", "is not null").contains(call.function()) ->
          call.mapOperands(operand -> expr(operand, false));
      case Expr.Call call when call.function().equals("coalesce") -> {
        BitSet last = new BitSet();
        last.set(call.arguments().size() - 1, decides);
        yield new Expr.Call(
            call.function(), columns(call.arguments(), last), call.type(), call.identity());
      }
      default -> expr.mapOperands(operand -> expr(operand, decides || isCondition));
    };
  }
}

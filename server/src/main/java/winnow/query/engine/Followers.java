package winnow.query.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.read.ExpiredRows;

/**
 * Refuses a statement that asks for a table's rows from a {@code _seq} between 0 and its floor, as
 * a job does that follows the table and has fallen behind.
 *
 * <p>It carries each condition's lower bounds down the plan to the scans, so the refusal does not
 * depend on how the plan is run.
 */
final class Followers {
  private static final String DATA_EXCEPTION = "22";

  /** What a condition says about where its rows begin. */
  private sealed interface Start {
    Start OPEN = new All(List.of());

    default Start map(Function<Bound, Start> change) {
      return switch (this) {
        case Bound bound -> change.apply(bound);
        case All all -> new All(all.terms.stream().map(term -> term.map(change)).toList());
        case Any any -> new Any(any.terms.stream().map(term -> term.map(change)).toList());
      };
    }
  }

  private record All(List<Start> terms) implements Start {}

  private record Any(List<Start> terms) implements Start {}

  /**
   * {@code value >= position}, or {@code >} if it is strict.
   *
   * @param source the other side of a join, if the position reads that and not the value's rows
   */
  private record Bound(Expr value, Expr position, boolean strict, @Nullable Plan source)
      implements Start {}

  private final Query query;

  private Followers(Query query) {
    this.query = query;
  }

  /** Takes a planner's plan. */
  static void requireStartsKept(Query query, Plan plan) {
    if (!query.state().catalog().objects().lifetimes().isEmpty()) {
      Followers followers = new Followers(query);
      if (Plans.has(plan, each -> each instanceof Plan.Scan scan && followers.floorOf(scan) > 0)) {
        followers.check(query.bound(plan), Start.OPEN);
      }
    }
  }

  /** 0 for a scan that can have no bound below a floor. */
  private long floorOf(Plan.Scan scan) {
    return scan.mode() != Plan.Mode.KEYS
            && scan.columns().contains(Plan.Scan.SEQ)
            && query.floorOf(scan).isWholeAt(query.watermark())
        ? query.floorOf(scan).at(query.watermark())
        : 0;
  }

  private void check(Plan plan, Start above) {
    Expr condition =
        switch (plan) {
          case Plan.Scan scan -> scan.filter();
          case Plan.Filter filter -> filter.condition();
          case Plan.Join join -> join.residual();
          default -> Expr.Literal.TRUE;
        };
    Start start = new All(List.of(above, startOf(condition, true)));
    if (plan instanceof Plan.Scan scan && floorOf(scan) > 0) {
      long first = firstSeq(start, scan);
      if (isExpired(first, scan)) {
        throw ExpiredRows.missedByFollower(scan.table(), first, floorOf(scan));
      }
    }
    List<Plan> inputs = plan.children();
    for (int i = 0; i < inputs.size(); i++) {
      int side = i;
      check(inputs.get(side), start.map(bound -> beneath(plan, side, bound)));
    }
  }

  private static Start startOf(Expr condition, boolean holds) {
    if (condition instanceof Expr.Case choice) {
      List<Start> ways = new ArrayList<>(List.of(startOf(choice.otherwise(), holds)));
      for (int i = 0; i < choice.results().size(); i++) {
        Expr result = choice.results().get(i);
        boolean passes = result.equals(holds ? Expr.Literal.TRUE : Expr.Literal.FALSE);
        ways.add(
            result instanceof Expr.Literal
                ? startOf(choice.conditions().get(i), passes)
                : startOf(result, holds));
      }
      return new Any(ways);
    }
    if (!(condition instanceof Expr.Call(String function, List<Expr> operands, _, _))) {
      return Start.OPEN;
    }
    return switch (function) {
      case "not" -> startOf(operands.getFirst(), !holds);
      case "and", "or", "coalesce" -> {
        List<Start> terms = operands.stream().map(term -> startOf(term, holds)).toList();
        yield function.equals(holds ? "and" : "or") ? new All(terms) : new Any(terms);
      }
      case "<", "<=", ">", ">=" -> {
        List<Expr> falling = function.startsWith(">") == holds ? operands : operands.reversed();
        yield new Bound(
            falling.getFirst(), falling.getLast(), function.endsWith("=") != holds, null);
      }
      default -> Start.OPEN;
    };
  }

  private static Start beneath(Plan plan, int side, Bound bound) {
    Expr value = uncast(bound.value) instanceof Expr.Ref ref ? beneath(plan, side, ref) : null;
    if (value == null) {
      return Start.OPEN;
    }
    Expr position = bound.source == null ? beneath(plan, side, bound.position) : bound.position;
    if (position != null) {
      return new Bound(value, position, bound.strict, bound.source);
    }
    position = plan instanceof Plan.Join ? beneath(plan, 1 - side, bound.position) : null;
    return position == null
        ? Start.OPEN
        : new Bound(value, position, bound.strict, plan.children().get(1 - side));
  }

  /** An expression over an operator's columns as one over an input's, or null if it is none. */
  private static @Nullable Expr beneath(Plan plan, int side, Expr expr) {
    int end = expr.columns().length();
    if (end == 0) {
      return expr;
    }
    List<Type> input = plan.children().get(side).types();
    return switch (plan) {
      case Plan.Project project -> project.beneath(expr);
      case Plan.Aggregate groups ->
          end <= groups.keys().size()
              ? new Plan.Project(groups.input(), groups.keys()).beneath(expr)
              : null;
      case Plan.Join join when side == 1 -> {
        int first = join.left().types().size();
        yield expr.columns().nextSetBit(0) >= first
            ? expr.substitute(at -> new Expr.Ref(at - first, input.get(at - first)))
            : null;
      }
      default -> end <= input.size() ? expr : null;
    };
  }

  private static Expr uncast(Expr expr) {
    return expr instanceof Expr.Cast cast && isNumber(cast) ? uncast(cast.operand()) : expr;
  }

  private static boolean isNumber(Expr expr) {
    Kind kind = expr.type().kind();
    return kind.isInteger() || kind.isFloat() || kind == Kind.NUMERIC;
  }

  private static boolean readsRowNumber(Plan plan, Expr expr) {
    if (!(expr instanceof Expr.Ref ref)) {
      return expr.operands().stream().anyMatch(operand -> readsRowNumber(plan, operand));
    }
    if (plan instanceof Plan.Scan scan) {
      return isColumn(ref, scan, Plan.Scan.SEQ) || isColumn(ref, scan, Plan.Scan.WINNER_SEQ);
    }
    List<Plan> inputs = plan.children();
    for (int side = 0; side < inputs.size(); side++) {
      Expr below = beneath(plan, side, ref);
      if (below != null && readsRowNumber(inputs.get(side), below)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isColumn(Expr expr, Plan.Scan scan, int column) {
    return uncast(expr) instanceof Expr.Ref ref && scan.columns().get(ref.index()) == column;
  }

  private boolean isExpired(long firstSeq, Plan.Scan scan) {
    return firstSeq > 0 && firstSeq < floorOf(scan);
  }

  /** Of several alternatives, an expired one counts. It is 0 where there is no bound. */
  private long firstSeq(Start start, Plan.Scan scan) {
    return switch (start) {
      case Bound bound -> isColumn(bound.value, scan, Plan.Scan.SEQ) ? firstSeq(bound) : 0;
      case All all -> all.terms.stream().mapToLong(term -> firstSeq(term, scan)).max().orElse(0);
      case Any any -> {
        List<Long> each = any.terms.stream().map(term -> firstSeq(term, scan)).sorted().toList();
        yield each.stream().filter(seq -> isExpired(seq, scan)).findFirst().orElse(each.getFirst());
      }
    };
  }

  /** The least start above 0 that a bound's positions give. */
  private long firstSeq(Bound bound) {
    Plan source = bound.source;
    // Comparing the numbers of two rows asks which came first, and follows nothing.
    boolean isPosition =
        source == null
            ? bound.position.columns().isEmpty()
            : !readsRowNumber(source, bound.position) && canRunAlone(source);
    if (!isPosition || !isNumber(bound.position) || Typing.isVolatile(bound.position)) {
      return 0;
    }
    Expr first = query.execution().foldIfSafe(startAt(bound));
    if (source == null) {
      return first instanceof Expr.Literal(Datum.Word(long seq), _) ? seq : 0;
    }
    Expr seq = new Expr.Ref(0, Type.INT8);
    Plan starts =
        new Plan.Filter(new Plan.Project(source, List.of(first)), call(">", seq, number(0)));
    Plan least =
        new Plan.Limit(new Plan.Sort(starts, List.of(SortKey.ascending(seq))), number(1), null);
    try (Batches rows = query.run(new PlanSplitter(query, true).split(least))) {
      Batch row = rows.next();
      return row == null ? 0 : ((LongColumn) row.column(0)).values()[0];
    } catch (WinnowException failure) {
      // The statement may guard the position, as against a zero divisor. If not, it fails itself.
      if (failure.state().code().startsWith(DATA_EXCEPTION)) {
        return 0;
      }
      throw failure;
    }
  }

  private static boolean canRunAlone(Plan source) {
    return !Plans.has(source, Plan.Input.class::isInstance)
        && !Plans.anyExpr(source, Typing::isVolatile);
  }

  /** The first sequence number that passes, as a bigint. A NULL position gives 0. */
  private static Expr startAt(Bound bound) {
    Expr exact = Typing.cast(bound.position, Type.FLOAT8);
    Expr whole = bound.strict ? call("+", call("floor", exact), number(1)) : call("ceil", exact);
    return Typing.cast(
        call("least", call("greatest", whole, number(0)), number(1L << 62)), Type.INT8);
  }

  private static Expr call(String function, Expr... arguments) {
    return Typing.call(function, List.of(arguments));
  }

  private static Expr number(long value) {
    return Expr.Literal.of(value, Type.INT8);
  }
}

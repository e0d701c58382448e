package winnow.query.sql;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Expr.Ref;
import winnow.query.plan.Plan.JoinKind;
import winnow.query.plan.SortKey;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;
import winnow.query.sql.rel.Guards;
import winnow.query.sql.rel.Rel;
import winnow.query.sql.rel.Rel.Def;
import winnow.query.sql.rel.Subqueries;
import winnow.query.sql.syntax.Tokens;

/**
 * The rows at one point of a SELECT, before or after its grouping. It grows the operators that the
 * expressions to be computed there are waiting for.
 */
final class SelectStage {
  /** Where an expression stands, which decides what a grouping key may replace in it. */
  enum Place {
    /** An output or a sort key, which may be a key even if it is a literal. */
    ITEM,
    OPERAND,
    SUBQUERY
  }

  private final Block block;
  private final Subqueries rows;
  private final BiFunction<Expr, Place, Expr> regroup;

  /** By the wanted variable, and then the conditions under which it was computed. */
  private final Map<List<Expr>, Expr> supplied = new HashMap<>();

  private final Map<Expr, Expr> drawn = new HashMap<>();
  private final Set<Expr> windowKeys = new LinkedHashSet<>();

  SelectStage(Block block, Rel rel) {
    this(block, rel, (expr, _) -> expr);
  }

  /** {@code regroup} restates an expression over the groups' keys. */
  SelectStage(Block block, Rel rel, BiFunction<Expr, Place, Expr> regroup) {
    this.block = block;
    this.rows = new Subqueries(block.statement().variables(), rel);
    this.regroup = regroup;
  }

  Rel rel() {
    return rows.rel();
  }

  Block block() {
    return block;
  }

  /** Puts operators over the rows that keep their variables. */
  void change(UnaryOperator<Rel> operators) {
    rows.change(operators);
  }

  /** The expression in a form that {@link #rel} can compute from now on. */
  Expr take(Expr expr) {
    return take(expr, Place.ITEM);
  }

  private Expr take(Expr expr, Place place) {
    return takeIf(Expr.Literal.TRUE, expr, place);
  }

  /** As {@link #take}, for a value that only the rows that pass a filter need. */
  Expr takeIf(Expr filter, Expr expr, Place place) {
    Expr regrouped = regroup.apply(expr, place);
    return block.wantedBy(regrouped).isEmpty()
        ? regrouped
        : supply(regrouped, new ArrayList<>(filter.conjuncts()));
  }

  /** As {@link #take}, for outputs and then sort keys, which share the random keys of windows. */
  List<Expr> takeItems(List<Expr> items) {
    List<Expr> keys = block.randomWindowKeys();
    return Expr.map(
        block.draws().sharing(keys, items),
        item -> keys.contains(item) ? windowKey(item) : withWindowKeys(item, take(item)));
  }

  /** What was taken for an expression, reading the windows' random keys that are parts of it. */
  private Expr withWindowKeys(Expr written, Expr taken) {
    Expr value = taken;
    for (Expr key : block.randomWindowKeys()) {
      if (Draws.holds(written, key)) {
        value = Draws.reading(value, take(key), windowKey(key));
      }
    }
    return value;
  }

  private Expr takeWindowArgument(Expr filter, Expr written) {
    Expr shared = block.draws().sharingParts(block.randomWindowKeys(), written);
    return withWindowKeys(shared, takeIf(filter, shared, Place.OPERAND));
  }

  /** As {@link #take}, for an operator that may compute it more than once for a row. */
  Expr takeFixed(Expr expr) {
    return fixed(take(expr));
  }

  /** An aggregate is computed in several parts, each of which evaluates its arguments. */
  AggregateCall takeFixed(AggregateCall written) {
    Expr filter = takeFixed(written.filter());
    AggregateCall call = written.mapExprs(expr -> takeIf(filter, expr, Place.OPERAND));
    List<Expr> arguments = Expr.map(call.arguments(), value -> fixedIf(filter, value));
    List<SortKey> order = SortKey.map(call.order(), key -> fixedIf(filter, key));
    return new AggregateCall(
        call.function(), arguments, call.distinct(), filter, order, call.type(), call.state());
  }

  /** Equal volatile expressions stand at one place of the text, and so share their variable. */
  private Expr fixed(Expr expr) {
    return drawn.computeIfAbsent(expr, rows::fixed);
  }

  private Expr fixedIf(Expr filter, Expr value) {
    return Typing.isVolatile(value) ? fixed(Expr.onlyIf(filter, value)) : value;
  }

  /** What is sought among a subquery's rows is computed once, and without regard to them. */
  private Expr takeSought(Rel subquery, Expr test) {
    return Exprs.readsAny(test, subquery.yielded())
        ? test.mapOperands(operand -> takeSought(subquery, operand))
        : fixed(take(test, Place.OPERAND));
  }

  /** Keeps the rows that pass. The plain terms go first, to leave less for the subqueries. */
  void filter(Expr condition) {
    List<Expr> plain = new ArrayList<>();
    List<Expr> waiting = new ArrayList<>();
    for (Expr term : regroup.apply(condition, Place.OPERAND).conjuncts()) {
      (block.wantedBy(term).isEmpty() ? plain : waiting).add(term);
    }
    rows.filter(plain);
    for (Expr term : waiting) {
      boolean negated = Exprs.isCall(term, "not");
      switch (block.wanted(negated ? term.operands().getFirst() : term)) {
        case Block.Exists(Rel subquery) ->
            rows.join(negated ? JoinKind.ANTI : JoinKind.SEMI, inside(subquery), Expr.Literal.TRUE);
        case Block.Any(Rel subquery, Expr test) ->
            rows.filterByAny(inside(subquery), takeSought(subquery, test), negated);
        case null, default -> rows.filter(List.of(supply(term, new ArrayList<>())));
      }
    }
  }

  /** {@code reached} holds for the rows in which the expression is computed. */
  private Expr supply(Expr expr, List<Expr> reached) {
    Block.Wanted wanted = block.wanted(expr);
    if (wanted == null) {
      return Guards.mapOperands(expr, reached, this::supply);
    }
    List<Expr> guard = block.mayFail(wanted) ? List.copyOf(reached) : List.of();
    List<Expr> key = Rel.concat(List.of(expr), guard);
    Expr value = supplied.getOrDefault(key, supplied.get(List.of(expr)));
    if (value == null) {
      value =
          switch (wanted) {
            case Block.Scalar(Rel subquery, Expr only) ->
                rows.scalar(inside(subquery), take(only, Place.SUBQUERY), guard);
            case Block.Exists(Rel subquery) -> rows.exists(inside(subquery), guard);
            case Block.Any(Rel subquery, Expr test) ->
                rows.any(inside(subquery), takeSought(subquery, test), guard);
            case Block.Windowed windowed -> window((Ref) expr, windowed);
            case Block.Beside(Ref each, Expr other) -> {
              var _ = take(each, Place.OPERAND);
              yield other;
            }
            case Block.Each(Rel values, Expr each) -> {
              rows.join(
                  JoinKind.INNER, drawnForEachRow(take(values, Place.OPERAND)), Expr.Literal.TRUE);
              yield each;
            }
          };
      supplied.put(key, value);
    }
    return block.statement().variables().copy(value);
  }

  /** Rows that read no column would otherwise be made once, and paired with all. */
  private Rel drawnForEachRow(Rel values) {
    return values.free().isEmpty()
        ? values.mapAllExprs(expr -> Exprs.reads(expr).isEmpty() ? fixed(expr) : expr)
        : values;
  }

  /** A subquery reads this query's values as they are at this stage. */
  private Rel inside(Rel subquery) {
    return take(subquery, Place.SUBQUERY);
  }

  private Rel take(Rel rel, Place place) {
    return rel.free().isEmpty() ? rel : rel.mapAllExprs(expr -> take(expr, place));
  }

  /** Calls over one window share its random order. */
  private Expr windowKey(Expr written) {
    Expr key = block.draws().among(windowKeys, written);
    windowKeys.add(key);
    return takeFixed(key);
  }

  /**
   * Whether several rows may pick one row's value. Each then computes it anew, as in PostgreSQL.
   */
  private static boolean mayPickTwice(WindowCall call) {
    return switch (call.function()) {
      case "first_value", "last_value", "nth_value" -> true;
      case "lag", "lead" -> {
        Expr offset = call.arguments().get(1);
        yield !Exprs.reads(offset).isEmpty() || Typing.isVolatile(offset);
      }
      default -> false;
    };
  }

  /** A subquery's value is joined to its row, and so cannot be drawn again. */
  private void refuseRandomSubquery(String function, Expr argument) {
    if (block.wanted(argument) != null && block.draws().hasIdentity(argument)) {
      throw Tokens.unsupported(
          "a subquery with random values as the argument of " + function,
          "Draw it in a subquery in FROM, and pass that column.");
    }
    argument.operands().forEach(operand -> refuseRandomSubquery(function, operand));
  }

  private Expr window(Ref variable, Block.Windowed windowed) {
    List<Expr> partition = Expr.map(windowed.partition(), this::windowKey);
    List<SortKey> order = SortKey.map(windowed.order(), this::windowKey);
    Expr filter = fixed(take(windowed.call().filter(), Place.OPERAND));
    WindowCall call = windowed.call().mapExprs(expr -> takeWindowArgument(filter, expr));
    int unfixed = mayPickTwice(call) ? 1 : 0;
    if (unfixed > 0) {
      refuseRandomSubquery(call.function(), windowed.call().arguments().getFirst());
    }
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.subList(unfixed, arguments.size()).replaceAll(value -> fixedIf(filter, value));
    rows.window(
        partition,
        order,
        new Def<>(
            variable,
            new WindowCall(
                call.function(), List.copyOf(arguments), filter, call.frame(), call.type())));
    return variable;
  }
}

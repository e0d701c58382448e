package winnow.query.sql;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import winnow.base.row.Kind;
import winnow.query.exec.Typing;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.WindowCall;

/**
 * Follows the times that a query puts into a key back to where they are read from text or from a
 * parameter, and has them read exactly there. It stops at what rounds on purpose, such as {@code
 * date_trunc} or a cast to date.
 */
final class ExactKeys {
  /** The calls whose result keeps the digits of a time. An array holds its times as text. */
  private static final Set<String> CARRIERS =
      Set.of(
          "coalesce",
          "nullif",
          "greatest",
          "least",
          "single_row",
          "timezone",
          "+",
          "-",
          "only value",
          "any_value",
          "min",
          "max",
          "lag",
          "lead",
          "first_value",
          "last_value",
          "nth_value",
          "array of",
          "array text",
          "array element",
          "array concat",
          "concat_ws",
          "quoting");

  private final Set<Integer> parameters = new HashSet<>();

  /** Shared rows are computed once, so each use must ask for the columns that any use needs. */
  private final Map<Integer, BitSet> shared = new HashMap<>();

  /** The plan whose outputs at these places are read exactly. */
  Plan apply(Plan plan, Set<Integer> outputs) {
    BitSet keys = new BitSet();
    outputs.forEach(keys::set);
    Plan done = plan;
    for (int known = -1; !keys.isEmpty() && known < sharedColumns(); ) {
      known = sharedColumns();
      done = exact(plan, keys);
    }
    return done;
  }

  /** The indexes of the parameters that reach a key. */
  Set<Integer> parameters() {
    return Set.copyOf(parameters);
  }

  private int sharedColumns() {
    return shared.values().stream().mapToInt(BitSet::cardinality).sum();
  }

  private Plan exact(Plan plan, BitSet keys) {
    BitSet below = new BitSet();
    return switch (plan) {
      case Plan.Values(var rows, var types) ->
          new Plan.Values(rows.stream().map(row -> exact(row, keys, below)).toList(), types);
      case Plan.Project(Plan input, List<Expr> outputs) -> {
        List<Expr> read = exact(outputs, keys, below);
        yield new Plan.Project(exact(input, below), read);
      }
      case Plan.Aggregate(Plan input, List<Expr> groups, var calls, Plan.Phase phase) -> {
        List<Expr> read = exact(groups, keys, below);
        List<AggregateCall> carried =
            IntStream.range(0, calls.size())
                .mapToObj(
                    i ->
                        keys.get(groups.size() + i) && CARRIERS.contains(calls.get(i).function())
                            ? calls.get(i).mapExprs(value -> exact(value, below))
                            : calls.get(i))
                .toList();
        yield new Plan.Aggregate(exact(input, below), read, carried, phase);
      }
      case Plan.Window(Plan input, var partition, var order, var calls) -> {
        int width = input.types().size();
        below.or(within(input, keys));
        List<WindowCall> carried =
            IntStream.range(0, calls.size())
                .mapToObj(
                    i ->
                        keys.get(width + i) && CARRIERS.contains(calls.get(i).function())
                            ? calls.get(i).mapExprs(value -> exact(value, below))
                            : calls.get(i))
                .toList();
        yield new Plan.Window(exact(input, below), partition, order, carried);
      }
      case Plan.Expand(Plan input, String function, List<Expr> arguments)
          when function.equals("unnest") && keys.get(input.types().size()) -> {
        below.or(within(input, keys));
        List<Expr> read = Expr.map(arguments, array -> exact(array, below));
        yield new Plan.Expand(exact(input, below), function, read);
      }
      case Plan.Join join -> {
        int left = join.left().types().size();
        Deque<BitSet> sides =
            new ArrayDeque<>(List.of(keys, keys.get(left, Math.max(left, keys.length()))));
        yield join.mapChildren(side -> exact(side, within(side, sides.pop())));
      }
      case Plan.Shared(int id, Plan input) -> {
        BitSet all = shared.computeIfAbsent(id, _ -> new BitSet());
        all.or(keys);
        yield new Plan.Shared(id, exact(input, all));
      }
      // The others yield their inputs' columns first.
      default -> plan.mapChildren(input -> exact(input, within(input, keys)));
    };
  }

  private static BitSet within(Plan input, BitSet keys) {
    return keys.isEmpty() ? keys : keys.get(0, input.types().size());
  }

  private List<Expr> exact(List<Expr> values, BitSet keys, BitSet below) {
    return IntStream.range(0, values.size())
        .mapToObj(i -> keys.get(i) ? exact(values.get(i), below) : values.get(i))
        .toList();
  }

  /** Adds to {@code below} the columns that the value is taken from. */
  private Expr exact(Expr value, BitSet below) {
    Kind kind = value.type().kind();
    if (!kind.isTime() && !kind.isText()) {
      return value;
    }
    return switch (value) {
      case Expr.Ref ref -> {
        below.set(ref.index());
        yield ref;
      }
      case Expr.Parameter parameter -> {
        parameters.add(parameter.index());
        yield parameter;
      }
      case Expr.Cast cast when kind == Kind.DATE -> cast;
      case Expr.Cast cast when kind.isTime() && cast.operand().type().kind().isText() ->
          Typing.exactly(new Expr.Cast(exact(cast.operand(), below), cast.type()));
      case Expr.Call call when !CARRIERS.contains(call.function()) -> call;
      default -> value.mapOperands(operand -> exact(operand, below));
    };
  }
}

package winnow.query.position;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;
import winnow.query.rewrite.ColumnOrigins;

/**
 * Finds where a plan tests the numbers or arrival times of rows, for {@link PositionCheck}.
 * Whatever is computed from them is traced up the plan. Showing, sorting, grouping or adding it up
 * tests nothing. A test that is not known to be harmless is a {@link Use}.
 */
final class NumberUses {
  private static final Set<String> ORDERINGS = Set.of("<", "<=", ">", ">=");
  private static final Set<String> PICKS = Set.of("min", "max", Aggregates.ONLY_VALUE);
  private static final Set<String> CHOICES = Set.of("coalesce", "greatest", "least");

  /** They compare, although they give no truth value. */
  private static final Set<String> HIDDEN_TESTS = Set.of("sign", "nullif", "width_bucket");

  /**
   * A test that could be a job's position.
   *
   * @param bound null unless its form is understood
   */
  record Use(Set<NumberedRows> rows, Expr test, @Nullable Bound bound) {}

  /**
   * A comparison of just a number or time with a position.
   *
   * @param isLower whether it is true of the later rows
   * @param isAfter whether a row at the position itself goes with the earlier ones
   * @param mayStart false if it is known to keep only the earlier rows
   * @param isRequired whether each row has to pass it
   * @param markers the rows from whose numbers the position is computed
   * @param hasDefault whether a default or a later row may stand in for a marker that is missing
   * @param isComputed whether it is no marker's own number or time, as one at a distance is not
   * @param fromEarliest whether the first of the markers counts, and not the last
   */
  record Bound(
      Position position,
      boolean byTime,
      boolean isLower,
      boolean isAfter,
      boolean mayStart,
      boolean isRequired,
      Set<NumberedRows> markers,
      boolean hasDefault,
      boolean isComputed,
      boolean fromEarliest) {}

  private enum Form {
    NUMBER,
    TIME,
    OTHER
  }

  /** What being true does for a row: it is needed, it can only help, or it may do anything. */
  private enum Effect {
    REQUIRED,
    HELPS,
    UNKNOWN
  }

  /**
   * What a column or an expression has of some rows' numbers.
   *
   * @param isOwn false for one that was picked from several rows, as by {@code max}
   * @param isEarliest whether it was picked from the first of them
   */
  private record Value(
      Form form, Set<NumberedRows> rows, boolean isOwn, boolean hasDefault, boolean isEarliest) {
    static final Value NONE = new Value(Form.OTHER, Set.of(), true, false, false);

    static Value computedFrom(List<Value> parts, boolean isChoice) {
      Value all = parts.stream().reduce(NONE, Value::or);
      return all.rows.isEmpty()
          ? NONE
          : new Value(Form.OTHER, all.rows, false, isChoice || all.hasDefault, all.isEarliest);
    }

    Value ofEarliest() {
      return rows.isEmpty() ? this : new Value(form, rows, isOwn, true, true);
    }

    Value or(Value other) {
      if (rows.isEmpty() || other.rows.isEmpty()) {
        return rows.isEmpty() ? other : this;
      }
      return new Value(
          form == other.form ? form : Form.OTHER,
          Sets.union(rows, other.rows).immutableCopy(),
          isOwn && other.isOwn,
          hasDefault || other.hasDefault,
          isEarliest || other.isEarliest);
    }

    boolean isKinOf(Value other) {
      return isLike(other) && rows.stream().allMatch(a -> other.rows.stream().allMatch(a::isKinOf));
    }

    /** Whether both are numbers, or both times, of one table. */
    boolean isLike(Value other) {
      Value both = or(other);
      return form != Form.OTHER
          && form == other.form
          && both.rows.stream().mapToLong(NumberedRows::table).distinct().count() == 1;
    }
  }

  /**
   * Where an expression stands.
   *
   * @param input the plan whose columns it reads, or the scan or join whose condition it is
   * @param mayBeSubtracted whether the rows that pass here may be those that the result lacks
   */
  private record Place(Plan input, List<Value> columns, boolean mayBeSubtracted) {}

  private final List<Use> uses = new ArrayList<>();
  private final List<NumberedRows> scanned = new ArrayList<>();
  private final Map<Integer, List<Value>> recursions = new HashMap<>();

  /** What an offset into each sort's rows would count. */
  private final IdentityHashMap<Plan, Value> sorted = new IdentityHashMap<>();

  private NumberUses() {}

  /** No object may stand at two places in the plan. */
  static List<Use> in(Plan plan) {
    NumberUses finder = new NumberUses();
    finder.columns(plan, false);
    return finder.uses;
  }

  private List<Value> columns(Plan plan, boolean mayBeSubtracted) {
    List<List<Value>> inputs = new ArrayList<>();
    for (Plan input : plan.children()) {
      inputs.add(columns(input, mayBeSubtracted || maySubtract(plan, input)));
      if (plan instanceof Plan.Recursion recursion) {
        recursions.put(recursion.id(), inputs.getFirst());
      }
    }
    List<Value> below = inputs.stream().flatMap(List::stream).toList();
    Place place =
        new Place(inputs.size() == 1 ? plan.children().getFirst() : plan, below, mayBeSubtracted);
    int width = plan.types().size();
    return switch (plan) {
      case Plan.Scan scan -> ofScan(scan, mayBeSubtracted);
      case Plan.Input input when recursions.containsKey(input.id()) -> recursions.get(input.id());
      case Plan.Filter filter -> {
        value(filter.condition(), place, Effect.REQUIRED);
        yield below;
      }
      case Plan.Project project -> values(project.outputs(), place);
      case Plan.Join join -> {
        join(join, inputs, place);
        yield below.subList(0, width);
      }
      case Plan.Union _, Plan.Recursion _ ->
          IntStream.range(0, width)
              .mapToObj(at -> inputs.stream().map(one -> one.get(at)).reduce(Value.NONE, Value::or))
              .toList();
      case Plan.Aggregate groups ->
          Stream.concat(
                  values(groups.keys(), place).stream(),
                  groups.calls().stream()
                      .map(call -> total(call.function(), call.arguments(), call.filter(), place)))
              .toList();
      case Plan.Window window -> {
        values(window.partition(), place);
        Value rank = window.partition().isEmpty() ? counted(window.order(), place) : Value.NONE;
        yield Stream.concat(
                below.stream(),
                window.calls().stream()
                    .map(
                        call ->
                            call.arguments().isEmpty()
                                ? rank.or(total("count", List.of(), call.filter(), place))
                                : total(call.function(), call.arguments(), call.filter(), place)))
            .toList();
      }
      case Plan.Limit limit -> {
        Value skipped = skipped(limit.input());
        if (limit.offset() != null && !limit.offset().equals(Position.number(0))) {
          noteUnknown(skipped, limit.offset());
        }
        yield skipped.rows.isEmpty() ? below : below.stream().map(Value::ofEarliest).toList();
      }
      default -> {
        Value made = Value.computedFrom(values(plan.exprs(), place), false);
        if (plan instanceof Plan.Sort sort) {
          sorted.put(sort, counted(sort.keys(), place));
        }
        yield Stream.concat(below.stream(), Collections.nCopies(width, made).stream())
            .limit(width)
            .toList();
      }
    };
  }

  private static boolean maySubtract(Plan plan, Plan input) {
    return plan instanceof Plan.Union
        || (plan instanceof Plan.Join join && (!filters(join) || Position.isTotal(input)));
  }

  private static boolean filters(Plan.Join join) {
    return join.kind() == Plan.JoinKind.INNER || join.kind() == Plan.JoinKind.SEMI;
  }

  private List<Value> ofScan(Plan.Scan scan, boolean mayBeSubtracted) {
    NumberedRows own = new NumberedRows(scan, false);
    NumberedRows winners = new NumberedRows(scan, true);
    winners.makeKinOf(own);
    scanned.add(own);
    boolean hasResends = scan.mode() == Plan.Mode.RAW;
    List<Value> columns =
        scan.columns().stream()
            .map(
                column ->
                    switch (column) {
                      case Plan.Scan.SEQ ->
                          new Value(Form.NUMBER, Set.of(own), true, hasResends, false);
                      case Plan.Scan.WINNER_SEQ ->
                          new Value(Form.NUMBER, Set.of(winners), true, false, false);
                      default -> Value.NONE;
                    })
            .toList();
    value(scan.filter(), new Place(scan, columns, mayBeSubtracted), Effect.REQUIRED);
    return columns;
  }

  /** A count of the rows in the order of their numbers is a position too. */
  private Value counted(List<SortKey> order, Place place) {
    return order.isEmpty() || order.getFirst().descending()
        ? Value.NONE
        : Value.computedFrom(
            List.of(value(order.getFirst().value(), place, Effect.UNKNOWN)), false);
  }

  private Value skipped(Plan input) {
    return input instanceof Plan.Project project
        ? skipped(project.input())
        : sorted.getOrDefault(input, Value.NONE);
  }

  private void join(Plan.Join join, List<List<Value>> inputs, Place place) {
    for (Plan.JoinKey key : join.keys()) {
      Value left =
          value(key.left(), new Place(join.left(), inputs.getFirst(), true), Effect.UNKNOWN);
      Value right =
          value(key.right(), new Place(join.right(), inputs.getLast(), true), Effect.UNKNOWN);
      if (!left.isLike(right)) {
        noteUnknown(left.or(right), key.left());
      } else if (left.form == Form.NUMBER && left.isOwn && right.isOwn) {
        left.rows.forEach(one -> right.rows.forEach(one::makeKinOf));
      }
    }
    NumberedRows left = pickedByKey(join.left(), join.keys().stream().map(Plan.JoinKey::left));
    NumberedRows right = pickedByKey(join.right(), join.keys().stream().map(Plan.JoinKey::right));
    if (left != null && right != null && left.table() == right.table()) {
      left.makeKinOf(right);
    }
    value(join.residual(), place, filters(join) ? Effect.REQUIRED : Effect.UNKNOWN);
  }

  private @Nullable NumberedRows pickedByKey(Plan side, Stream<Expr> keys) {
    return ColumnOrigins.holdWholeKey(side, keys.toList())
        ? scanned.stream().filter(rows -> rows.areReadBy(side)).findFirst().orElse(null)
        : null;
  }

  private Value total(String function, List<Expr> arguments, Expr filter, Place place) {
    value(filter, place, Effect.UNKNOWN);
    List<Value> parts = values(arguments, place);
    if (PICKS.contains(function) && filter.equals(Expr.Literal.TRUE)) {
      Value each = parts.getFirst();
      Value one = new Value(each.form, each.rows, false, each.hasDefault, each.isEarliest);
      // The greatest of some computed values may be that of the first row.
      boolean mayBeFirst = each.form == Form.OTHER && function.equals("max");
      return mayBeFirst || function.equals("min") ? one.ofEarliest() : one;
    }
    return function.equals("count") ? Value.NONE : Value.computedFrom(parts, false);
  }

  private List<Value> values(List<Expr> exprs, Place place) {
    return exprs.stream().map(expr -> value(expr, place, Effect.UNKNOWN)).toList();
  }

  /** Notes the uses within it. A truth value has nothing of the numbers that it has tested. */
  private Value value(Expr expr, Place place, Effect effect) {
    if (ColumnOrigins.uncast(expr) instanceof Expr.Ref column) {
      return place.columns.get(column.index());
    }
    String function = expr instanceof Expr.Call call ? call.function() : "";
    Effect within =
        switch (function) {
          case "and" -> effect;
          case "or" -> effect == Effect.REQUIRED ? Effect.HELPS : effect;
          default -> Effect.UNKNOWN;
        };
    List<Value> parts = expr.operands().stream().map(part -> value(part, place, within)).toList();
    Value all = Value.computedFrom(parts, expr instanceof Expr.Case || CHOICES.contains(function));
    if (all.rows.isEmpty()) {
      return all;
    }
    Value first = parts.getFirst();
    if (expr.type().kind() == Kind.BOOL || HIDDEN_TESTS.contains(function)) {
      if (!isHarmless(expr, function, parts, effect)
          && !(ORDERINGS.contains(function) && noteBound(expr, function, parts, place, effect))) {
        noteUnknown(all, expr);
      }
      return expr.type().kind() == Kind.BOOL ? Value.NONE : all;
    }
    return switch (function) {
      case "arrival_time" ->
          first.form == Form.NUMBER
              ? new Value(Form.TIME, first.rows, first.isOwn, first.hasDefault, first.isEarliest)
              : all;
      case "single_row" -> parts.getLast();
      case "-" -> parts.size() == 2 && first.isKinOf(parts.getLast()) ? Value.NONE : all;
      default -> all;
    };
  }

  /** It looks rows up by their numbers, or asks which of a key's rows came first. */
  private static boolean isHarmless(Expr test, String function, List<Value> parts, Effect effect) {
    Value first = parts.getFirst();
    if (function.equals("is null") || function.equals("is not null")) {
      return first.form != Form.OTHER;
    } else if (function.equals("=") || test instanceof Expr.In) {
      boolean seeks =
          effect != Effect.UNKNOWN
              && test.operands().stream().filter(part -> !part.columns().isEmpty()).count() == 1
              && parts.stream().anyMatch(part -> part.form == Form.NUMBER);
      return seeks || parts.stream().allMatch(first::isLike);
    }
    return parts.size() == 2 && first.isKinOf(parts.getLast());
  }

  /** Either side may be the position. A subquery's one value is the likelier. */
  private boolean noteBound(
      Expr test, String operator, List<Value> sides, Place place, Effect effect) {
    Use found = null;
    int greater = operator.startsWith(">") ? 0 : 1;
    for (int side : new int[] {greater, 1 - greater}) {
      Value value = sides.get(side);
      Value other = sides.get(1 - side);
      Position position =
          value.form == Form.OTHER || value.rows.stream().allMatch(NumberedRows::areWinners)
              ? null
              : Position.of(place.input, test.operands().get(1 - side), value.rows);
      if (position == null || (found != null && !(value.isOwn && position.isSingle()))) {
        continue;
      }
      boolean isLower = side == greater;
      Bound bound =
          new Bound(
              position,
              value.form == Form.TIME,
              isLower,
              isLower != operator.endsWith("="),
              isLower || effect == Effect.UNKNOWN || place.mayBeSubtracted,
              effect == Effect.REQUIRED && value.isOwn,
              other.rows,
              other.hasDefault,
              other.form == Form.OTHER,
              other.isEarliest || value.isEarliest);
      found = new Use(value.rows, test, bound);
      if (value.isOwn && position.isSingle()) {
        break;
      }
    }
    return found != null && uses.add(found);
  }

  private void noteUnknown(Value value, Expr test) {
    if (!value.rows.isEmpty()) {
      uses.add(new Use(value.rows, test, null));
    }
  }
}

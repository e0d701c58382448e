package winnow.query.sql;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.Times;
import winnow.query.exec.Typing;
import winnow.query.exec.aggregate.Aggregates;
import winnow.query.exec.function.ArrayCasts;
import winnow.query.exec.function.Coercions;
import winnow.query.exec.function.ExactSeconds;
import winnow.query.exec.function.ExactZones;
import winnow.query.plan.AggregateCall;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.WindowCall;
import winnow.query.sql.rel.Exprs;

/**
 * Follows the values that a query puts into a key back to where times are read from text, from a
 * parameter or from seconds, and has them read exactly there. It stops at conditions and at what
 * rounds on purpose, such as {@code date_trunc} or a cast to date.
 */
final class ExactKeys {
  private static final Set<String> ROUNDING =
      Set.of("date_trunc", "date_bin", "round time", "count");

  /** A float among their arguments is a number of seconds. */
  private static final Set<String> OF_SECONDS =
      Set.of("to_timestamp", "make_timestamp", "make_timestamptz", "make_interval");

  /** The fields that hold a second's last digits, by the starts of their names. */
  private static final Pattern FINE_FIELD = Pattern.compile("(?i)epoch|julian|s|us|ms|mic|millis");

  private static final Pattern FINE_PICTURE = Pattern.compile("(?i)US|FF6");

  private static final Pattern EPOCH = Pattern.compile("(?i)epoch|1970-01-01");

  private static final Expr SECOND =
      new Expr.Literal(new Datum.Span(new Interval(0, 0, Times.MICROS_PER_SECOND)), Type.INTERVAL);

  private final Set<Integer> parameters = new HashSet<>();

  /**
   * Shared and recursive rows are computed once, so each use must ask for the columns that any use
   * needs.
   */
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
                        keys.get(groups.size() + i) && !ROUNDING.contains(calls.get(i).function())
                            ? exact(calls.get(i), below)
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
                        keys.get(width + i) && !ROUNDING.contains(calls.get(i).function())
                            ? calls.get(i).mapExprs(value -> exact(value, below))
                            : calls.get(i))
                .toList();
        yield new Plan.Window(exact(input, below), partition, order, carried);
      }
      case Plan.Expand(Plan input, String function, List<Expr> arguments)
          when keys.get(input.types().size()) -> {
        below.or(within(input, keys));
        List<Expr> read = Expr.map(arguments, argument -> exact(argument, below));
        yield new Plan.Expand(exact(input, below), function, read);
      }
      case Plan.Join join -> {
        int left = join.left().types().size();
        Deque<BitSet> sides =
            new ArrayDeque<>(List.of(keys, keys.get(left, Math.max(left, keys.length()))));
        yield join.mapChildren(side -> exact(side, within(side, sides.pop())));
      }
      case Plan.Shared(int id, Plan input) -> new Plan.Shared(id, exact(input, share(id, keys)));
      case Plan.Recursion recursion ->
          recursion.mapChildren(part -> exact(part, share(recursion.id(), keys)));
      case Plan.Input earlierRows when earlierRows.id() < 0 -> {
        share(earlierRows.id(), keys);
        yield earlierRows;
      }
      // The others yield their inputs' columns first.
      default -> plan.mapChildren(input -> exact(input, within(input, keys)));
    };
  }

  /** Only a mode or a percentile takes its value from its order. */
  private AggregateCall exact(AggregateCall call, BitSet below) {
    boolean ofOrder = Aggregates.isOrderedSet(call.function());
    return call.mapExprs(
        value -> ofOrder || call.arguments().contains(value) ? exact(value, below) : value);
  }

  private BitSet share(int id, BitSet keys) {
    BitSet all = shared.computeIfAbsent(id, _ -> new BitSet());
    all.or(keys);
    return (BitSet) all.clone();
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
    if (kind == Kind.BOOL) {
      return value;
    }
    return switch (value) {
      case Expr.Ref ref -> {
        below.set(ref.index());
        yield ref;
      }
      case Expr.Parameter parameter -> {
        if (hasSeconds(kind)) {
          parameters.add(parameter.index());
        }
        yield parameter;
      }
      case Expr.Cast cast when kind == Kind.DATE -> exactDate(cast, below);
      case Expr.Cast cast when hasSeconds(kind) && cast.operand().type().kind().isText() ->
          Typing.exactly(new Expr.Cast(exact(cast.operand(), below), cast.type()));
      // The exact reader refuses a local time that the clocks show twice or never.
      case Expr.Cast(Expr time, Type type) when changesZone(time.type().kind(), kind) ->
          Typing.exactly(new Expr.Cast(new Expr.Cast(exact(time, below), Type.TEXT), type));
      case Expr.Call call -> roundsOnPurpose(call) ? call : exactly(call, below);
      default -> value.mapOperands(operand -> exact(operand, below));
    };
  }

  /** Of the casts to date, only those that the query has written drop a time on purpose. */
  private Expr exactDate(Expr.Cast cast, BitSet below) {
    return switch (cast.operand()) {
      case Expr.Literal text when text.type().equals(Coercions.UNCUT_DATE) -> Typing.exactly(cast);
      case Expr.Call element
          when element.function().equals("array element") && readsDates(element) ->
          new Expr.Cast(exact(element, below), cast.type());
      default -> cast;
    };
  }

  private static boolean readsDates(Expr.Call element) {
    return Type.DATE.equals(element.arguments().getFirst().type().element());
  }

  private static boolean hasSeconds(Kind kind) {
    return kind.isTime() || kind == Kind.INTERVAL;
  }

  private static boolean changesZone(Kind from, Kind to) {
    return (from == Kind.TIMESTAMP && to == Kind.TIMESTAMPTZ)
        || (from == Kind.TIMESTAMPTZ && to == Kind.TIMESTAMP);
  }

  private Expr exactly(Expr.Call call, BitSet below) {
    List<Expr> arguments =
        new ArrayList<>(Expr.map(call.arguments(), value -> exact(value, below)));
    String function = call.function();
    Type element = call.type().element();
    if (function.equals(ArrayCasts.CAST)
        && arguments.getFirst().type().element() == null
        && element != null
        && hasSeconds(element.kind())) {
      function = ArrayCasts.EXACT;
    } else if (OF_SECONDS.contains(function)) {
      arguments.replaceAll(
          value -> value.type().kind() == Kind.FLOAT8 ? ExactSeconds.of(exactFloat(value)) : value);
    } else if (function.equals("+") && call.arguments().stream().anyMatch(ExactKeys::isEpoch)) {
      arguments.replaceAll(this::exactSinceEpoch);
    }
    return new Expr.Call(ExactZones.twin(function, arguments), List.copyOf(arguments), call.type());
  }

  private static boolean isEpoch(Expr time) {
    return time.type().kind().isTime()
        && switch (time) {
          case Expr.Literal(Datum.Word(long value), _) -> value == 0;
          case Expr.Cast(Expr.Literal(Datum.Bytes text, _), _) ->
              EPOCH.matcher(text.toString()).lookingAt();
          default -> false;
        };
  }

  /** {@code 'epoch' + n * interval '1 second'} is another way to write {@code to_timestamp(n)}. */
  private Expr exactSinceEpoch(Expr span) {
    return Exprs.isCall(span, "*") && span.operands().contains(SECOND)
        ? span.mapOperands(
            factor -> becomesFloat(factor) ? ExactSeconds.of(exactFloat(factor)) : factor)
        : span;
  }

  private static boolean becomesFloat(Expr number) {
    return number instanceof Expr.Parameter
        || (number instanceof Expr.Cast cast && !cast.operand().type().kind().isFloat());
  }

  /** Text is checked as it is read, since the float no longer shows what it has dropped. */
  private Expr exactFloat(Expr seconds) {
    if (seconds instanceof Expr.Parameter parameter) {
      parameters.add(parameter.index());
    }
    return seconds instanceof Expr.Cast cast && cast.operand().type().kind().isText()
        ? Typing.exactly(cast)
        : seconds;
  }

  private static boolean roundsOnPurpose(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case "extract", "date_part" ->
          arguments.getFirst() instanceof Expr.Literal(Datum.Bytes field, _)
              && !FINE_FIELD.matcher(field.toString()).lookingAt();
      case "to_char" ->
          arguments.getFirst().type().kind().isTime()
              && arguments.getLast() instanceof Expr.Literal(Datum.Bytes picture, _)
              && !FINE_PICTURE.matcher(picture.toString()).find();
      default -> ROUNDING.contains(call.function());
    };
  }
}

package winnow.query.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.function.KeyFilter;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.rows.segment.Condition;

/**
 * A scan's filter, taken apart by who tests it. A row passes if it passes all three parts.
 *
 * @param firstSeq with {@code endSeq}, the range of {@code _seq}
 * @param conditions on stored columns, by their positions in the table
 * @param residual the rest, over the scan's columns
 */
public record Pushdown(long firstSeq, long endSeq, List<Condition> conditions, Expr residual) {
  /** The first sequence number where none is named. A job that follows a table may name 0. */
  public static final long UNBOUNDED = -1;

  /** Binding has put the constant of each on the right. */
  private static final Set<String> COMPARISONS = Set.of("=", "<", "<=", ">", ">=");

  public static Pushdown of(Plan.Scan scan) {
    TreeMap<Integer, Condition.Between> ranges = new TreeMap<>();
    List<Condition> lists = new ArrayList<>();
    List<Expr> residual = new ArrayList<>();
    long firstSeq = UNBOUNDED;
    long endSeq = Long.MAX_VALUE;
    for (Expr term : scan.filter().conjuncts()) {
      Condition condition = conditionOf(term, scan.columns());
      if (term instanceof Expr.Literal) {
        endSeq = 0;
      } else if (condition instanceof Condition.Between range && range.column() >= 0) {
        ranges.merge(range.column(), range, Pushdown::intersect);
      } else if (condition instanceof Condition.Between range && range.column() == Plan.Scan.SEQ) {
        firstSeq =
            range.low() == Long.MIN_VALUE ? firstSeq : Math.max(firstSeq, Math.max(0, range.low()));
        endSeq = range.high() < endSeq ? range.high() + 1 : endSeq;
      } else if (condition != null && condition.column() >= 0) {
        lists.add(condition);
      } else {
        residual.add(term);
        impliedRanges(term, scan.columns())
            .forEach((column, range) -> ranges.merge(column, range, Pushdown::intersect));
      }
    }
    List<Condition> conditions = new ArrayList<>(ranges.values());
    conditions.addAll(lists);
    return new Pushdown(firstSeq, endSeq, conditions, Expr.and(residual));
  }

  /** Whether the reader follows the table, asking for the rows from some number on. */
  public boolean follows() {
    return firstSeq != UNBOUNDED;
  }

  /** Whether a row that meets the conditions passes the whole filter. */
  public boolean hasOnlyConditions() {
    return !follows() && endSeq == Long.MAX_VALUE && residual.equals(Expr.Literal.TRUE);
  }

  /** Ranges of stored columns that a term keeps within, as one that pages by two columns does. */
  private static Map<Integer, Condition.Between> impliedRanges(Expr term, List<Integer> columns) {
    if (!(term instanceof Expr.Call(String function, List<Expr> terms, _, _)
        && (function.equals("and") || function.equals("or")))) {
      return conditionOf(term, columns) instanceof Condition.Between range && range.column() >= 0
          ? Map.of(range.column(), range)
          : Map.of();
    }
    Map<Integer, Condition.Between> ranges =
        new TreeMap<>(impliedRanges(terms.getFirst(), columns));
    for (Expr other : terms.subList(1, terms.size())) {
      Map<Integer, Condition.Between> more = impliedRanges(other, columns);
      if (function.equals("and")) {
        more.forEach((column, range) -> ranges.merge(column, range, Pushdown::intersect));
      } else {
        ranges.keySet().retainAll(more.keySet());
        ranges.replaceAll((column, range) -> hull(range, requireNonNull(more.get(column))));
      }
    }
    ranges
        .values()
        .removeIf(range -> range.low() == Long.MIN_VALUE && range.high() == Long.MAX_VALUE);
    return ranges;
  }

  private static Condition.Between hull(Condition.Between a, Condition.Between b) {
    return new Condition.Between(
        a.column(), Math.min(a.low(), b.low()), Math.max(a.high(), b.high()));
  }

  private static Condition.Between intersect(Condition.Between a, Condition.Between b) {
    return new Condition.Between(
        a.column(), Math.max(a.low(), b.low()), Math.min(a.high(), b.high()));
  }

  private static @Nullable Condition conditionOf(Expr term, List<Integer> columns) {
    return switch (term) {
      case Expr.Ref flag -> new Condition.Between(columns.get(flag.index()), 1, 1);
      case Expr.Call call when KeyFilter.isTest(call) ->
          bare(call.arguments().getFirst()) instanceof Expr.Ref ref
              ? KeyFilter.asCondition(call, columns.get(ref.index()))
              : null;
      case Expr.In in -> anyOf(in.operand(), in.list(), columns);
      case Expr.Call(String function, List<Expr> arguments, _, _) when function.equals("or") ->
          anyOfEqualities(arguments, columns);
      case Expr.Call(String function, List<Expr> arguments, _, _)
          when COMPARISONS.contains(function) ->
          comparison(function, arguments.getFirst(), arguments.getLast(), columns);
      default -> null;
    };
  }

  private static @Nullable Condition comparison(
      String operator, Expr operand, Expr constant, List<Integer> columns) {
    Condition equality = anyOf(operand, List.of(constant), columns);
    if (!(equality instanceof Condition.AnyLong(int column, long[] values)) || values.length != 1) {
      return operator.equals("=") ? equality : null;
    }
    long value = values[0];
    Condition none = new Condition.Between(column, 1, 0);
    return switch (operator) {
      case "<" ->
          value == Long.MIN_VALUE ? none : new Condition.Between(column, Long.MIN_VALUE, value - 1);
      case ">" ->
          value == Long.MAX_VALUE ? none : new Condition.Between(column, value + 1, Long.MAX_VALUE);
      case "<=" -> new Condition.Between(column, Long.MIN_VALUE, value);
      case ">=" -> new Condition.Between(column, value, Long.MAX_VALUE);
      default -> new Condition.Between(column, value, value);
    };
  }

  private static @Nullable Condition anyOfEqualities(List<Expr> terms, List<Integer> columns) {
    List<Expr> list = new ArrayList<>();
    for (Expr term : terms) {
      if (!(term instanceof Expr.Call call && call.function().equals("="))
          || !call.arguments().getFirst().equals(terms.getFirst().operands().getFirst())) {
        return null;
      }
      list.add(call.arguments().getLast());
    }
    return anyOf(terms.getFirst().operands().getFirst(), list, columns);
  }

  private static @Nullable Condition anyOf(Expr operand, List<Expr> list, List<Integer> columns) {
    if (!(bare(operand) instanceof Expr.Ref ref) || ref.type().kind().isFloat()) {
      return null;
    }
    LongStream.Builder longs = LongStream.builder();
    TreeSet<byte[]> strings = new TreeSet<>(Arrays::compareUnsigned);
    boolean isLong = ref.type().form() == Type.Form.LONG;
    for (Expr item : list) {
      if (!(item instanceof Expr.Literal literal)) {
        return null;
      }
      boolean alike = isHeldAlike(ref.type(), literal);
      if (alike && isLong && literal.value() instanceof Datum.Word(long value)) {
        longs.add(value);
      } else if (alike && !isLong && literal.value() instanceof Datum.Bytes(byte[] value)) {
        strings.add(value);
      } else if (!literal.isNull()) {
        return null;
      }
    }
    int column = columns.get(ref.index());
    return isLong
        ? new Condition.AnyLong(column, ascendingOnce(longs.build().toArray()))
        : new Condition.AnyBytes(column, List.copyOf(strings));
  }

  private static long[] ascendingOnce(long[] values) {
    Arrays.sort(values);
    int count = 0;
    for (long value : values) {
      if (count == 0 || value != values[count - 1]) {
        values[count++] = value;
      }
    }
    return Arrays.copyOf(values, count);
  }

  /** Without a cast that changes no value. */
  public static Expr bare(Expr operand) {
    return operand instanceof Expr.Cast cast && keepsValues(cast) ? cast.operand() : operand;
  }

  private static boolean keepsValues(Expr.Cast cast) {
    Kind from = cast.operand().type().kind();
    Kind to = cast.type().kind();
    return (from == Kind.VARCHAR && to == Kind.TEXT)
        || (from.isInteger() && to == Kind.INT8)
        || (from == Kind.INT2 && to == Kind.INT4);
  }

  /**
   * Whether the literal equals a value of the column exactly when their longs or bytes are equal.
   */
  private static boolean isHeldAlike(Type column, Expr.Literal literal) {
    Type type = literal.type();
    return switch (column.kind()) {
      case INT2, INT4, INT8 -> type.kind().isInteger();
      case TEXT, VARCHAR -> type.kind() == Kind.TEXT || type.kind() == Kind.VARCHAR;
      case NUMERIC -> type.kind() == Kind.NUMERIC && type.scale() == column.scale();
      case CHAR ->
          type.kind() == Kind.CHAR
              && literal.value() instanceof Datum.Bytes(byte[] value)
              && new String(value, UTF_8).codePoints().count() == column.precision();
      default -> type.kind() == column.kind();
    };
  }
}

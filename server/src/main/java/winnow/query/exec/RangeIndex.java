package winnow.query.exec;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.function.Compiler;
import winnow.query.exec.function.Evaluator;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Sorter;
import winnow.query.plan.Expr;
import winnow.query.plan.Plan;
import winnow.query.plan.SortKey;

/**
 * For a join on {@code right.low <= left.x AND right.high >= left.y}, or either half. Each key's
 * rows are sorted by {@code low}, beside the greatest {@code high} so far. Both then rise, so two
 * binary searches find the stretch that can match.
 */
final class RangeIndex implements JoinIndex {
  /**
   * One half of the condition, on values that are held as longs.
   *
   * @param leftOpen whether a NULL on the left passes, as in {@code x IS NULL OR x > y}
   */
  record Half(Sides sides, boolean leftOpen, boolean rightOpen) {
    /** Whether the right value must be the lower. */
    boolean isLow() {
      return sides.operator().startsWith(">");
    }
  }

  private final @Nullable Half low;
  private final @Nullable Half high;
  private final Compiler compiler;
  private final Map<Expr, Evaluator> evaluators = new HashMap<>();

  /** The right rows by key and then by value, and at each place its low and the highest high. */
  private final int[] rows;

  private final long[] lows;
  private final long[] highs;

  /** By a key's first row, where its stretch of {@link #rows} begins and ends. */
  private final int[] starts;

  private final int[] ends;

  private RangeIndex(@Nullable Half low, @Nullable Half high, Compiler compiler, int size) {
    this.low = low;
    this.high = high;
    this.compiler = compiler;
    rows = new int[size];
    lows = new long[size];
    highs = new long[size];
    starts = new int[size];
    ends = new int[size];
  }

  static List<Half> halves(Plan.Join join) {
    int width = join.left().types().size();
    List<Half> halves = new ArrayList<>();
    for (Expr term : join.residual().conjuncts()) {
      Expr open =
          term instanceof Expr.Call(String or, List<Expr> arms, _)
                  && or.equals("or")
                  && arms.size() == 2
                  && arms.getFirst() instanceof Expr.Call test
                  && test.function().equals("is null")
              ? test.arguments().getFirst()
              : null;
      Expr comparison = open == null ? term : term.operands().getLast();
      Sides sides = Sides.of(comparison, width);
      if (sides != null
          && !sides.operator().equals("=")
          && orderAsLongs(sides.left().type(), sides.right().type())
          && (open == null || comparison.operands().contains(open))) {
        boolean leftOpen = open != null && open.columns().length() <= width;
        halves.add(new Half(sides, leftOpen, open != null && !leftOpen));
      }
    }
    return halves;
  }

  private static boolean orderAsLongs(Type a, Type b) {
    if (a.kind() == Kind.NUMERIC) {
      return b.kind() == Kind.NUMERIC && a.scale() == b.scale() && a.scale() != Type.ANY;
    }
    return a.kind().isInteger() ? b.kind().isInteger() : a.kind().isTime() && a.kind() == b.kind();
  }

  /** Null if some values are too wide. */
  static @Nullable RangeIndex of(List<Half> halves, JoinTable table, Compiler compiler) {
    RangeIndex index =
        new RangeIndex(
            halves.stream().filter(Half::isLow).findFirst().orElse(null),
            halves.stream().filter(half -> !half.isLow()).findFirst().orElse(null),
            compiler,
            table.rows().rows());
    return index.fill(table) ? index : null;
  }

  private boolean fill(JoinTable table) {
    long[] lowOf = values(low, table.rows(), false, Long.MIN_VALUE);
    long[] highOf = values(high, table.rows(), false, Long.MAX_VALUE);
    if (lowOf == null || highOf == null) {
      return false;
    }
    long[] firstOf = table.firstOfEachRow();
    List<SortKey> order =
        Expr.refs(List.of(Type.INT8, Type.INT8)).stream().map(SortKey::ascending).toList();
    int[] sorted =
        Sorter.sort(
            order, Batch.of(LongColumn.of(firstOf), LongColumn.of(low == null ? highOf : lowOf)));
    for (int place = 0; place < sorted.length; place++) {
      int row = sorted[place];
      int first = (int) firstOf[row];
      boolean begins = ends[first] == 0;
      starts[first] = begins ? place : starts[first];
      ends[first] = place + 1;
      rows[place] = row;
      lows[place] = lowOf[row];
      highs[place] = begins ? highOf[row] : Math.max(highs[place - 1], highOf[row]);
    }
    return true;
  }

  @Override
  public @Nullable Cursors find(Batch left, int[] firsts) {
    long[] mostLow = values(low, left, true, Long.MAX_VALUE);
    long[] leastHigh = values(high, left, true, Long.MIN_VALUE);
    if (mostLow == null || leastHigh == null) {
      return null;
    }
    int[] from = new int[firsts.length];
    int[] to = new int[firsts.length];
    for (int row = 0; row < firsts.length; row++) {
      int first = firsts[row];
      if (first != JoinTable.NONE) {
        to[row] =
            search(lows, starts[first], ends[first], mostLow[row], !isStrict(low, mostLow[row]));
        from[row] =
            search(highs, starts[first], to[row], leastHigh[row], isStrict(high, leastHigh[row]));
      }
    }
    return row -> from[row] < to[row] ? rows[from[row]++] : JoinTable.NONE;
  }

  /** Whether a value equal to the bound fails. The ends of the range also stand for NULL. */
  private static boolean isStrict(@Nullable Half half, long bound) {
    return half != null
        && half.sides.operator().length() == 1
        && bound != Long.MIN_VALUE
        && bound != Long.MAX_VALUE;
  }

  /** The first place whose value is at least the bound, or with {@code past} above it. */
  private static int search(long[] values, int from, int to, long bound, boolean past) {
    int start = from;
    for (int end = to; start < end; ) {
      int middle = (start + end) >>> 1;
      if (values[middle] < bound || (past && values[middle] == bound)) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }

  /**
   * One side's values, or null if they are too wide.
   *
   * @param passing the value that passes beside any other; its opposite stands for a NULL that
   *     fails
   */
  private long @Nullable [] values(@Nullable Half half, Batch batch, boolean left, long passing) {
    long[] values = new long[batch.rows()];
    if (half == null) {
      Arrays.fill(values, passing);
      return values;
    }
    Expr expr = left ? half.sides.left() : half.sides.right();
    Column computed = evaluators.computeIfAbsent(expr, compiler::compile).evaluate(batch);
    if (!(Decimals.narrow(computed, expr.type().scale()) instanceof LongColumn longs)) {
      return null;
    }
    long ofNull = (left ? half.leftOpen : half.rightOpen) ? passing : ~passing;
    Arrays.setAll(values, row -> longs.isNull(row) ? ofNull : longs.values()[row]);
    return values;
  }
}

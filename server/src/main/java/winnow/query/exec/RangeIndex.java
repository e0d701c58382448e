package winnow.query.exec;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Sorter;
import winnow.query.plan.Expr;
import winnow.query.plan.SortKey;

/**
 * For a join on {@code right.low <= left.x AND right.high >= left.y}, or either half. Each key's
 * rows are sorted by {@code low}, beside the greatest {@code high} so far. Both then rise, so two
 * searches find the stretch that can match. Once built, any thread may search it.
 */
final class RangeIndex {
  private static final int NEAR_PLACES = 2;

  /** The right rows by key and then by value, and at each place its low and the highest high. */
  private final int[] rows;

  private final long[] lows;
  private final long[] highs;

  /** By a key's first row, the key's number. */
  private final int[] keyOf;

  /** Where each key's stretch of {@link #rows} begins, and last where they all end. */
  private final int[] starts;

  /** Whether each row's own high is the highest so far, so that a stretch has no other rows. */
  private final boolean highsRise;

  private RangeIndex(long[] lowOf, long[] highOf, long[] orderOf, long[] firstOf) {
    List<SortKey> order =
        Expr.refs(List.of(Type.INT8, Type.INT8)).stream().map(SortKey::ascending).toList();
    rows = Sorter.sort(order, Batch.of(LongColumn.of(firstOf), LongColumn.of(orderOf)));
    lows = new long[rows.length];
    highs = new long[rows.length];
    keyOf = new int[rows.length];
    int[] begun = new int[rows.length + 1];
    int keys = 0;
    boolean rising = true;
    for (int place = 0; place < rows.length; place++) {
      int row = rows[place];
      boolean begins = place == 0 || firstOf[rows[place - 1]] != firstOf[row];
      if (begins) {
        keyOf[(int) firstOf[row]] = keys;
        begun[keys++] = place;
      }
      lows[place] = lowOf[row];
      highs[place] = begins ? highOf[row] : Math.max(highs[place - 1], highOf[row]);
      rising &= highs[place] == highOf[row];
    }
    highsRise = rising;
    begun[keys] = rows.length;
    starts = Arrays.copyOf(begun, keys + 1);
  }

  /** Null if some values are too wide. */
  static @Nullable RangeIndex of(RangeBounds bounds, JoinTable table) {
    long[] lowOf = bounds.lows(table.rows(), false);
    long[] highOf = bounds.highs(table.rows(), false);
    return lowOf == null || highOf == null
        ? null
        : new RangeIndex(lowOf, highOf, bounds.hasLow() ? lowOf : highOf, table.firstOfEachRow());
  }

  /** The most candidates that a left row can have, if its two values are one. */
  int deepest() {
    int deepest = 0;
    for (int key = 0; key + 1 < starts.length; key++) {
      for (int place = starts[key], from = place; place < starts[key + 1]; place++) {
        while (from < place && highs[from] < lows[place]) {
          from++;
        }
        deepest = Math.max(deepest, place + 1 - from);
      }
    }
    return deepest;
  }

  /** For one thread. Left rows often come in order, so each search begins where its key's ended. */
  JoinIndex searcher(RangeBounds bounds) {
    int[] lastFrom = starts.clone();
    int[] lastTo = starts.clone();
    return (left, firsts) -> {
      long[] mostLow = bounds.lows(left, true);
      long[] leastHigh = bounds.highs(left, true);
      if (mostLow == null || leastHigh == null) {
        return null;
      }
      int[] from = new int[firsts.length];
      int[] to = new int[firsts.length];
      for (int row = 0; row < firsts.length; row++) {
        if (firsts[row] != JoinTable.NONE) {
          int key = keyOf[firsts[row]];
          int start = starts[key];
          lastTo[key] = above(lows, start, starts[key + 1], mostLow[row], lastTo[key]);
          lastFrom[key] =
              leastHigh[row] == Long.MIN_VALUE
                  ? start
                  : above(highs, start, lastTo[key], leastHigh[row] - 1, lastFrom[key]);
          from[row] = lastFrom[key];
          to[row] = lastTo[key];
        }
      }
      return new Stretches(rows, from, to, highsRise && bounds.decide(mostLow, leastHigh));
    };
  }

  /** Each left row's places {@code [from, to)}. */
  private record Stretches(int[] rows, int[] from, int[] to, boolean areExact)
      implements JoinIndex.Cursors {
    @Override
    public int next(int left) {
      return from[left] < to[left] ? rows[from[left]++] : JoinTable.NONE;
    }
  }

  /** The first place in {@code [from, to)} whose value is above the bound, or else {@code to}. */
  private static int above(long[] values, int from, int to, long bound, int likely) {
    int start = from;
    int end = to;
    int near = Math.min(likely, to);
    if (near > from && values[near - 1] > bound) {
      end = near - 1;
    } else {
      for (start = near; start < Math.min(to, near + NEAR_PLACES); start++) {
        if (values[start] > bound) {
          return start;
        }
      }
    }
    while (start < end) {
      int middle = (start + end) >>> 1;
      if (values[middle] <= bound) {
        start = middle + 1;
      } else {
        end = middle;
      }
    }
    return start;
  }
}

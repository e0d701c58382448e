package winnow.query.projection;

import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;

/**
 * An order of groups by one stored state. A group with a higher score comes earlier. Equal scores
 * say nothing.
 *
 * @param adds whether the state is a sum or count. If not, a group has the state of one of its
 *     stored rows.
 * @param rowCount with {@code valueCount}, the columns that tell whether a sum that is subtracted
 *     from is NULL; else -1
 */
record TopOrder(
    int column,
    Type type,
    boolean descending,
    boolean nullsFirst,
    boolean adds,
    int rowCount,
    int valueCount) {
  /** Below every score. */
  static final long NO_GROUP = Long.MIN_VALUE;

  /** The scores of whole groups; null if a value does not fit a long. */
  long @Nullable [] scores(Column states) {
    Column narrow = type.kind() == Kind.NUMERIC ? Decimals.narrow(states, type.scale()) : states;
    if (!(narrow instanceof LongColumn(long[] values, boolean[] nulls, int size))) {
      return null;
    }
    long[] scores = new long[size];
    long sign = descending ? 1 : -1;
    for (int row = 0; row < size; row++) {
      scores[row] = sign * Math.max(-Long.MAX_VALUE, values[row]);
    }
    for (int row = 0; nulls != null && row < size; row++) {
      scores[row] = !nulls[row] ? scores[row] : nullsFirst ? Long.MAX_VALUE : -Long.MAX_VALUE;
    }
    return scores;
  }

  /** For each of a run's rows, the most that it gives to its group's score; null if unknown. */
  long @Nullable [] shares(IntFunction<Column> columns) {
    long[] shares = scores(columns.apply(column));
    if (shares != null && nullsFirst && rowCount >= 0) {
      // A sum is NULL only in a group with more rows than values, and some run has to show that.
      long[] rows = Vectors.longs(columns.apply(rowCount));
      long[] values = Vectors.longs(columns.apply(valueCount));
      for (int row = 0; row < shares.length; row++) {
        shares[row] = rows[row] > values[row] ? Long.MAX_VALUE : shares[row];
      }
    }
    return shares;
  }
}

package winnow.rows.segment;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;

/**
 * Checks every group of a segment's {@link Totals} against its rows, without grouping them again.
 *
 * <p>A row's numbers are mixed into one, which is weighted by the hash of the row's group. That is
 * linear, so a table's groups give the same sum as its rows, modulo 2^64. All factors are odd: one
 * wrong number always changes the sum, and an amount in the wrong group almost surely does.
 */
final class TotalsCheck {
  private static final long PER_ROW = factor(0);

  /** The sum for one grouping, of which the losers' part is kept apart too. */
  private static final class Sum {
    private final long[] weights = new long[Segment.WINDOW_ROWS];
    private @Nullable BytesColumn dictionary;
    private long[] entryWeights = {};
    long ofAll;
    long ofLosers;

    /** The losers are places in the window. */
    void add(Column values, long[] mixed, int[] losers) {
      weigh(values);
      ofAll += sumOfProducts(weights, mixed, values.size());
      for (int row : losers) {
        ofLosers += weights[row] * mixed[row];
      }
    }

    private void weigh(Column values) {
      if (values instanceof LongColumn(long[] longs, boolean[] nulls, int size) && nulls == null) {
        weighLongs(longs, size, weights);
        return;
      }
      if (!(values instanceof DictColumn coded)) {
        for (int row = 0; row < values.size(); row++) {
          weights[row] = weight(values, row);
        }
        return;
      }
      if (coded.dictionary() != dictionary) {
        dictionary = coded.dictionary();
        entryWeights = new long[dictionary.size()];
        Arrays.setAll(entryWeights, entry -> weight(coded.dictionary(), entry));
      }
      weighCodes(coded.codes(), coded.size(), entryWeights, weights);
      for (int row = 0; coded.nulls() != null && row < coded.size(); row++) {
        weights[row] = coded.isNull(row) ? weight(coded, row) : weights[row];
      }
    }

    private static void weighLongs(long[] values, int count, long[] weights) {
      for (int row = 0; row < count; row++) {
        weights[row] = ValueFilter.hash(values[row]) | 1;
      }
    }

    private static void weighCodes(int[] codes, int count, long[] entryWeights, long[] weights) {
      for (int row = 0; row < count; row++) {
        weights[row] = entryWeights[codes[row]];
      }
    }

    private static long sumOfProducts(long[] a, long[] b, int count) {
      long sum = 0;
      for (int row = 0; row < count; row++) {
        sum += a[row] * b[row];
      }
      return sum;
    }
  }

  private TotalsCheck() {}

  /** All tables must have the same measures, as those of one segment do. */
  static boolean agree(List<Totals> tables, Rows source, RoaringBitmap losers) {
    Rows rows = OnePass.over(source);
    if (tables.isEmpty()) {
      return true;
    }
    List<Integer> measures = tables.getFirst().entry().measures();
    int[] summed = measures.stream().mapToInt(Integer::intValue).toArray();
    Map<Integer, Sum> sums = new HashMap<>();
    tables.forEach(table -> sums.computeIfAbsent(table.entry().by(), _ -> new Sum()));
    long[] mixed = new long[Segment.WINDOW_ROWS];
    long[] zeros = new long[Segment.WINDOW_ROWS];
    for (int start = 0; start < rows.rows(); start += Segment.WINDOW_ROWS) {
      int from = start;
      int to = Math.min(rows.rows(), from + Segment.WINDOW_ROWS);
      mixRows(rows.read(summed, from, to), mixed);
      int[] lost = losers.selectRange(from, to).stream().map(row -> row - from).toArray();
      sums.forEach(
          (by, sum) ->
              sum.add(
                  by == Totals.WHOLE
                      ? new LongColumn(zeros, null, to - from)
                      : rows.read(new int[] {by}, from, to).column(0),
                  mixed,
                  lost));
    }
    return tables.stream()
        .allMatch(
            table -> {
              Sum sum = sums.get(table.entry().by());
              return sum != null
                  && table.entry().measures().equals(measures)
                  && table.isInBuckets()
                  && sumOf(table)
                      == (table.entry().ofLosers() ? sum.ofLosers : sum.ofAll - sum.ofLosers);
            });
  }

  private static void mixRows(Batch measures, long[] mixed) {
    Arrays.fill(mixed, PER_ROW);
    for (int i = 0; i < measures.columns().size(); i++) {
      LongColumn column = (LongColumn) measures.column(i);
      long[] values = column.values();
      long ofSum = factor(1 + 2 * i);
      long ofNulls = factor(2 + 2 * i);
      addMultiples(values, ofSum, measures.rows(), mixed);
      for (int row = 0; column.nulls() != null && row < measures.rows(); row++) {
        mixed[row] += column.isNull(row) ? ofNulls - ofSum * values[row] : 0;
      }
    }
  }

  private static void addMultiples(long[] values, long factor, int count, long[] sums) {
    for (int row = 0; row < count; row++) {
      sums[row] += factor * values[row];
    }
  }

  private static long sumOf(Totals table) {
    long sum = 0;
    for (Batch groups : table.read(List.of(), table.entry().measures())) {
      Column values = groups.column(0);
      for (int group = 0; group < groups.rows(); group++) {
        long mixed = 0;
        for (int i = 1; i < groups.columns().size(); i++) {
          mixed += factor(i - 1) * ((LongColumn) groups.column(i)).values()[group];
        }
        sum += weight(values, group) * mixed;
      }
    }
    return sum;
  }

  /** That of NULL is not that of the number 0, although their hashes are equal. */
  private static long weight(Column values, int row) {
    if (values.isNull(row)) {
      return factor(-2);
    }
    return values instanceof DictColumn coded
        ? weight(coded.dictionary(), coded.codes()[row])
        : ValueFilter.hash(values, row) | 1;
  }

  private static long factor(int number) {
    return ValueFilter.hash(1L + number) | 1;
  }
}

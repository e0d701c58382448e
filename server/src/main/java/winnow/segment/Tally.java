package winnow.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.row.Batch;
import winnow.row.Column;
import winnow.row.ColumnBuilder;
import winnow.row.LongColumn;
import winnow.row.Type;

/** Adds up a segment's rows by the values of one column, winners and losers apart. */
final class Tally {
  private final Columns columns;
  private final int by;
  private final List<Integer> measures;

  /** The group of NULL, which follows those of the values. */
  private final int nullGroup;

  /** For a column of longs: each one's group plus one, by its hash, and each group's long. */
  private final int[] slots;

  private final long[] longs;
  private int values;

  // By group, and then again for the losers.
  private final long[] rows;
  private final long[][] sums;
  private final long[][] nulls;

  /** No sum of the measures may overflow. A column of bytes has to be wholly coded. */
  Tally(Columns columns, int by, List<Integer> measures, int maxValues) {
    this.columns = columns;
    this.by = by;
    this.measures = measures;
    this.nullGroup = maxValues;
    boolean hashes = by != Totals.WHOLE && !columns.get(by).index().isBytes();
    slots = new int[hashes ? 4 * Integer.highestOneBit(maxValues) : 0];
    longs = new long[hashes ? maxValues + 1 : 0];
    rows = new long[2 * (maxValues + 1)];
    sums = new long[measures.size()][rows.length];
    nulls = new long[measures.size()][0];
  }

  /** False if the column turns out to have too many values. */
  boolean count(int[] losers) {
    Supply supply = Supply.reusing();
    int[] groups = new int[Segment.WINDOW_ROWS];
    int loser = 0;
    for (int start = 0; start < columns.rows(); start += Segment.WINDOW_ROWS) {
      Selection window = columns.window(start);
      supply.takeBack();
      if (by == Totals.WHOLE) {
        Arrays.fill(groups, 0);
      } else if (!number(columns.get(by).readLongs(window, supply), groups)) {
        return false;
      }
      for (; loser < losers.length && losers[loser] < window.end(); loser++) {
        groups[losers[loser] - start] += nullGroup + 1;
      }
      for (int row = 0, count = window.count(); row < count; row++) {
        rows[groups[row]]++;
      }
      for (int i = 0; i < measures.size(); i++) {
        supply.takeBack();
        add(i, columns.get(measures.get(i)).readLongs(window, supply), groups);
      }
    }
    return true;
  }

  /** The first group's rows, and then each measure's sum and NULLs. */
  long[] first(boolean ofLosers) {
    int group = ofLosers ? nullGroup + 1 : 0;
    LongStream.Builder all = LongStream.builder().add(rows[group]);
    for (int i = 0; i < measures.size(); i++) {
      all.add(sums[i][group]).add(nulls[i].length == 0 ? 0 : nulls[i][group]);
    }
    return all.build().toArray();
  }

  /** The columns of a table of {@link Totals}. */
  Batch table(boolean ofLosers) {
    int first = ofLosers ? nullGroup + 1 : 0;
    int[] groups = IntStream.rangeClosed(0, nullGroup).filter(i -> rows[first + i] > 0).toArray();
    Column keys = valuesOf(groups);
    long[] buckets = new long[groups.length];
    Arrays.setAll(buckets, i -> Totals.bucketOf(ValueFilter.hash(keys, i)));
    List<Column> table = new ArrayList<>(List.of(LongColumn.of(buckets), keys));
    table.add(pick(rows, first, groups));
    for (int i = 0; i < measures.size(); i++) {
      table.add(pick(sums[i], first, groups));
      table.add(pick(nulls[i], first, groups));
    }
    return new Batch(groups.length, table).gather(inOrder(buckets), groups.length);
  }

  private boolean number(LongColumn column, int[] groups) {
    long[] keys = column.values();
    int count = column.size();
    if (slots.length == 0) {
      for (int row = 0; row < count; row++) {
        groups[row] = (int) keys[row];
      }
    } else {
      for (int row = 0; row < count; row++) {
        groups[row] = groupOf(keys[row]);
        if (groups[row] < 0) {
          return false;
        }
      }
    }
    for (int row = 0; column.nulls() != null && row < count; row++) {
      groups[row] = column.isNull(row) ? nullGroup : groups[row];
    }
    return true;
  }

  /** Negative if there is no room for it, or if values that were made to collide take too long. */
  private int groupOf(long value) {
    int slot = (int) ((value * 0x9E3779B97F4A7C15L) >>> 40);
    for (int end = slot + DictionaryBuilder.MAX_PROBES; slot < end; slot++) {
      int group = slots[slot & (slots.length - 1)] - 1;
      if (group < 0 && values < nullGroup) {
        longs[values] = value;
        slots[slot & (slots.length - 1)] = ++values;
        return values - 1;
      } else if (group < 0 || longs[group] == value) {
        return group;
      }
    }
    return -1;
  }

  private void add(int measure, LongColumn column, int[] groups) {
    long[] numbers = column.values();
    int count = column.size();
    if (column.nulls() != null) {
      nulls[measure] = nulls[measure].length == 0 ? new long[rows.length] : nulls[measure];
      for (int row = 0; row < count; row++) {
        nulls[measure][groups[row]] += column.isNull(row) ? 1 : 0;
        numbers[row] = column.isNull(row) ? 0 : numbers[row];
      }
    }
    long[] into = sums[measure];
    for (int row = 0; row < count; row++) {
      into[groups[row]] += numbers[row];
    }
  }

  private Column valuesOf(int[] groups) {
    int count = groups.length;
    if (by == Totals.WHOLE) {
      return LongColumn.of(new long[count]);
    }
    boolean hasNull = count > 0 && groups[count - 1] == nullGroup;
    Column source = slots.length == 0 ? columns.get(by).dictionary() : LongColumn.of(longs);
    ColumnBuilder built =
        new ColumnBuilder(slots.length == 0 ? Type.Form.BYTES : Type.Form.LONG, count);
    for (int i = 0; i < count - (hasNull ? 1 : 0); i++) {
      built.add(source, groups[i]);
    }
    if (hasNull) {
      built.addNull();
    }
    return built.build();
  }

  private static LongColumn pick(long[] byGroup, int first, int[] groups) {
    long[] picked = new long[groups.length];
    for (int i = 0; byGroup.length > 0 && i < picked.length; i++) {
      picked[i] = byGroup[first + groups[i]];
    }
    return LongColumn.of(picked);
  }

  /** A counting sort. */
  private static int[] inOrder(long[] buckets) {
    int[] starts = new int[(1 << Totals.BUCKET_BITS) + 1];
    for (long bucket : buckets) {
      starts[(int) bucket + 1]++;
    }
    for (int bucket = 1; bucket < starts.length; bucket++) {
      starts[bucket] += starts[bucket - 1];
    }
    int[] order = new int[buckets.length];
    for (int i = 0; i < order.length; i++) {
      order[starts[(int) buckets[i]]++] = i;
    }
    return order;
  }
}

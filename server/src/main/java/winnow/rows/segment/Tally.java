package winnow.rows.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;

/** Adds up a segment's rows by the values of one column, winners and losers apart. */
final class Tally {
  static final int AT_ONCE = 5;
  private static final long[] ONES =
      LongStream.generate(() -> 1).limit(Segment.WINDOW_ROWS).toArray();

  private final Columns columns;
  private final int by;
  private final List<Integer> measures;

  /** The group of NULL, which follows those of the values. */
  private final int nullGroup;

  /** For a column of longs: each one's group plus one, by its hash, and each group's long. */
  private final int[] slots;

  private final long[] longs;
  private int values;

  /** How many cells a group has: its rows, each measure's sum, and some unused. */
  private final int width;

  // By group, and then again for the losers.
  private final long[] cells;
  private final long[][] nulls;

  /** For a column of longs that lie close together, which need no hashing: that of group 0. */
  private final long least;

  private boolean overflowed;

  /**
   * No sum of the measures may overflow. A column of bytes has to be wholly coded.
   *
   * @param least of a column of longs whose values are all under {@code least + maxValues}
   */
  Tally(Columns columns, int by, List<Integer> measures, int maxValues, OptionalLong least) {
    this.columns = columns;
    this.by = by;
    this.measures = measures;
    this.nullGroup = maxValues;
    this.least = least.orElse(0);
    boolean hashes = by != Totals.WHOLE && !columns.get(by).index().isBytes() && least.isEmpty();
    slots = new int[hashes ? 4 * Integer.highestOneBit(maxValues) : 0];
    longs = new long[hashes ? maxValues + 1 : 0];
    width = widthFor(measures.size());
    cells = new long[2 * (maxValues + 1) * width];
    nulls = new long[measures.size()][0];
  }

  static int widthFor(int measures) {
    return Math.ceilDiv(1 + measures, AT_ONCE) * AT_ONCE;
  }

  /** Counts the rows for some tallies of the same measures, which are decoded once for all. */
  static void count(List<Tally> tallies, int[] losers) {
    Columns columns = tallies.getFirst().columns;
    List<Integer> measures = tallies.getFirst().measures;
    Supply supply = Supply.reusing();
    int[] groups = new int[Segment.WINDOW_ROWS];
    LongColumn[] values = new LongColumn[measures.size()];
    int loser = 0;
    for (int start = 0; start < columns.rows(); start += Segment.WINDOW_ROWS) {
      if (tallies.stream().allMatch(Tally::overflowed)) {
        return;
      }
      Selection window = columns.window(start);
      supply.takeBack();
      for (int i = 0; i < values.length; i++) {
        values[i] = zeroNulls(columns.get(measures.get(i)).readLongs(window, supply));
      }
      int firstLoser = loser;
      while (loser < losers.length && losers[loser] < window.end()) {
        loser++;
      }
      for (Tally tally : tallies) {
        tally.overflowed = tally.overflowed || !tally.number(window, supply, groups);
        if (!tally.overflowed) {
          for (int i = firstLoser; i < loser; i++) {
            groups[losers[i] - start] += tally.nullGroup + 1;
          }
          tally.add(values, groups, window.count());
        }
      }
    }
  }

  int by() {
    return by;
  }

  /** Whether the column turned out to have too many values. */
  boolean overflowed() {
    return overflowed;
  }

  /** How many values it found, NULL aside. */
  int values() {
    int losers = (nullGroup + 1) * width;
    return (int)
        IntStream.range(0, nullGroup)
            .filter(group -> cells[group * width] + cells[losers + group * width] > 0)
            .count();
  }

  /** The columns of a table of {@link Totals}. */
  Batch table(boolean ofLosers) {
    int first = ofLosers ? nullGroup + 1 : 0;
    int[] groups =
        IntStream.rangeClosed(0, nullGroup).filter(i -> cells[(first + i) * width] > 0).toArray();
    Column keys = valuesOf(groups);
    long[] buckets = new long[groups.length];
    Arrays.setAll(buckets, i -> Totals.bucketOf(ValueFilter.hash(keys, i)));
    List<Column> table = new ArrayList<>(List.of(LongColumn.of(buckets), keys));
    long[][] numbers = new long[1 + 2 * measures.size()][groups.length];
    for (int row = 0; row < groups.length; row++) {
      copyGroup(first + groups[row], numbers, row);
    }
    Stream.of(numbers).map(LongColumn::of).forEach(table::add);
    return new Batch(groups.length, table).gather(inOrder(buckets), groups.length);
  }

  private boolean number(Selection window, Supply supply, int[] groups) {
    if (by == Totals.WHOLE) {
      Arrays.fill(groups, 0);
      return true;
    }
    LongColumn column = columns.get(by).readLongs(window, supply);
    int count = column.size();
    if (slots.length == 0) {
      numberDirectly(column.values(), count, least, groups);
    } else if (!numberByHash(column.values(), count, groups)) {
      return false;
    }
    for (int row = 0; column.nulls() != null && row < count; row++) {
      groups[row] = column.isNull(row) ? nullGroup : groups[row];
    }
    return true;
  }

  private static void numberDirectly(long[] keys, int count, long least, int[] groups) {
    for (int row = 0; row < count; row++) {
      groups[row] = (int) (keys[row] - least);
    }
  }

  private boolean numberByHash(long[] keys, int count, int[] groups) {
    for (int row = 0; row < count; row++) {
      groups[row] = groupOf(keys[row]);
      if (groups[row] < 0) {
        return false;
      }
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

  private static LongColumn zeroNulls(LongColumn column) {
    for (int row = 0; column.nulls() != null && row < column.size(); row++) {
      column.values()[row] = column.isNull(row) ? 0 : column.values()[row];
    }
    return column;
  }

  private void add(LongColumn[] values, int[] groups, int count) {
    long[][] numbers = new long[AT_ONCE][];
    for (int first = 0; first < width; first += AT_ONCE) {
      for (int i = 0, measure = first - 1; i < AT_ONCE; i++, measure++) {
        numbers[i] = measure < 0 || measure >= values.length ? ONES : values[measure].values();
      }
      add(numbers, first, groups, count);
    }
    for (int measure = 0; measure < values.length; measure++) {
      if (values[measure].nulls() != null) {
        countNulls(measure, values[measure], groups);
      }
    }
  }

  private void countNulls(int measure, LongColumn column, int[] groups) {
    nulls[measure] = nulls[measure].length == 0 ? new long[cells.length / width] : nulls[measure];
    for (int row = 0; row < column.size(); row++) {
      nulls[measure][groups[row]] += column.isNull(row) ? 1 : 0;
    }
  }

  /** Several cells at once share a cache miss, and their additions overlap in a crowded group. */
  private void add(long[][] numbers, int first, int[] groups, int count) {
    long[] into = cells;
    long[] a = numbers[0];
    long[] b = numbers[1];
    long[] c = numbers[2];
    long[] d = numbers[3];
    long[] e = numbers[4];
    for (int row = 0; row < count; row++) {
      int at = groups[row] * width + first;
      into[at] += a[row];
      into[at + 1] += b[row];
      into[at + 2] += c[row];
      into[at + 3] += d[row];
      into[at + 4] += e[row];
    }
  }

  private Column valuesOf(int[] groups) {
    int count = groups.length;
    if (by == Totals.WHOLE) {
      return LongColumn.of(new long[count]);
    }
    boolean hasNull = count > 0 && groups[count - 1] == nullGroup;
    Column entries = columns.get(by).index().isBytes() ? columns.get(by).dictionary() : null;
    ColumnBuilder built =
        new ColumnBuilder(entries == null ? Type.Form.LONG : Type.Form.BYTES, count);
    for (int i = 0; i < count - (hasNull ? 1 : 0); i++) {
      if (entries == null) {
        built.addLong(slots.length == 0 ? least + groups[i] : longs[groups[i]]);
      } else {
        built.add(entries, groups[i]);
      }
    }
    if (hasNull) {
      built.addNull();
    }
    return built.build();
  }

  private void copyGroup(int group, long[][] numbers, int row) {
    numbers[0][row] = cells[group * width];
    for (int i = 0; i < measures.size(); i++) {
      numbers[1 + 2 * i][row] = cells[group * width + 1 + i];
      numbers[2 + 2 * i][row] = nulls[i].length == 0 ? 0 : nulls[i][group];
    }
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

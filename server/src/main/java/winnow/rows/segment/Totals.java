package winnow.rows.segment;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;

/**
 * How many of a segment's winners, or of its losers, have each value of one column, and what their
 * numbers add up to. It is a small table of ordinary columns, with a row for each value, in the
 * order of the values' hashes. Safe from any thread.
 *
 * <pre>
 * totals = count:int table*
 * table  = by:int ofLosers:byte groups:int measures:int column:int* ref(index)*
 * </pre>
 *
 * <p>A table's columns are the hash, the value, the rows, and for each measure its sum and its
 * NULLs. One with no groups has no columns.
 */
public final class Totals {
  /** In place of a column: all rows make one group, whose value is 0. */
  public static final int WHOLE = -1;

  static final int BUCKET_BITS = 12;
  private static final int BUCKET = 0;
  private static final int VALUE = 1;
  private static final int ROWS = 2;
  private static final int FIRST_SUM = 3;
  private static final int MAX_PROBES = 64;

  /** Where one table is. Its measures are the columns that it sums. */
  record Entry(int by, boolean ofLosers, int groups, List<Integer> measures, List<Chunk> indexes) {}

  private final Entry entry;
  private final Columns columns;

  /** Those of the segment. */
  private final Columns source;

  private Totals(ChunkReader in, Entry entry, Columns source) {
    this.source = source;
    this.entry = entry;
    this.columns = new Columns(in, entry.indexes, entry.groups);
  }

  static Chunk write(List<Entry> entries, ChunkWriter out) {
    int size = Integer.BYTES;
    for (Entry entry : entries) {
      size += 13 + Integer.BYTES * entry.measures.size() + Chunk.BYTES * entry.indexes.size();
    }
    ByteBuffer bytes = out.scratch(size).putInt(entries.size());
    for (Entry entry : entries) {
      bytes.putInt(entry.by).put((byte) (entry.ofLosers ? 1 : 0)).putInt(entry.groups);
      bytes.putInt(entry.measures.size());
      entry.measures.forEach(bytes::putInt);
      entry.indexes.forEach(index -> index.put(bytes));
    }
    return out.write(bytes);
  }

  static List<Totals> open(ChunkReader in, Chunk list, Columns source) {
    ByteBuffer bytes = in.borrowBuffer(list);
    List<Totals> tables = new ArrayList<>();
    for (int left = bytes.getInt(); left > 0; left--) {
      int by = bytes.getInt();
      boolean ofLosers = bytes.get() != 0;
      int groups = bytes.getInt();
      int count = bytes.getInt();
      List<Integer> measures = Stream.generate(bytes::getInt).limit(count).toList();
      List<Chunk> indexes =
          Stream.generate(() -> Chunk.get(bytes))
              .limit(groups == 0 ? 0 : FIRST_SUM + 2L * count)
              .toList();
      tables.add(new Totals(in, new Entry(by, ofLosers, groups, measures, indexes), source));
    }
    return tables;
  }

  static int bucketOf(long hash) {
    return (int) (hash >>> (Long.SIZE - BUCKET_BITS));
  }

  Entry entry() {
    return entry;
  }

  boolean summariesHold() {
    return SummaryCheck.holds(columns);
  }

  long heapBytes() {
    return columns.heapBytes();
  }

  /** Whether it has the sums of all these columns. */
  public boolean sums(List<Integer> measures) {
    return entry.measures.containsAll(measures);
  }

  /**
   * The groups whose values meet some conditions. Each has its value, its rows, and for each of the
   * measures the sum and the number of NULLs.
   */
  public List<Batch> read(List<Condition> conditions, List<Integer> measures) {
    int[] wanted = new int[2 + 2 * measures.size()];
    wanted[0] = VALUE;
    wanted[1] = ROWS;
    for (int i = 0; i < measures.size(); i++) {
      wanted[2 + 2 * i] = FIRST_SUM + 2 * entry.measures.indexOf(measures.get(i));
      wanted[3 + 2 * i] = wanted[2 + 2 * i] + 1;
    }
    List<Batch> groups = new ArrayList<>();
    for (Selection rows : candidates(conditions)) {
      for (int i = 0; i < conditions.size() && rows.count() > 0; i++) {
        rows = rows.passing(conditions.get(i), columns.get(VALUE).read(rows, Supply.FRESH));
      }
      if (rows.count() > 0) {
        groups.add(columns.read(wanted, rows, Supply.FRESH));
      }
    }
    return groups;
  }

  /**
   * As {@link #read(List, List)}, as if some rows had never been counted. No sum can overflow, so
   * taking them out again is exact.
   *
   * @param omitted ascending offsets of rows that this table counts
   */
  public List<Batch> read(List<Condition> conditions, List<Integer> measures, int[] omitted) {
    List<Batch> groups = read(conditions, measures);
    Selection rows = Selection.of(omitted, groups.isEmpty() ? 0 : omitted.length);
    for (int i = 0; i < conditions.size() && rows.count() > 0; i++) {
      rows = rows.passing(conditions.get(i), valuesOf(rows));
    }
    if (rows.count() == 0) {
      return groups;
    }
    Omission omission = new Omission(measures.size());
    omit(omission, measures, rows, _ -> true);
    long left = rowsOf(groups) - rows.count();
    List<Batch> rest = omission.takeFrom(groups);
    if (rowsOf(rest) != left) {
      throw lackRows();
    }
    return rest;
  }

  /** Adds rows that this table counts to an omission, or takes them back, by their offsets. */
  public void omit(
      Omission omission, List<Integer> measures, RoaringBitmap offsets, IntPredicate isAdded) {
    int[] some = new int[Math.min(offsets.getCardinality(), Segment.WINDOW_ROWS)];
    for (BatchIterator rest = offsets.getBatchIterator(); rest.hasNext(); ) {
      int count = rest.nextBatch(some);
      if (count > 0) {
        omit(omission, measures, Selection.of(some, count), isAdded);
      }
    }
  }

  private void omit(
      Omission omission, List<Integer> measures, Selection rows, IntPredicate isAdded) {
    Batch numbers = source.read(Ints.toArray(measures), rows, Supply.FRESH);
    omission.change(valuesOf(rows), numbers, row -> isAdded.test(rows.offsets()[row]));
  }

  /** The column whose values make the groups, or {@link #WHOLE}. */
  public int by() {
    return entry.by;
  }

  public int groups() {
    return entry.groups;
  }

  /** About the size of a group's value, by the first few. */
  public long valueBytes() {
    Selection some = Selection.range(0, Math.min(entry.groups, MAX_PROBES));
    Column values = columns.get(VALUE).read(some, Supply.FRESH);
    return (values instanceof DictColumn ? DictColumn.plain(values) : values).sizeBytes()
        / some.count();
  }

  /** How many rows some groups count. */
  public static long rowsOf(List<Batch> groups) {
    return groups.stream()
        .mapToLong(
            some -> Arrays.stream(((LongColumn) some.column(1)).values(), 0, some.rows()).sum())
        .sum();
  }

  static RuntimeException lackRows() {
    return SegmentFormat.damaged("its totals lack some of its rows");
  }

  private Column valuesOf(Selection rows) {
    return entry.by == WHOLE
        ? LongColumn.of(new long[rows.count()])
        : source.get(entry.by).read(rows, Supply.FRESH);
  }

  /** Whether each group is where a condition on its value will look for it. */
  boolean isInBuckets() {
    for (int window = 0; window < entry.groups; window += Segment.WINDOW_ROWS) {
      Batch groups = columns.read(new int[] {BUCKET, VALUE}, columns.window(window), Supply.FRESH);
      long[] buckets = ((LongColumn) groups.column(BUCKET)).values();
      Column values = groups.column(VALUE);
      Column plain = values instanceof DictColumn ? DictColumn.plain(values) : values;
      for (int group = 0; group < groups.rows(); group++) {
        if (buckets[group] != bucketOf(ValueFilter.hash(plain, group))) {
          return false;
        }
      }
    }
    return true;
  }

  void verify() {
    columns.verify();
  }

  /** The groups that may pass, in parts within one window. */
  private List<Selection> candidates(List<Condition> conditions) {
    List<Selection> parts = new ArrayList<>();
    for (int i = 0; entry.groups > 0 && i < conditions.size(); i++) {
      long[] hashes = ValueFilter.hashesOf(conditions.get(i));
      if (hashes.length > 0 && hashes.length <= MAX_PROBES) {
        Arrays.setAll(hashes, value -> bucketOf(hashes[value]));
        Arrays.sort(hashes);
        for (int value = 0; value < hashes.length; value++) {
          if (value == 0 || hashes[value] != hashes[value - 1]) {
            addBucket(hashes[value], parts);
          }
        }
        return parts;
      }
    }
    for (int window = 0; window < entry.groups; window += Segment.WINDOW_ROWS) {
      parts.add(columns.window(window));
    }
    return parts;
  }

  /** Buckets fill evenly, so a block's range tells about where in it one lies. */
  private void addBucket(long bucket, List<Selection> parts) {
    ColumnReader buckets = columns.get(BUCKET);
    boolean hasOutliers = buckets.index().outliers().length() > 0;
    for (ColumnIndex.Block block : buckets.index().blocks()) {
      if (hasOutliers || (block.min() <= bucket && bucket <= block.max())) {
        LongBlock values = buckets.load(block, 1);
        long guess = (bucket - block.min()) * block.rows() / (block.max() - block.min() + 1);
        int from = values.firstAtLeast(bucket, 0, block.rows(), (int) guess);
        int to = values.firstAtLeast(bucket + 1, from, block.rows(), from);
        parts.add(Selection.range(block.first() + from, block.first() + to));
      }
    }
  }
}

package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import winnow.base.row.Batch;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/**
 * Chooses which {@link Totals} a segment gets, within a budget of time and space, and writes them.
 * It reads the segment's own columns, which decode faster than a log.
 */
final class TotalsWriter {
  private static final int MAX_MEASURES = 12;

  /** Each table costs one for every row, and one more for each measure. */
  private static final int MAX_ADDITIONS_PER_ROW = 64;

  /**
   * The numbers in the tables that are counted at once, which bounds memory. All tables have at
   * most one for each row.
   */
  private static final int MAX_CELLS = 1 << 19;

  private static final int MIN_ROWS_PER_VALUE = 8;

  private final Columns columns;
  private final List<Integer> measures;
  private final ChunkWriter out;
  private final int width;
  private final List<Totals.Entry> entries = new ArrayList<>();
  private int cellsLeft;

  private TotalsWriter(Columns columns, List<Integer> measures, ChunkWriter out) {
    this.columns = columns;
    this.measures = measures;
    this.out = out;
    width = 1 + measures.size();
    cellsLeft = columns.rows();
  }

  /** Returns where the list of tables is. Columns past the given types get no totals. */
  static Chunk write(
      Columns columns, List<Type> types, List<Integer> key, int[] losers, ChunkWriter out) {
    List<Integer> typed =
        IntStream.range(0, Math.min(types.size(), columns.count())).boxed().toList();
    List<Integer> measures =
        typed.stream()
            .filter(i -> !key.contains(i) && isExact(types.get(i)) && cannotOverflow(columns, i))
            .limit(MAX_MEASURES)
            .toList();
    Deque<Integer> groupings = new ArrayDeque<>(List.of(Totals.WHOLE));
    typed.stream().filter(i -> isCoded(columns, i)).forEach(groupings::add);
    typed.stream()
        .filter(i -> isLabel(types.get(i)) && !key.equals(List.of(i)))
        .forEach(groupings::add);

    TotalsWriter writer = new TotalsWriter(columns, measures, out);
    while (!groupings.isEmpty() && !writer.isFull()) {
      List<Tally> tallies = writer.takeTallies(groupings);
      if (!tallies.isEmpty()) {
        Tally.count(tallies, losers);
        tallies.forEach(writer::keep);
      }
    }
    return Totals.write(writer.entries, out);
  }

  /** Takes as many of the next groupings as fit in memory together, and might all be kept. */
  private List<Tally> takeTallies(Deque<Integer> groupings) {
    List<Tally> tallies = new ArrayList<>();
    long cells = 0;
    while (!groupings.isEmpty() && (tallies.isEmpty() || affords(tallies.size()))) {
      int by = groupings.getFirst();
      boolean isLabel = by != Totals.WHOLE && !isCoded(columns, by);
      LongSummaryStatistics span = isLabel ? spanOf(by) : new LongSummaryStatistics();
      long distance = span.getMax() - span.getMin();
      boolean close = span.getCount() > 0 && distance >= 0 && distance < room();
      int values =
          by == Totals.WHOLE
              ? 1
              : close ? (int) distance + 1 : isLabel ? room() : entriesOf(columns, by);
      if (by == Totals.WHOLE || (room() > 0 && values <= room())) {
        cells += (long) values * Tally.widthFor(measures.size());
        if (cells > MAX_CELLS && !tallies.isEmpty()) {
          break;
        }
        OptionalLong least = close ? OptionalLong.of(span.getMin()) : OptionalLong.empty();
        tallies.add(new Tally(columns, by, measures, values, least));
      }
      groupings.removeFirst();
    }
    return tallies;
  }

  private void keep(Tally tally) {
    if (tally.by() == Totals.WHOLE
        || (!tally.overflowed() && !isFull() && tally.values() <= room())) {
      for (boolean ofLosers : new boolean[] {false, true}) {
        Batch table = tally.table(ofLosers);
        entries.add(
            new Totals.Entry(tally.by(), ofLosers, table.rows(), measures, write(table, out)));
        cellsLeft -= table.rows() * width;
      }
    }
  }

  /** The most values that the next table may have. */
  private int room() {
    int fitting = Math.min(cellsLeft / width, MAX_CELLS / Math.max(width, Tally.AT_ONCE));
    return Math.min(columns.rows() / MIN_ROWS_PER_VALUE, fitting);
  }

  private boolean isFull() {
    return !affords(0) || cellsLeft <= 0;
  }

  /** Whether there is time for another table, after these more. */
  private boolean affords(int pending) {
    return (entries.size() / 2 + pending + 1) * width <= MAX_ADDITIONS_PER_ROW;
  }

  private LongSummaryStatistics spanOf(int column) {
    LongSummaryStatistics span = new LongSummaryStatistics();
    ColumnReader reader = columns.get(column);
    for (ColumnIndex.Block block : reader.index().blocks()) {
      if (block.min() <= block.max()) {
        span.accept(block.min());
        span.accept(block.max());
      }
    }
    outliersOf(reader).forEach(span);
    return span;
  }

  private static LongStream outliersOf(ColumnReader reader) {
    ByteBuffer list = reader.chunks().borrowBuffer(reader.index().outliers());
    return IntStream.range(0, list.limit() / ColumnIndex.OUTLIER_BYTES)
        .mapToLong(i -> list.getLong(i * ColumnIndex.OUTLIER_BYTES + Integer.BYTES));
  }

  private static List<Chunk> write(Batch table, ChunkWriter out) {
    return table.rows() == 0
        ? List.of()
        : ColumnWriter.writeAll(
            new Held(table), table.rows(), _ -> ColumnWriter.Role.WHOLE_KEY, out);
  }

  private static boolean isExact(Type type) {
    return type.kind().isInteger()
        || (type.kind() == Kind.NUMERIC && type.form() == Type.Form.LONG);
  }

  private static boolean isLabel(Type type) {
    return type.kind().isInteger() || type.kind() == Kind.BOOL || type.kind() == Kind.DATE;
  }

  private static boolean isCoded(Columns columns, int column) {
    return entriesOf(columns, column) > 0
        && columns.get(column).index().codedRows() == columns.rows();
  }

  private static int entriesOf(Columns columns, int column) {
    return columns.get(column).index().entries();
  }

  /** Whether the magnitudes of all values add up to well under the largest long. */
  private static boolean cannotOverflow(Columns columns, int column) {
    ColumnReader reader = columns.get(column);
    double most = 0;
    for (ColumnIndex.Block block : reader.index().blocks()) {
      if (block.min() <= block.max()) {
        most += block.rows() * Math.max(-(double) block.min(), (double) block.max());
      }
    }
    most += outliersOf(reader).mapToDouble(value -> Math.abs((double) value)).sum();
    return most < 0x1p62;
  }
}

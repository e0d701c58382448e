package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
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

  /** The numbers in one table, which bounds memory. All tables have at most one for each row. */
  private static final int MAX_CELLS = 1 << 19;

  private static final int MIN_ROWS_PER_VALUE = 8;

  private TotalsWriter() {}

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
    List<Integer> groupings = new ArrayList<>(List.of(Totals.WHOLE));
    typed.stream().filter(i -> isCoded(columns, i)).forEach(groupings::add);
    typed.stream()
        .filter(i -> isLabel(types.get(i)) && !key.equals(List.of(i)))
        .forEach(groupings::add);

    List<Totals.Entry> entries = new ArrayList<>();
    int width = 1 + measures.size();
    int cells = columns.rows();
    for (int by : groupings) {
      int fitting = Math.min(cells / width, MAX_CELLS / Math.max(width, Tally.AT_ONCE));
      int room = Math.min(columns.rows() / MIN_ROWS_PER_VALUE, fitting);
      int values = by == Totals.WHOLE ? 1 : isCoded(columns, by) ? entriesOf(columns, by) : room;
      if (by != Totals.WHOLE && (room == 0 || values > room)) {
        continue;
      }
      Tally tally = new Tally(columns, by, measures, values);
      if (tally.count(losers)) {
        for (boolean ofLosers : new boolean[] {false, true}) {
          Batch table = tally.table(ofLosers);
          entries.add(new Totals.Entry(by, ofLosers, table.rows(), measures, write(table, out)));
          cells -= table.rows() * width;
        }
      }
      if ((entries.size() / 2 + 1) * width > MAX_ADDITIONS_PER_ROW || cells <= 0) {
        break;
      }
    }
    return Totals.write(entries, out);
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
    ByteBuffer outliers = reader.chunks().borrowBuffer(reader.index().outliers());
    for (int at = Integer.BYTES; at < outliers.limit(); at += ColumnIndex.OUTLIER_BYTES) {
      most += Math.abs((double) outliers.getLong(at));
    }
    return most < 0x1p62;
  }
}

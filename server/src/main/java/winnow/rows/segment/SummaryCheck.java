package winnow.rows.segment;

import java.nio.ByteBuffer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.LongColumn;
import winnow.rows.segment.ColumnIndex.Block;

/**
 * Checks one column's values against all that lets a scan skip or accept rows unread: the blocks'
 * ranges and marks for NULLs, the list of outliers, the filter and the directory.
 */
final class SummaryCheck {
  private final ColumnReader column;
  private final ColumnIndex index;
  private final @Nullable ValueFilter filter;
  private final Supply supply;
  private final ValueDirectory zones;

  /** Those that no row has matched yet. */
  private final ByteBuffer outliers;

  private SummaryCheck(ColumnReader column, int rows, Supply supply) {
    zones = new ValueDirectory(rows);
    this.column = column;
    this.supply = supply;
    index = column.index();
    filter = index.filter().isEmpty() ? null : ValueFilter.read(column.chunks(), index.filter());
    ByteBuffer listed = column.chunks().borrowBuffer(index.outliers());
    outliers = SegmentFormat.buffer(listed.remaining()).put(listed).flip();
  }

  static boolean holds(Columns columns) {
    return holds(columns, _ -> true);
  }

  /** For only the columns at some positions. */
  static boolean holds(Columns columns, IntPredicate checked) {
    Supply supply = Supply.reusing();
    for (int position = 0; position < columns.count(); position++) {
      if (checked.test(position)
          && !new SummaryCheck(columns.get(position), columns.rows(), supply).holds()) {
        return false;
      }
    }
    return true;
  }

  private boolean holds() {
    Chunk directory = index.directory();
    for (int position = 0; position < index.blocks().size(); position++) {
      Block block = index.blocks().get(position);
      Selection rows = Selection.range(block.first(), block.end());
      boolean coded = position < index.codedBlocks();
      if (!coded && index.isBytes() && filter == null) {
        // Only its mark for NULLs sums it up, and the block's lengths show those.
        if (!block.hasNulls() && column.load(block).hasNulls()) {
          return false;
        }
        continue;
      }
      supply.takeBack();
      Column values =
          coded || !index.isBytes()
              ? column.readLongs(rows, supply)
              : DictColumn.plain(column.read(rows, supply));
      if (!marksNulls(block, values)
          || (values instanceof LongColumn longs && !covers(block, longs))
          || (!coded && !filterAllows(values))) {
        return false;
      }
      if (coded && directory != null) {
        zones.add((LongColumn) values, block.first(), index.entries());
      }
    }
    return !outliers.hasRemaining() && (directory == null || leadsToAll(directory));
  }

  private boolean leadsToAll(Chunk directory) {
    BytesColumn entries = column.dictionary();
    return zones.agrees(new Slices(column.chunks().borrow(directory)), directory.length(), entries);
  }

  private static boolean marksNulls(Block block, Column values) {
    boolean[] nulls =
        values instanceof LongColumn longs ? longs.nulls() : ((BytesColumn) values).nulls();
    for (int row = 0; !block.hasNulls() && nulls != null && row < values.size(); row++) {
      if (nulls[row]) {
        return false;
      }
    }
    return true;
  }

  /** Each value outside the block's range must be the next outlier. Codes have none. */
  private boolean covers(Block block, LongColumn longs) {
    long[] values = longs.values();
    long min = block.min();
    long max = block.max();
    for (int row = 0, rows = longs.size(); row < rows; row++) {
      long value = values[row];
      if ((value < min || value > max)
          && !longs.isNull(row)
          && (index.isBytes() || !takeOutlier(block.first() + row, value))) {
        return false;
      }
    }
    return true;
  }

  private boolean takeOutlier(int offset, long value) {
    return outliers.remaining() >= ColumnIndex.OUTLIER_BYTES
        && outliers.getInt() == offset
        && outliers.getLong() == value;
  }

  private boolean filterAllows(Column values) {
    for (int row = 0; filter != null && row < values.size(); row++) {
      if (!values.isNull(row) && !filter.mayHold(ValueFilter.hash(values, row))) {
        return false;
      }
    }
    return true;
  }
}

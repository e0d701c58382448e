package winnow.query.projection;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Effort;
import winnow.base.row.LittleEndian;
import winnow.base.row.LongColumn;
import winnow.query.exec.vector.Vectors;

/** Copies of rows, for merges, which move each short key several times. */
final class RowCopies {
  /** A value up to this long is moved as two words, whatever lies behind it. */
  private static final int SHORT_BYTES = 2 * Long.BYTES;

  private RowCopies() {}

  /** Rows {@code [from, to)}. They share the bytes of their texts with the batch. */
  static Batch range(Batch batch, int from, int to) {
    if (from == 0 && to == batch.rows()) {
      return batch;
    }
    List<Column> columns = new ArrayList<>(batch.columns().size());
    for (Column column : batch.columns()) {
      columns.add(
          switch (column) {
            case LongColumn(long[] values, boolean[] nulls, _) ->
                new LongColumn(
                    Arrays.copyOfRange(values, from, to),
                    nulls == null ? null : Arrays.copyOfRange(nulls, from, to),
                    to - from);
            case BytesColumn(byte[] data, int[] offsets, boolean[] nulls, _) ->
                new BytesColumn(
                    data,
                    Arrays.copyOfRange(offsets, from, to + 1),
                    nulls == null ? null : Arrays.copyOfRange(nulls, from, to),
                    to - from);
            default -> Vectors.slice(column, from, to);
          });
    }
    return new Batch(to - from, columns);
  }

  /** As {@link Batch#gather}, for scattered rows. The result has no dictionaries. */
  static Batch gather(Batch batch, int[] rows, int count) {
    List<Column> columns = new ArrayList<>(batch.columns().size());
    for (Column column : batch.columns()) {
      columns.add(
          switch (column) {
            case BytesColumn texts -> texts(texts, rows, count, column, rows);
            case DictColumn coded ->
                texts(coded.dictionary(), coded.gather(rows, count).codes(), count, column, rows);
            default -> column.gather(rows, count);
          });
    }
    return new Batch(count, columns);
  }

  private static BytesColumn texts(
      BytesColumn values, int[] entries, int count, Column column, int[] rows) {
    int[] starts = starts(values.offsets(), entries, count);
    Effort.allocating(starts[count]);
    byte[] picked = new byte[Math.addExact(starts[count], SHORT_BYTES)];
    copy(values.data(), values.offsets(), entries, count, picked, starts);
    return new BytesColumn(
        picked, starts, Column.gatherNulls(Vectors.nulls(column), rows, count), count);
  }

  private static int[] starts(int[] offsets, int[] entries, int count) {
    int[] starts = new int[count + 1];
    for (int i = 0, end = 0; i < count; i++) {
      end = Math.addExact(end, offsets[entries[i] + 1] - offsets[entries[i]]);
      starts[i + 1] = end;
    }
    return starts;
  }

  private static void copy(
      byte[] data, int[] offsets, int[] entries, int count, byte[] into, int[] starts) {
    for (int i = 0; i < count; i++) {
      int from = offsets[entries[i]];
      int to = starts[i];
      int length = starts[i + 1] - to;
      if (length <= SHORT_BYTES && from <= data.length - SHORT_BYTES) {
        LittleEndian.putLong(into, to, LittleEndian.getLong(data, from));
        LittleEndian.putLong(into, to + Long.BYTES, LittleEndian.getLong(data, from + Long.BYTES));
      } else {
        System.arraycopy(data, from, into, to, length);
      }
    }
  }
}

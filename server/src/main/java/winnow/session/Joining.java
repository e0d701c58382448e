package winnow.session;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.row.Batch;
import winnow.row.BytesColumn;
import winnow.row.Column;
import winnow.row.DictColumn;
import winnow.row.LongColumn;
import winnow.row.Table;
import winnow.row.Type;

/** Makes one batch, in a table's stored forms, out of the chunks that were read for it. */
final class Joining {
  private Joining() {}

  /** Columns that were added to the table after a part was read are NULL in that part's rows. */
  static Batch join(Table table, List<Batch> parts) {
    if (parts.size() == 1 && parts.getFirst().columns().size() == table.fields().size()) {
      return parts.getFirst();
    }
    int rows = parts.stream().mapToInt(Batch::rows).sum();
    List<Column> columns = new ArrayList<>();
    for (Type type : table.types()) {
      int position = columns.size();
      List<Column> pieces = new ArrayList<>(parts.size());
      for (Batch part : parts) {
        pieces.add(
            position < part.columns().size()
                ? part.column(position)
                : Column.allNull(type, part.rows()));
      }
      columns.add(type.form() == Type.Form.LONG ? longs(pieces, rows) : bytes(pieces, rows));
    }
    return new Batch(rows, columns);
  }

  private static Column longs(List<Column> pieces, int rows) {
    long[] values = new long[rows];
    boolean[] nulls = null;
    int row = 0;
    for (Column column : pieces) {
      LongColumn piece = (LongColumn) column;
      System.arraycopy(piece.values(), 0, values, row, piece.size());
      nulls = addNulls(piece.nulls(), piece.size(), nulls, row, rows);
      row += piece.size();
    }
    return new LongColumn(values, nulls, rows);
  }

  private static Column bytes(List<Column> columns, int rows) {
    List<BytesColumn> pieces = columns.stream().map(DictColumn::plain).toList();
    byte[] data = new byte[pieces.stream().mapToInt(Joining::dataBytes).sum()];
    int[] offsets = new int[rows + 1];
    boolean[] nulls = null;
    int row = 0;
    for (BytesColumn piece : pieces) {
      int[] from = piece.offsets();
      int shift = offsets[row] - from[0];
      System.arraycopy(piece.data(), from[0], data, offsets[row], dataBytes(piece));
      for (int i = 1, size = piece.size(); i <= size; i++) {
        offsets[row + i] = from[i] + shift;
      }
      nulls = addNulls(piece.nulls(), piece.size(), nulls, row, rows);
      row += piece.size();
    }
    return new BytesColumn(data, offsets, nulls, rows);
  }

  private static int dataBytes(BytesColumn column) {
    return column.offsets()[column.size()] - column.offsets()[0];
  }

  private static boolean @Nullable [] addNulls(
      boolean @Nullable [] piece, int size, boolean @Nullable [] joined, int at, int rows) {
    if (piece == null) {
      return joined;
    }
    boolean[] nulls = joined == null ? new boolean[rows] : joined;
    System.arraycopy(piece, 0, nulls, at, size);
    return nulls;
  }
}

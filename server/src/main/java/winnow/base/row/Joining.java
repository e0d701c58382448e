package winnow.base.row;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes one batch out of several batches of a table's rows, which are in its stored forms. */
public final class Joining {
  private Joining() {}

  /** Columns that were added to the table after a part was read are NULL in that part's rows. */
  public static Batch join(Table table, List<Batch> parts) {
    return join(parts.stream().map(part -> widen(table, part)).toList());
  }

  /** The parts have the same columns. */
  public static Batch join(List<Batch> parts) {
    Batch first = parts.getFirst();
    if (parts.size() == 1) {
      return first;
    }
    int rows = 0;
    for (Batch part : parts) {
      rows += part.rows();
    }
    List<Column> columns = new ArrayList<>(first.columns().size());
    for (int position = 0; position < first.columns().size(); position++) {
      List<Column> pieces = new ArrayList<>(parts.size());
      for (Batch part : parts) {
        pieces.add(part.column(position));
      }
      columns.add(
          pieces.getFirst() instanceof LongColumn ? longs(pieces, rows) : bytes(pieces, rows));
    }
    return new Batch(rows, columns);
  }

  private static Batch widen(Table table, Batch part) {
    if (part.columns().size() == table.fields().size()) {
      return part;
    }
    List<Column> columns = new ArrayList<>();
    for (Column column : part.columns()) {
      columns.add(WideNumerics.inFormOf(table.fields().get(columns.size()).type(), column));
    }
    Map<Type.Form, Column> nulls = new EnumMap<>(Type.Form.class);
    for (Field added : table.fields().subList(columns.size(), table.fields().size())) {
      columns.add(
          nulls.computeIfAbsent(
              added.type().form(), _ -> Column.allNull(added.type(), part.rows())));
    }
    return new Batch(part.rows(), columns);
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
    List<BytesColumn> pieces = new ArrayList<>(columns.size());
    int length = 0;
    for (Column column : columns) {
      pieces.add(DictColumn.plain(column));
      length = Math.addExact(length, dataBytes(pieces.getLast()));
    }
    Effort.allocating(length);
    byte[] data = new byte[length];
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

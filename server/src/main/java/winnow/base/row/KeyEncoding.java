package winnow.base.row;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.List;

/**
 * Turns a row's key columns into bytes: equal keys give equal bytes, and different keys never do.
 *
 * <p>Values are already canonical in their columns (a numeric at the column's scale, an instant in
 * UTC, a char padded). A long takes 8 bytes, big-endian. Bytes are copied, behind a 4-byte length
 * unless they are the key's last column. The key index stores these bytes, so a change here is a
 * change of its format.
 */
public final class KeyEncoding {
  /** The longest encoded key that a table accepts. */
  public static final int MAX_KEY_BYTES = 8192;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private KeyEncoding() {}

  /** Encodes a batch that holds just the key's columns, in the key's order, without NULLs. */
  public static BytesColumn encode(Batch key) {
    List<Column> columns =
        key.columns().stream()
            .map(column -> column instanceof DictColumn ? DictColumn.plain(column) : column)
            .toList();
    if (columns.size() == 1 && columns.getFirst() instanceof BytesColumn only) {
      return only;
    }
    int rows = key.rows();
    int[] offsets = new int[rows + 1];
    for (int row = 0; row < rows; row++) {
      offsets[row + 1] = Math.addExact(offsets[row], length(columns, row));
    }
    byte[] data = new byte[offsets[rows]];
    int[] cursors = offsets.clone();
    for (int i = 0; i < columns.size(); i++) {
      if (columns.get(i) instanceof LongColumn longs) {
        for (int row = 0; row < rows; row++) {
          LONGS.set(data, cursors[row], longs.values()[row]);
          cursors[row] += Long.BYTES;
        }
      } else {
        putBytes((BytesColumn) columns.get(i), i < columns.size() - 1, rows, data, cursors);
      }
    }
    return new BytesColumn(data, offsets, null, rows);
  }

  /** The long in an encoded key that follows columns of these forms. */
  public static long longAfter(Type.Form[] columnsBefore, byte[] key) {
    int at = 0;
    for (Type.Form form : columnsBefore) {
      at += form == Type.Form.LONG ? Long.BYTES : Integer.BYTES + (int) INTS.get(key, at);
    }
    return (long) LONGS.get(key, at);
  }

  private static int length(List<Column> columns, int row) {
    int length = 0;
    for (int i = 0; i < columns.size(); i++) {
      length +=
          columns.get(i) instanceof BytesColumn bytes
              ? bytes.length(row) + (i < columns.size() - 1 ? Integer.BYTES : 0)
              : Long.BYTES;
    }
    return length;
  }

  private static void putBytes(
      BytesColumn column, boolean withLength, int rows, byte[] data, int[] cursors) {
    for (int row = 0; row < rows; row++) {
      int length = column.length(row);
      if (withLength) {
        INTS.set(data, cursors[row], length);
        cursors[row] += Integer.BYTES;
      }
      System.arraycopy(column.data(), column.offsets()[row], data, cursors[row], length);
      cursors[row] += length;
    }
  }
}

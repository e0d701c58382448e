package winnow.base.row;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A batch as bytes, for messages and spill files. It carries no checksum: whoever stores it adds
 * one.
 *
 * <pre>
 * i32 rows, i32 columns, i32 start of each column from the batch's start, the columns
 * </pre>
 *
 * Numbers are little-endian, and {@link ColumnEncoder} gives a column's layout. A {@link
 * DictColumn} may come back as a {@link BytesColumn}.
 */
public final class BatchCodec {
  private static final int HEADER_BYTES = 8;

  private BatchCodec() {}

  public static byte[] encode(Batch batch) {
    return encode(batch, 0, batch.rows());
  }

  /** Encodes only rows {@code [from, to)}. */
  public static byte[] encode(Batch batch, int from, int to) {
    return encode(batch, from, to, false);
  }

  /** See {@link ColumnEncoder#tight}. */
  public static byte[] encodeTightly(Batch batch) {
    return encode(batch, 0, batch.rows(), true);
  }

  private static byte[] encode(Batch batch, int from, int to, boolean tight) {
    List<ColumnEncoder> encoders = new ArrayList<>(batch.columns().size());
    int start = HEADER_BYTES + Integer.BYTES * batch.columns().size();
    int size = start;
    for (Column column : batch.columns()) {
      encoders.add(
          tight ? ColumnEncoder.tight(column, from, to) : ColumnEncoder.of(column, from, to));
      size = Math.addExact(size, encoders.getLast().sizeBytes());
    }
    Effort.copying(size);
    byte[] bytes = new byte[size];
    LittleEndian.putInt(bytes, 0, to - from);
    LittleEndian.putInt(bytes, Integer.BYTES, encoders.size());
    for (int i = 0; i < encoders.size(); i++) {
      LittleEndian.putInt(bytes, HEADER_BYTES + Integer.BYTES * i, start);
      start = encoders.get(i).write(bytes, start);
    }
    return bytes;
  }

  public static Batch decode(byte[] bytes) {
    return decode(bytes, 0);
  }

  /** Decodes the batch that starts at {@code at}. The result shares nothing with the bytes. */
  public static Batch decode(byte[] bytes, int at) {
    return decode(bytes, at, 0, rows(bytes, at));
  }

  /** Decodes only rows {@code [from, to)}. */
  public static Batch decode(byte[] bytes, int at, int from, int to) {
    int columns = LittleEndian.getInt(bytes, at + Integer.BYTES);
    return decode(bytes, at, IntStream.range(0, columns).toArray(), from, to);
  }

  /** Decodes only rows {@code [from, to)} of the chosen columns. */
  public static Batch decode(byte[] bytes, int at, int[] columns, int from, int to) {
    List<Column> decoded = new ArrayList<>(columns.length);
    for (int column : columns) {
      int start = at + LittleEndian.getInt(bytes, at + HEADER_BYTES + Integer.BYTES * column);
      decoded.add(ColumnDecoder.decode(bytes, start, rows(bytes, at), from, to));
    }
    return new Batch(to - from, decoded);
  }

  public static int rows(byte[] bytes, int at) {
    return LittleEndian.getInt(bytes, at);
  }
}

package winnow.rows.store;

import static winnow.base.row.LittleEndian.getInt;
import static winnow.base.row.LittleEndian.putInt;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Checksum;
import winnow.base.row.Column;
import winnow.base.row.ColumnEncoder;
import winnow.base.row.ColumnSink;
import winnow.base.row.DictColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.rows.segment.DenseColumn;
import winnow.rows.segment.DenseEncoder;

/**
 * The format of a log, which is nothing but blocks, end to end. The writer makes them, and every
 * holder stores the same bytes. A file may go on past its log, with a torn block or with the rest
 * of an earlier log.
 *
 * <pre>
 * u32 "WLG" and the version, 3
 * i32 size of the block, i32 offset of its first row
 * u16 rows, u16 size of their values in KiB before any packing, i32 columns
 * u32 CRC32C of the rest of the header and the directory, xor a hash of the extent's id
 * the directory: for each column, i32 its end within the block and u32 its CRC32C
 * the columns, as {@link DenseColumn} says
 * </pre>
 *
 * Numbers are little-endian. A checksum for each column lets a scan read only those it needs.
 * Version 2 had only the forms of {@link ColumnEncoder}, as a block of a few rows still has.
 * Version 1 had only its LONGS and BYTES, and zero for the size of the values.
 *
 * @param at where the header starts in {@code bytes}
 */
public record LogBlock(byte[] bytes, int at) {
  /** Blocks stay near this size, since reading one row costs reading its block. */
  public static final int TARGET_BYTES = 256 << 10;

  public static final int MAX_ROWS = 4096;

  /** Rows that take more than this, before packing, are shared between blocks. */
  public static final int MAX_BYTES = TARGET_BYTES * 3 / 2;

  static final int FIXED_BYTES = 24;
  private static final int NAME = 'W' | 'L' << 8 | 'G' << 16;
  private static final int VERSION = 3;
  private static final int SIZE = 4;
  private static final int FIRST_ROW = 8;
  private static final int ROWS = 12;
  private static final int COLUMNS = 16;
  private static final int CHECKSUM = 20;
  private static final int ENTRY_BYTES = 8;
  private static final int MAX_COLUMNS = 1 << 16;

  /** A table's rows as blocks, which have yet to be {@link #place}d. */
  public static List<byte[]> encode(Batch batch) {
    List<Column> columns = new ArrayList<>(batch.columns().size());
    for (Column column : batch.columns()) {
      columns.add(column instanceof DictColumn ? DictColumn.plain(column) : column);
    }
    List<byte[]> blocks = new ArrayList<>();
    for (int from = 0; from < batch.rows(); ) {
      int rows = Math.min(MAX_ROWS, batch.rows() - from);
      while (rows > 1 && plainBytes(columns, from, from + rows) > MAX_BYTES) {
        rows /= 2;
      }
      blocks.add(encode(columns, from, from + rows));
      from += rows;
    }
    return blocks;
  }

  /** Binds the block to its place, and to no other. */
  public void place(long extent, int firstRow) {
    putInt(bytes, at + FIRST_ROW, firstRow);
    putInt(bytes, at + CHECKSUM, headerChecksum(extent));
  }

  public int rows() {
    return getInt(bytes, at + ROWS) & 0xffff;
  }

  /** About how much memory its rows take when they are read. */
  public int plainBytes() {
    return Math.max(size(), (getInt(bytes, at + ROWS) >>> Short.SIZE) << 10);
  }

  /** All the rows of a block that has passed its checksums, or has never left this process. */
  public Batch decode() {
    List<Column> columns = new ArrayList<>(columns());
    byte[] source =
        rows() < DenseEncoder.LEAST_ROWS
            ? bytes
            : Arrays.copyOf(bytes, at + size() + DenseColumn.SLACK_BYTES);
    DenseColumn decoder = new DenseColumn();
    for (int column = 0; column < columns(); column++) {
      ColumnSink sink = new ColumnSink(rows());
      decoder.add(sink, source, at + columnStart(column), rows(), 0, rows());
      columns.add(sink.build());
    }
    return new Batch(rows(), columns);
  }

  /** Some columns of a block that has its place. Each is copied, and then checked. */
  public Batch read(long extent, int[] wanted) {
    if (!hasSoundHeader(extent, bytes.length)) {
      throw damaged(extent);
    }
    List<Column> columns = new ArrayList<>(wanted.length);
    DenseColumn decoder = new DenseColumn();
    for (int column : wanted) {
      int end = at + columnEnd(column) + DenseColumn.SLACK_BYTES;
      byte[] source = Arrays.copyOfRange(bytes, at + columnStart(column), end);
      if (!isSoundColumn(column, source, 0)) {
        throw damaged(extent);
      }
      ColumnSink sink = new ColumnSink(rows());
      decoder.add(sink, source, 0, rows(), 0, rows());
      columns.add(sink.build());
    }
    return new Batch(rows(), columns);
  }

  int size() {
    return getInt(bytes, at + SIZE);
  }

  int firstRow() {
    return getInt(bytes, at + FIRST_ROW);
  }

  int endRow() {
    return firstRow() + rows();
  }

  public int columns() {
    return getInt(bytes, at + COLUMNS);
  }

  /** The length that the fixed part claims for the header with its directory, or -1. */
  int claimedHeaderBytes() {
    int magic = getInt(bytes, at);
    int version = magic >>> 24;
    boolean known = magic == (NAME | version << 24) && version >= 1 && version <= VERSION;
    boolean plausible = known && columns() > 0 && columns() <= MAX_COLUMNS;
    return plausible ? headerBytes(columns()) : -1;
  }

  static int headerBytes(int columns) {
    return FIXED_BYTES + ENTRY_BYTES * columns;
  }

  /** Whether the bytes before {@code limit} hold a sound header. Nothing else is true till then. */
  boolean hasSoundHeader(long extent, int limit) {
    return limit - at >= FIXED_BYTES
        && claimedHeaderBytes() > 0
        && claimedHeaderBytes() <= limit - at
        && getInt(bytes, at + CHECKSUM) == headerChecksum(extent);
  }

  int columnStart(int column) {
    return column == 0 ? headerBytes(columns()) : columnEnd(column - 1);
  }

  int columnEnd(int column) {
    return getInt(bytes, at + FIXED_BYTES + ENTRY_BYTES * column);
  }

  /** Whether a column's bytes, found at {@code source[start]}, are as they were written. */
  boolean isSoundColumn(int column, byte[] source, int start) {
    return Checksum.of(source, start, columnEnd(column) - columnStart(column))
        == getInt(bytes, at + FIXED_BYTES + ENTRY_BYTES * column + Integer.BYTES);
  }

  /** Checks a block that has an array to itself. */
  static LogBlock checked(long extent, byte[] bytes) {
    LogBlock block = new LogBlock(bytes, 0);
    boolean sound = block.hasSoundHeader(extent, bytes.length) && block.size() == bytes.length;
    for (int column = 0; sound && column < block.columns(); column++) {
      sound = block.isSoundColumn(column, bytes, block.columnStart(column));
    }
    if (!sound) {
      throw damaged(extent);
    }
    return block;
  }

  static WinnowException damaged(long extent) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED, "the log of extent " + extent + " is damaged or incomplete");
  }

  private static long plainBytes(List<Column> columns, int from, int to) {
    long size = 0;
    for (Column column : columns) {
      size +=
          column instanceof BytesColumn values
              ? values.offsets()[to] - values.offsets()[from] + (to - from)
              : (long) Long.BYTES * (to - from);
    }
    return size;
  }

  private static byte[] encode(List<Column> columns, int from, int to) {
    int[] ends = new int[columns.size()];
    long plainBytes = plainBytes(columns, from, to);
    byte[] bytes =
        to - from < DenseEncoder.LEAST_ROWS
            ? encodeFew(columns, from, to, ends)
            : encodeDense(columns, from, to, ends, (int) plainBytes);
    putInt(bytes, 0, NAME | VERSION << 24);
    putInt(bytes, SIZE, bytes.length);
    putInt(bytes, ROWS, (to - from) | Math.clamp(plainBytes >> 10, 0, 0xffff) << Short.SIZE);
    putInt(bytes, COLUMNS, ends.length);
    for (int column = 0, start = headerBytes(ends.length); column < ends.length; column++) {
      int entry = FIXED_BYTES + ENTRY_BYTES * column;
      putInt(bytes, entry, ends[column]);
      putInt(bytes, entry + Integer.BYTES, Checksum.of(bytes, start, ends[column] - start));
      start = ends[column];
    }
    return bytes;
  }

  private static byte[] encodeDense(
      List<Column> columns, int from, int to, int[] ends, int plainBytes) {
    DenseEncoder encoder = new DenseEncoder(from, to, headerBytes(ends.length), plainBytes * 5 / 8);
    Arrays.setAll(ends, column -> encoder.add(columns.get(column)));
    return encoder.bytes();
  }

  /** It takes no second copy, since one row may be huge. */
  private static byte[] encodeFew(List<Column> columns, int from, int to, int[] ends) {
    ColumnEncoder[] encoders = new ColumnEncoder[ends.length];
    int size = headerBytes(ends.length);
    for (int column = 0; column < ends.length; column++) {
      encoders[column] = ColumnEncoder.tight(columns.get(column), from, to);
      size += encoders[column].sizeBytes();
    }
    byte[] bytes = new byte[size];
    for (int column = 0, start = headerBytes(ends.length); column < ends.length; column++) {
      ends[column] = encoders[column].write(bytes, start);
      start = ends[column];
    }
    return bytes;
  }

  private int headerChecksum(long extent) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, at, CHECKSUM);
    crc.update(bytes, at + FIXED_BYTES, ENTRY_BYTES * columns());
    return (int) crc.getValue() ^ Long.hashCode(extent);
  }
}

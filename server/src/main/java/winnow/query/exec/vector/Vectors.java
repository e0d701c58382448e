package winnow.query.exec.vector;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Effort;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.query.plan.Datum;

/** Small operations on columns and batches, whatever their form. */
public final class Vectors {
  /** How many rows operators put in a batch: few enough for its arrays to stay in cache. */
  public static final int BATCH_ROWS = 4096;

  /** Stands in a batch for a column that nobody will read. */
  public static final Column UNREAD = LongColumn.of();

  public static final int BATCH_BYTES = 2 << 20;

  /** A small heap allows less, since an expression may hold several such columns. */
  public static final long MAX_COLUMN_BYTES = maxColumnBytes(Runtime.getRuntime().maxMemory());

  private static final int SHARED_ROWS = 1 << 16;
  private static final int[] ASCENDING = IntStream.range(0, SHARED_ROWS).toArray();
  private static final int[] ZEROS = new int[SHARED_ROWS];

  private Vectors() {}

  public static long maxColumnBytes(long heapBytes) {
    return Math.clamp(heapBytes / 24, 8 << 20, 64 << 20);
  }

  /** 0, 1, 2 and so on, at least {@code count} of them. The array may be shared. */
  public static int[] ascending(int count) {
    if (count <= SHARED_ROWS) {
      return ASCENDING;
    }
    int[] rows = new int[count];
    for (int row = 0; row < count; row++) {
      rows[row] = row;
    }
    return rows;
  }

  /** Whether these are surely the rows from 0 on. */
  public static boolean isAscending(int[] rows) {
    return rows == ASCENDING;
  }

  /** At least {@code count} zeros. The array may be shared. */
  public static int[] zeros(int count) {
    return count <= SHARED_ROWS ? ZEROS : new int[count];
  }

  public static Column constant(Datum value, Type type, int rows) {
    return switch (value) {
      case Datum.Null _ -> Column.allNull(type, rows);
      case Datum.Word word -> {
        long[] values = new long[rows];
        Arrays.fill(values, word.value());
        yield new LongColumn(values, null, rows);
      }
      case Datum.Bytes bytes -> {
        BytesColumn one =
            new BytesColumn(bytes.value(), new int[] {0, bytes.value().length}, null, 1);
        yield rows == 1 ? one : new DictColumn(zeros(rows), one, null, rows);
      }
      case Datum.Decimal decimal -> repeat(decimal.value(), rows);
      case Datum.Span span -> repeat(span.value(), rows);
    };
  }

  private static Column repeat(Object value, int rows) {
    Object[] values = new Object[rows];
    Arrays.fill(values, value);
    return new ObjectColumn(values, rows);
  }

  /** The first rows of a column, sharing its arrays. */
  public static Column head(Column column, int rows) {
    return switch (column) {
      case LongColumn c -> new LongColumn(c.values(), c.nulls(), rows);
      case BytesColumn c -> new BytesColumn(c.data(), c.offsets(), c.nulls(), rows);
      case DictColumn c -> new DictColumn(c.codes(), c.dictionary(), c.nulls(), rows);
      case ObjectColumn c -> new ObjectColumn(c.values(), rows);
    };
  }

  /** Which rows are NULL; null if none is. */
  public static boolean @Nullable [] nulls(Column column) {
    return switch (column) {
      case LongColumn c -> c.nulls();
      case BytesColumn c -> c.nulls();
      case DictColumn c -> c.nulls();
      case ObjectColumn c -> {
        boolean[] nulls = null;
        for (int row = 0; row < c.size(); row++) {
          if (c.isNull(row)) {
            nulls = mark(nulls, row, c.size());
          }
        }
        yield nulls;
      }
    };
  }

  /** Sets a row's flag, in a new array if there is none yet. */
  public static boolean[] mark(boolean @Nullable [] flags, int row, int rows) {
    boolean[] marked = flags == null ? new boolean[rows] : flags;
    marked[row] = true;
    return marked;
  }

  /** The rows that are NULL in any column. The array may be one of theirs. */
  public static boolean @Nullable [] anyNull(int rows, Column... columns) {
    boolean[] any = null;
    for (Column column : columns) {
      any = either(any, nulls(column), rows);
    }
    return any;
  }

  private static boolean @Nullable [] either(
      boolean @Nullable [] a, boolean @Nullable [] b, int rows) {
    if (a == null || b == null) {
      return a == null ? b : a;
    }
    boolean[] either = new boolean[rows];
    for (int row = 0; row < rows; row++) {
      either[row] = a[row] || b[row];
    }
    return either;
  }

  /** The column with more of its rows NULL. */
  public static Column withNulls(Column column, boolean @Nullable [] more) {
    if (more == null) {
      return column;
    }
    int rows = column.size();
    return switch (column) {
      case LongColumn c -> new LongColumn(c.values(), either(c.nulls(), more, rows), rows);
      case BytesColumn c ->
          new BytesColumn(c.data(), c.offsets(), either(c.nulls(), more, rows), rows);
      case DictColumn c ->
          new DictColumn(c.codes(), c.dictionary(), either(c.nulls(), more, rows), rows);
      case ObjectColumn c -> {
        @Nullable Object[] values = new Object[rows];
        for (int row = 0; row < rows; row++) {
          values[row] = more[row] ? null : c.values()[row];
        }
        yield new ObjectColumn(values, rows);
      }
    };
  }

  /** As {@link Column#gather}, without copying bytes. It may keep {@code rows}. */
  public static Column view(Column column, int[] rows, int count) {
    boolean[] nulls =
        column instanceof ObjectColumn
            ? null
            : someNull(Column.gatherNulls(nulls(column), rows, count));
    return switch (column) {
      case BytesColumn bytes -> new DictColumn(rows, bytes, nulls, count);
      case LongColumn longs ->
          new LongColumn(
              new LongColumn(longs.values(), null, longs.size()).gather(rows, count).values(),
              nulls,
              count);
      default -> column.gather(rows, count);
    };
  }

  private static boolean @Nullable [] someNull(boolean @Nullable [] nulls) {
    for (int row = 0; nulls != null && row < nulls.length; row++) {
      if (nulls[row]) {
        return nulls;
      }
    }
    return null;
  }

  /** As {@link #view}, where a negative row gives NULL. */
  public static Column viewOrNull(Column column, Type type, int[] rows, int count) {
    if (column.size() == 0) {
      return Column.allNull(type, count);
    }
    boolean[] missing = null;
    int[] present = new int[count];
    for (int i = 0; i < count; i++) {
      if (rows[i] < 0) {
        missing = mark(missing, i, count);
      } else {
        present[i] = rows[i];
      }
    }
    return withNulls(view(column, present, count), missing);
  }

  /** Gathers only the wanted columns; the others become {@link #UNREAD}. */
  public static Batch gather(Batch batch, BitSet wanted, int[] rows, int count) {
    Column[] columns = new Column[wanted.length()];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = wanted.get(i) ? batch.column(i).gather(rows, count) : UNREAD;
    }
    return new Batch(count, Arrays.asList(columns));
  }

  /** The values of a column that is known to hold longs. */
  public static long[] longs(Column column) {
    return ((LongColumn) column).values();
  }

  /**
   * The bytes of a column: its own, or its dictionary's. {@link #entries} says where each row's
   * are.
   */
  public static BytesColumn bytes(Column column) {
    return column instanceof DictColumn coded ? coded.dictionary() : (BytesColumn) column;
  }

  public static int[] entries(Column column) {
    return column instanceof DictColumn coded ? coded.codes() : ascending(column.size());
  }

  /** Where a value ends if its trailing spaces are left out. */
  public static int trimmedEnd(BytesColumn column, int row) {
    int end = column.offsets()[row + 1];
    while (end > column.offsets()[row] && column.data()[end - 1] == ' ') {
      end--;
    }
    return end;
  }

  public static Batch allNull(List<Type> types, int rows) {
    return new Batch(rows, types.stream().map(type -> Column.allNull(type, rows)).toList());
  }

  public static Batch withoutDictionaries(Batch batch) {
    return new Batch(
        batch.rows(),
        batch.columns().stream()
            .map(each -> each instanceof DictColumn ? DictColumn.plain(each) : each)
            .toList());
  }

  /** The columns of two batches of the same rows. */
  public static Batch beside(Batch left, Batch right) {
    List<Column> columns = new ArrayList<>(left.columns());
    columns.addAll(right.columns());
    return new Batch(left.rows(), columns);
  }

  /** Columns {@code [from, to)} of a batch. */
  public static Batch columns(Batch batch, int from, int to) {
    return new Batch(batch.rows(), batch.columns().subList(from, to));
  }

  /** About how many bytes a row takes with its dictionary values written out. */
  public static long rowBytes(Batch batch) {
    long bytes = 0;
    for (Column column : batch.columns()) {
      Column values = column instanceof DictColumn coded ? coded.dictionary() : column;
      bytes += values.sizeBytes() / Math.max(1, values.size());
    }
    return bytes;
  }

  /** The bytes of a batch with its dictionary values written out. */
  public static long plainBytes(Batch batch) {
    long bytes = 0;
    for (Column column : batch.columns()) {
      bytes +=
          column.sizeBytes()
              + (column instanceof DictColumn coded ? Dictionaries.textBytes(coded) : 0);
    }
    return bytes;
  }

  /** About how much heap a batch takes, with the part of its dictionaries that it may use. */
  public static long heapBytes(Batch batch) {
    long bytes = 0;
    for (Column column : batch.columns()) {
      bytes += heapBytes(column);
    }
    return bytes;
  }

  public static long heapBytes(Column column) {
    return column instanceof DictColumn(_, BytesColumn entries, _, int rows)
        ? column.sizeBytes()
            + entries.sizeBytes() * rows / Math.max(1, Math.max(rows, entries.size()))
        : column.sizeBytes();
  }

  /** The most bytes that one row can take, with its dictionary values written out. */
  public static long widestRow(Batch batch) {
    long bytes = 0;
    for (Column column : batch.columns()) {
      bytes += Math.max(Long.BYTES, widestText(column));
    }
    return bytes;
  }

  private static int widestText(Column column) {
    if (!(column instanceof BytesColumn || column instanceof DictColumn)) {
      return 0;
    }
    BytesColumn values = bytes(column);
    boolean byRow = column instanceof DictColumn && column.size() < values.size();
    int[] codes = byRow ? entries(column) : null;
    int widest = 0;
    for (int i = 0; i < Math.min(column.size(), values.size()); i++) {
      widest = Math.max(widest, values.length(codes == null ? i : codes[i]));
    }
    return widest;
  }

  /** Whether a whole batch of such rows would be too large. */
  public static boolean isWide(long rowBytes) {
    return rowsPerBatch(rowBytes) < BATCH_ROWS;
  }

  /**
   * Refuses a coded column whose values would not fit in memory once written out for each row, as
   * when a huge constant stands beside thousands of rows.
   */
  public static Column bounded(Column column) {
    if (column instanceof DictColumn coded
        && coded.dictionary().sizeBytes() * coded.size() > MAX_COLUMN_BYTES) {
      checkColumnBytes(Dictionaries.textBytes(coded));
    }
    return column;
  }

  /** Comes before a computed column grows to this size. */
  public static int checkColumnBytes(long bytes) {
    if (bytes > MAX_COLUMN_BYTES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "expressions make more than %d MB of text for one batch of rows"
              .formatted(MAX_COLUMN_BYTES >> 20));
    }
    Effort.allocating(bytes);
    return (int) bytes;
  }

  /**
   * Adds a column's text to that of others which were computed from the same batch, and refuses a
   * total that exceeds the batch by more than one column may take.
   */
  public static long addText(long bytes, Column computed, Batch input) {
    long total = bytes + (computed instanceof BytesColumn text ? text.sizeBytes() : 0);
    if (total > MAX_COLUMN_BYTES) {
      checkColumnBytes(total - input.sizeBytes());
    }
    return total;
  }

  /** How many rows of a size go in a batch, for operators that can repeat a row. */
  public static int rowsPerBatch(long rowBytes) {
    return Math.clamp(BATCH_BYTES / (1 + rowBytes), 1, BATCH_ROWS);
  }

  public static Column slice(Column column, int from, int to) {
    return from == 0
        ? head(column, to)
        : column.gather(IntStream.range(from, to).toArray(), to - from);
  }
}

package winnow.query.exec.function;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Effort;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.ObjectColumn;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Numerics;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Expr;

/** The arguments of one call, for functions that are written a row at a time. */
public final class Row {
  /** The longest text that a function may make. */
  private static final int MAX_TEXT_LENGTH = 16 << 20;

  private static final int LONG_VALUE_BYTES = 4 << 10;
  private static final int ROWS_PER_CHECK = 16;

  private final List<Type> types;
  private final CallContext context;
  private final Column[] columns;
  private int row;

  /** Gives a Boolean, Number, String, byte[] or Interval, as the result's type needs. */
  public interface Scalar {
    @Nullable Object apply(Row row);
  }

  private Row(List<Type> types, CallContext context, Column[] columns) {
    this.types = types;
    this.context = context;
    this.columns = columns;
  }

  /** Calls a function for each row. A strict one gives NULL, uncalled, if any argument is NULL. */
  public static Column map(
      Column[] columns,
      List<Type> types,
      Type result,
      int rows,
      CallContext context,
      boolean strict,
      Scalar function) {
    Row cursor = new Row(types, context, columns);
    boolean[] nulls = strict ? Vectors.anyNull(rows, columns) : null;
    boolean numeric = result.kind() == Kind.NUMERIC;
    ColumnBuilder out = new ColumnBuilder(numeric ? Type.Form.OBJECT : result.form(), rows);
    long bytes = 0;
    for (; cursor.row < rows; cursor.row++) {
      bytes += put(nulls != null && nulls[cursor.row] ? null : function.apply(cursor), out);
      Vectors.checkColumnBytes(bytes);
      if (cursor.row % ROWS_PER_CHECK == ROWS_PER_CHECK - 1) {
        Effort.check();
      }
    }
    return numeric ? Decimals.narrow(out.build(), result.scale()) : out.build();
  }

  static Kernel kernel(Expr.Call call, CallContext context, boolean strict, Scalar function) {
    List<Type> types = Expr.types(call.arguments());
    return (columns, rows) -> map(columns, types, call.type(), rows, context, strict, function);
  }

  private static int put(@Nullable Object value, ColumnBuilder out) {
    switch (value) {
      case null -> out.addNull();
      case Long number -> out.addLong(number);
      case Integer number -> out.addLong(number);
      case Boolean truth -> out.addLong(truth ? 1 : 0);
      case Double number -> out.addLong(Double.doubleToRawLongBits(number));
      case String text -> {
        return put(text.getBytes(UTF_8), out);
      }
      case byte[] bytes -> {
        out.addBytes(bytes, 0, bytes.length);
        return bytes.length;
      }
      case BigDecimal number -> {
        out.addObject(number);
        return number.precision() / 2;
      }
      default -> out.addObject(value);
    }
    return 0;
  }

  static void checkTextLength(long length) {
    if (length > MAX_TEXT_LENGTH) {
      throw new WinnowException(SqlState.LIMIT_EXCEEDED, "requested length too large");
    }
    // A builder doubles as it grows.
    Effort.allocating(2 * length);
  }

  CallContext context() {
    return context;
  }

  int size() {
    return columns.length;
  }

  public boolean isNull(int position) {
    return columns[position].isNull(row);
  }

  public long word(int position) {
    return Vectors.longs(columns[position])[row];
  }

  int integer(int position) {
    return (int) word(position);
  }

  public double real(int position) {
    return Double.longBitsToDouble(word(position));
  }

  public BigDecimal decimal(int position) {
    return Numerics.get(types.get(position), columns[position], row);
  }

  public Interval interval(int position) {
    return (Interval) requireNonNull(((ObjectColumn) columns[position]).values()[row]);
  }

  public byte[] bytes(int position) {
    return aboutToCopy(position).copy(entry(position));
  }

  String text(int position) {
    return aboutToCopy(position).string(entry(position));
  }

  private BytesColumn aboutToCopy(int position) {
    BytesColumn values = Vectors.bytes(columns[position]);
    int length = values.length(entry(position));
    if (length > LONG_VALUE_BYTES) {
      Effort.check();
      Effort.allocating(length);
    }
    return values;
  }

  /** An optional last argument. */
  String text(int position, String absent) {
    return position < columns.length ? text(position) : absent;
  }

  private int entry(int position) {
    return columns[position] instanceof DictColumn coded ? coded.codes()[row] : row;
  }
}

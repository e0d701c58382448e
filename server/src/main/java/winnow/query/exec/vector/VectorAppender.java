package winnow.query.exec.vector;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.DictColumn;
import winnow.base.row.Effort;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Type;

/** Builds one column from pieces of others, which for numerics may differ in form. */
public final class VectorAppender {
  private final Type type;
  private ColumnBuilder builder;
  private boolean widened;

  public VectorAppender(Type type, int expectedRows) {
    this.type = type;
    boolean narrow = type.kind() == Kind.NUMERIC && type.scale() != Type.ANY;
    this.builder = new ColumnBuilder(narrow ? Type.Form.LONG : type.form(), expectedRows);
    this.widened = !narrow;
  }

  public int size() {
    return builder.size();
  }

  public void addNull() {
    builder.addNull();
  }

  public void add(Column source, int row) {
    if (type.kind() != Kind.NUMERIC
        || source.isNull(row)
        || (source instanceof LongColumn && !widened)) {
      builder.add(source, row);
    } else {
      addDecimal(Decimals.get(source, row, type.scale()));
    }
  }

  public void addDecimal(BigDecimal value) {
    if (!widened && value.precision() > Type.MAX_LONG_DIGITS) {
      ObjectColumn before = Decimals.widen(builder.build(), type.scale());
      builder = new ColumnBuilder(Type.Form.OBJECT, 2 * before.size());
      builder.addAll(before, 0, before.size());
      widened = true;
    }
    if (widened) {
      builder.addObject(value);
    } else {
      builder.addLong(value.scaleByPowerOfTen(type.scale()).longValueExact());
    }
  }

  public Column build() {
    return builder.build();
  }

  /** The rows of all batches, in order, as one. */
  public static Batch concat(List<Batch> batches, List<Type> types) {
    if (batches.size() == 1) {
      return batches.getFirst();
    }
    int rows = batches.stream().mapToInt(Batch::rows).reduce(0, Math::addExact);
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      int position = i;
      columns.add(
          concat(
              batches.stream().map(batch -> batch.column(position)).toList(), types.get(i), rows));
    }
    return new Batch(rows, columns);
  }

  public static Column concat(List<Column> pieces, Type type, int rows) {
    List<Column> parts =
        type.kind() == Kind.NUMERIC
            ? pieces.stream().map(piece -> Decimals.narrow(piece, type.scale())).toList()
            : pieces;
    if (!parts.isEmpty() && parts.stream().allMatch(part -> part instanceof LongColumn)) {
      long[] values = new long[rows];
      int at = 0;
      for (Column part : parts) {
        System.arraycopy(Vectors.longs(part), 0, values, at, part.size());
        at += part.size();
      }
      return new LongColumn(values, concatNulls(parts, rows), rows);
    }
    if (type.form() == Type.Form.BYTES && type.kind() != Kind.NUMERIC) {
      return concatBytes(parts, rows);
    }
    VectorAppender appender = new VectorAppender(type, rows);
    for (Column part : parts) {
      for (int row = 0; row < part.size(); row++) {
        appender.add(part, row);
      }
    }
    return appender.build();
  }

  private static Column concatBytes(List<Column> parts, int rows) {
    boolean[] nulls = concatNulls(parts, rows);
    if (parts.isEmpty() || !parts.stream().allMatch(part -> part instanceof DictColumn)) {
      return chain(parts.stream().map(DictColumn::plain).toList(), nulls);
    }
    List<DictColumn> coded = parts.stream().map(DictColumn.class::cast).toList();
    BytesColumn dictionary = coded.getFirst().dictionary();
    if (coded.stream().anyMatch(part -> part.dictionary() != dictionary)) {
      return Dictionaries.concat(coded, nulls, rows);
    }
    int[] codes = new int[rows];
    int at = 0;
    for (DictColumn part : coded) {
      System.arraycopy(part.codes(), 0, codes, at, part.size());
      at += part.size();
    }
    return new DictColumn(codes, dictionary, nulls, rows);
  }

  static BytesColumn chain(List<BytesColumn> parts, boolean @Nullable [] nulls) {
    int rows = 0;
    int length = 0;
    for (BytesColumn part : parts) {
      rows += part.size();
      length = Math.addExact(length, part.offsets()[part.size()] - part.offsets()[0]);
    }
    Effort.copying(length);
    byte[] data = new byte[length];
    int[] offsets = new int[rows + 1];
    int at = 0;
    for (BytesColumn part : parts) {
      int[] own = part.offsets();
      System.arraycopy(part.data(), own[0], data, offsets[at], own[part.size()] - own[0]);
      int shift = offsets[at] - own[0];
      for (int row = 1; row <= part.size(); row++) {
        offsets[at + row] = own[row] + shift;
      }
      at += part.size();
    }
    return new BytesColumn(data, offsets, nulls, rows);
  }

  private static boolean @Nullable [] concatNulls(List<Column> parts, int rows) {
    boolean[] all = null;
    int at = 0;
    for (Column part : parts) {
      boolean[] nulls = Vectors.nulls(part);
      if (nulls != null) {
        all = all == null ? new boolean[rows] : all;
        System.arraycopy(nulls, 0, all, at, part.size());
      }
      at += part.size();
    }
    return all;
  }
}

package winnow.door.lake;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Field;
import winnow.base.row.Table;
import winnow.base.row.Type;
import winnow.door.parquet.RowGroup;

/**
 * A table's columns as Iceberg knows them. A field's id is its place among all columns that the
 * table has ever had, so it outlasts a new name or type, and is never given again.
 */
record LakeSchema(List<Field> fields, Schema iceberg) {
  /** Manifests have counts and bounds for the first so many, as by Iceberg's own default. */
  static final int MEASURED_COLUMNS = 100;

  /** Of a text in a bound. */
  private static final int BOUND_LENGTH = 32;

  static LakeSchema of(Table table) {
    List<Types.NestedField> columns = new ArrayList<>();
    for (int position : table.columnsInUse()) {
      Field field = table.fields().get(position);
      columns.add(Types.NestedField.optional(position + 1, field.name(), of(field.type())));
    }
    return new LakeSchema(table.visible().fields(), new Schema(columns));
  }

  private static org.apache.iceberg.types.Type of(Type type) {
    return switch (type.kind()) {
      case BOOL -> Types.BooleanType.get();
      case INT2, INT4 -> Types.IntegerType.get();
      case INT8 -> Types.LongType.get();
      case FLOAT4 -> Types.FloatType.get();
      case FLOAT8 -> Types.DoubleType.get();
      case NUMERIC -> Types.DecimalType.of(type.precision(), type.scale());
      case DATE -> Types.DateType.get();
      case TIMESTAMP -> Types.TimestampType.withoutZone();
      case TIMESTAMPTZ -> Types.TimestampType.withZone();
      case UUID -> Types.UUIDType.get();
      case BYTEA -> Types.BinaryType.get();
      case TEXT, VARCHAR, CHAR, INTERVAL -> Types.StringType.get();
    };
  }

  MessageType parquet() {
    List<org.apache.parquet.schema.Type> columns = new ArrayList<>();
    for (var column : RowGroup.schema("table", fields).getFields()) {
      columns.add(column.withId(iceberg.columns().get(columns.size()).fieldId()));
    }
    return new MessageType("table", columns);
  }

  /** The counts and bounds of a file with these row groups. */
  Metrics metrics(List<BlockMetaData> groups) {
    long rows = groups.stream().mapToLong(BlockMetaData::getRowCount).sum();
    Map<Integer, Long> values = new HashMap<>();
    Map<Integer, Long> nulls = new HashMap<>();
    Map<Integer, ByteBuffer> lower = new HashMap<>();
    Map<Integer, ByteBuffer> upper = new HashMap<>();
    for (int i = 0; i < Math.min(fields.size(), MEASURED_COLUMNS); i++) {
      Types.NestedField column = iceberg.columns().get(i);
      Statistics<?> all =
          Statistics.createStats(groups.getFirst().getColumns().get(i).getPrimitiveType());
      for (BlockMetaData group : groups) {
        all.mergeStatistics(group.getColumns().get(i).getStatistics());
      }
      values.put(column.fieldId(), rows);
      nulls.put(column.fieldId(), all.getNumNulls());
      // The bounds of floats would have to leave out NaN.
      if (all.hasNonNullValue() && !fields.get(i).type().kind().isFloat()) {
        lower.compute(column.fieldId(), (_, _) -> bound(column, all.genericGetMin(), false));
        upper.compute(column.fieldId(), (_, _) -> bound(column, all.genericGetMax(), true));
      }
    }
    return new Metrics(rows, null, values, nulls, null, lower, upper);
  }

  /** Null for a long value above which no short one lies. */
  private static @Nullable ByteBuffer bound(Types.NestedField column, Object value, boolean upper) {
    Object bound =
        switch (column.type()) {
          case Types.DecimalType decimal ->
              new BigDecimal(
                  value instanceof Binary wide
                      ? new BigInteger(wide.getBytes())
                      : BigInteger.valueOf(((Number) value).longValue()),
                  decimal.scale());
          case Types.StringType _ -> {
            String text = ((Binary) value).toStringUsingUTF8();
            yield upper
                ? UnicodeUtil.truncateStringMax(text, BOUND_LENGTH)
                : UnicodeUtil.truncateStringMin(text, BOUND_LENGTH);
          }
          case Types.BinaryType _ -> {
            ByteBuffer bytes = ByteBuffer.wrap(((Binary) value).getBytes());
            yield upper
                ? BinaryUtil.truncateBinaryMax(bytes, BOUND_LENGTH)
                : BinaryUtil.truncateBinaryMin(bytes, BOUND_LENGTH);
          }
          // Iceberg's libraries disagree on their order.
          case Types.UUIDType _ -> null;
          default -> value;
        };
    return bound == null ? null : Conversions.toByteBuffer(column.type(), bound);
  }
}

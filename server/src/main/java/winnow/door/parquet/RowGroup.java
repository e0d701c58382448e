package winnow.door.parquet;

import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BINARY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.BOOLEAN;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.DOUBLE;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FIXED_LEN_BYTE_ARRAY;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.FLOAT;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT32;
import static org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName.INT64;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.parquet.bytes.HeapByteBufferAllocator;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Types;
import winnow.base.row.Batch;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Joining;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.query.exec.vector.Decimals;

/**
 * A row group of Parquet, encoded and compressed in memory. The engine's own column forms are
 * Parquet's: unscaled decimals, days and microseconds.
 */
public record RowGroup(long rows, ColumnChunkPageWriteStore pages) {
  private static final int WIDE_BYTES = 16;
  private static final int INT32_DIGITS = 9;

  /** Rows that arrived in this many bytes make one page of each column. */
  private static final int PAGES_BYTES = 192 << 10;

  private static final int LEAST_PAGE_BYTES = 1 << 10;

  private static final ParquetProperties PROPERTIES = ParquetProperties.builder().build();

  /** A batch, each column in the form that a table gives to its field, and about its size. */
  public record Part(long bytes, Supplier<Batch> batch) {}

  /** A query's rows in those forms. Its numerics must have the fields' scales. */
  public static Batch stored(Batch rows, List<Field> fields) {
    List<Column> columns = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      Type type = fields.get(i).type();
      Column column = rows.column(i);
      columns.add(type.kind() == Kind.NUMERIC ? Decimals.stored(column, type) : column);
    }
    return new Batch(rows.rows(), columns);
  }

  public static ParquetFileWriter begin(OutputFile file, MessageType schema) throws IOException {
    var writer =
        new ParquetFileWriter(
            file, schema, ParquetFileWriter.Mode.OVERWRITE, 0, 0, null, PROPERTIES);
    writer.start();
    return writer;
  }

  public static MessageType schema(String name, List<Field> fields) {
    List<org.apache.parquet.schema.Type> types = new ArrayList<>();
    fields.forEach(field -> types.add(parquetType(field.type()).named(field.name())));
    return new MessageType(name, types);
  }

  /** An infinite date or time becomes the largest or least value. */
  public static RowGroup of(MessageType schema, List<Part> batches) throws IOException {
    return of(schema, batches, CompressionCodecName.SNAPPY);
  }

  public static RowGroup of(MessageType schema, List<Part> batches, CompressionCodecName codec)
      throws IOException {
    CompressionCodecFactory codecs =
        new CodecFactory(new PlainParquetConfiguration(), PROPERTIES.getPageSizeThreshold());
    var pages =
        new ColumnChunkPageWriteStore(
            codecs.getCompressor(codec),
            schema,
            HeapByteBufferAllocator.getInstance(),
            PROPERTIES.getColumnIndexTruncateLength());
    List<ColumnDescriptor> descriptors = schema.getColumns();
    Map<Integer, ColumnPages> unfinished = new HashMap<>();
    long pagesBytes = Math.max(PAGES_BYTES, (long) LEAST_PAGE_BYTES * descriptors.size());
    long rows = 0;
    for (int next = 0; next < batches.size(); ) {
      List<Batch> parts = new ArrayList<>();
      for (long bytes = 0; next < batches.size() && bytes < pagesBytes; next++) {
        parts.add(batches.get(next).batch().get());
        bytes += batches.get(next).bytes();
      }
      Batch joined = Joining.join(parts);
      for (int i = 0; i < descriptors.size(); i++) {
        ColumnDescriptor stored = descriptors.get(i);
        ColumnPages column =
            unfinished.computeIfAbsent(
                i, _ -> new ColumnPages(stored.getPrimitiveType(), pages.getPageWriter(stored)));
        if (joined.rows() > 0) {
          column.addPage(joined.column(i), joined.rows());
        }
        // At once, so that a small group of many columns has one dictionary at a time.
        if (next == batches.size()) {
          column.finish();
          unfinished.remove(i);
        }
      }
      rows += joined.rows();
    }
    codecs.release();
    return new RowGroup(rows, pages);
  }

  public void addTo(ParquetFileWriter file) throws IOException {
    file.startBlock(rows);
    pages.flushToFileWriter(file);
    file.endBlock();
  }

  private static Types.PrimitiveBuilder<PrimitiveType> parquetType(Type type) {
    Types.PrimitiveBuilder<PrimitiveType> wide =
        Types.optional(FIXED_LEN_BYTE_ARRAY).length(WIDE_BYTES);
    return switch (type.kind()) {
      case BOOL -> Types.optional(BOOLEAN);
      case INT2 -> Types.optional(INT32).as(LogicalTypeAnnotation.intType(Short.SIZE, true));
      case INT4 -> Types.optional(INT32);
      case INT8 -> Types.optional(INT64);
      case FLOAT4 -> Types.optional(FLOAT);
      case FLOAT8 -> Types.optional(DOUBLE);
      case NUMERIC ->
          (type.form() == Type.Form.LONG ? Types.optional(isInt32(type) ? INT32 : INT64) : wide)
              .as(LogicalTypeAnnotation.decimalType(type.scale(), type.precision()));
      case DATE -> Types.optional(INT32).as(LogicalTypeAnnotation.dateType());
      case TIMESTAMP, TIMESTAMPTZ ->
          Types.optional(INT64)
              .as(
                  LogicalTypeAnnotation.timestampType(
                      type.kind() == Kind.TIMESTAMPTZ, LogicalTypeAnnotation.TimeUnit.MICROS));
      case UUID -> wide.as(LogicalTypeAnnotation.uuidType());
      case BYTEA -> Types.optional(BINARY);
      case TEXT, VARCHAR, CHAR, INTERVAL ->
          Types.optional(BINARY).as(LogicalTypeAnnotation.stringType());
    };
  }

  private static boolean isInt32(Type decimal) {
    return decimal.precision() <= INT32_DIGITS;
  }
}

package winnow.tools.files;

import dev.hardwood.InputFile;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Type;

/** The rows of a Parquet file with flat columns. */
final class ParquetRecords implements Records {
  /** The library announces its choice of decoders. Held, since a logger's level dies with it. */
  private static final Logger LIBRARY_LOG = Logger.getLogger("dev.hardwood");

  static {
    LIBRARY_LOG.setLevel(Level.WARNING);
  }

  private final Path file;
  private final boolean temporary;
  private final ParquetFileReader reader;
  private final List<ColumnSchema> columns;
  private final RowReader rows;
  private long row;

  ParquetRecords(Path file, boolean temporary) throws IOException {
    this.file = file;
    this.temporary = temporary;
    this.reader = ParquetFileReader.open(InputFile.of(file));
    boolean flat = reader.getFileSchema().isFlatSchema();
    if (!flat
        || reader.getFileMetaData().rowGroups().stream()
            .flatMap(group -> group.columns().stream())
            .anyMatch(chunk -> chunk.metaData().codec() == CompressionCodec.BROTLI)) {
      reader.close();
      throw flat
          ? Problems.of(
              "it is compressed with Brotli", "Write it with Snappy, gzip, LZ4 or Zstandard.")
          : Problems.of("it has nested or repeated columns", "Write it with flat columns.");
    }
    this.columns = reader.getFileSchema().getColumns();
    this.rows = reader.rowReader();
  }

  /** Parquet is read from its end, which a stream does not allow. */
  static ParquetRecords copyOf(InputStream content) throws IOException {
    Path copy = Files.createTempFile("winnow-load", ".parquet");
    copy.toFile().deleteOnExit();
    // Written in place, since only this file has a mode that keeps others out.
    try (OutputStream out = Files.newOutputStream(copy)) {
      content.transferTo(out);
    }
    return new ParquetRecords(copy, true);
  }

  @Override
  public List<String> names() {
    return columns.stream().map(ColumnSchema::name).toList();
  }

  @Override
  public Type type(int column) {
    return switch (columns.get(column).logicalType()) {
      case LogicalType.DecimalType decimal -> Type.numeric(decimal.precision(), decimal.scale());
      case LogicalType.DateType _ -> Type.DATE;
      case LogicalType.TimestampType time ->
          time.isAdjustedToUTC() ? Type.TIMESTAMPTZ : Type.TIMESTAMP;
      case LogicalType.UuidType _ -> Type.UUID;
      case LogicalType.IntType whole when !whole.isSigned() ->
          whole.bitWidth() == Long.SIZE ? Type.numeric(20, 0) : Type.INT8;
      case LogicalType.IntType whole ->
          whole.bitWidth() == Long.SIZE
              ? Type.INT8
              : whole.bitWidth() == Integer.SIZE ? Type.INT4 : Type.INT2;
      case null ->
          switch (columns.get(column).type()) {
            case BOOLEAN -> Type.BOOL;
            case INT32 -> Type.INT4;
            case INT64 -> Type.INT8;
            case INT96 -> Type.TIMESTAMPTZ;
            case FLOAT -> Type.FLOAT4;
            case DOUBLE -> Type.FLOAT8;
            default -> Type.BYTEA;
          };
      default -> Type.TEXT;
    };
  }

  @Override
  public char decimalMark() {
    return '.';
  }

  @Override
  public @Nullable Line next() {
    try {
      if (!rows.hasNext()) {
        return null;
      }
      rows.next();
      @Nullable String[] cells = new String[columns.size()];
      for (int i = 0; i < cells.length; i++) {
        cells[i] = rows.isNull(i) ? null : text(i);
      }
      return new Line(++row, cells);
    } catch (RuntimeException unreadable) {
      throw Problems.of("cannot read row " + (row + 1) + ": " + unreadable.getMessage());
    }
  }

  private String text(int column) {
    ColumnSchema schema = columns.get(column);
    if (schema.logicalType() instanceof LogicalType.IntType whole && !whole.isSigned()) {
      return whole.bitWidth() == Long.SIZE
          ? Long.toUnsignedString(rows.getLong(column))
          : Integer.toUnsignedString(rows.getInt(column));
    }
    boolean legacyTime = schema.type() == PhysicalType.INT96;
    return switch (legacyTime ? rows.getTimestamp(column) : rows.getValue(column)) {
      case BigDecimal decimal -> decimal.toPlainString();
      case byte[] bytes -> "\\x" + HexFormat.of().formatHex(bytes);
      case LocalDate day -> Dates.text(day.atTime(LocalTime.MIDNIGHT), false, "");
      case LocalDateTime time -> Dates.text(time, true, "");
      case Instant time -> Dates.text(LocalDateTime.ofInstant(time, ZoneOffset.UTC), true, "Z");
      case Object plain -> plain.toString();
    };
  }

  @Override
  public double progress() {
    return (double) row / Math.max(1, reader.getFileMetaData().numRows());
  }

  @Override
  public void close() throws IOException {
    rows.close();
    reader.close();
    if (temporary) {
      Files.delete(file);
    }
  }
}

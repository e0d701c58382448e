package winnow.door.message;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.ZoneOffset;
import java.util.List;
import org.apache.avro.JsonProperties;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryEncoder;
import org.apache.avro.io.EncoderFactory;
import winnow.base.row.Batch;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.Field;
import winnow.base.row.Type;
import winnow.base.value.ByteSink;
import winnow.base.value.ValueWriter;
import winnow.door.copy.RowFormat;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.Vectors;

/**
 * A table's rows as Avro records, each behind a zero byte and its schema's id in a registry. Every
 * field may be null and is so by default, so a registry accepts an added or a dropped column.
 */
public record AvroRows(List<Field> fields, int schemaId) implements RowFormat {
  /** Throws if Avro cannot spell a column's name. */
  public static Schema schema(List<Field> fields) {
    return Schema.createRecord(
        "Row", null, "winnow", false, fields.stream().map(AvroRows::field).toList());
  }

  private static Schema.Field field(Field column) {
    Mapping.require(
        column.name().matches("[A-Za-z_][A-Za-z0-9_]*"),
        "Avro cannot name a field \"" + column.name() + "\": rename the column, or use JSON");
    Schema nullable = Schema.createUnion(Schema.create(Schema.Type.NULL), of(column.type()));
    return new Schema.Field(column.name(), nullable, null, JsonProperties.NULL_VALUE);
  }

  private static Schema of(Type type) {
    Schema longs = Schema.create(Schema.Type.LONG);
    return switch (type.kind()) {
      case BOOL -> Schema.create(Schema.Type.BOOLEAN);
      case INT2, INT4 -> Schema.create(Schema.Type.INT);
      case INT8 -> longs;
      case FLOAT4 -> Schema.create(Schema.Type.FLOAT);
      case FLOAT8 -> Schema.create(Schema.Type.DOUBLE);
      case NUMERIC ->
          LogicalTypes.decimal(type.precision(), type.scale())
              .addToSchema(Schema.create(Schema.Type.BYTES));
      case DATE -> LogicalTypes.date().addToSchema(Schema.create(Schema.Type.INT));
      case TIMESTAMP -> LogicalTypes.localTimestampMicros().addToSchema(longs);
      case TIMESTAMPTZ -> LogicalTypes.timestampMicros().addToSchema(longs);
      case UUID -> LogicalTypes.uuid().addToSchema(Schema.create(Schema.Type.STRING));
      case BYTEA -> Schema.create(Schema.Type.BYTES);
      case TEXT, VARCHAR, CHAR, INTERVAL -> Schema.create(Schema.Type.STRING);
    };
  }

  @Override
  public Printer of(Batch batch) {
    return new RecordPrinter(batch);
  }

  private final class RecordPrinter extends OutputStream implements Printer {
    private final Batch batch;
    private final BinaryEncoder avro = EncoderFactory.get().directBinaryEncoder(this, null);
    private final ValueWriter uuids = ValueWriter.text(Type.UUID, ZoneOffset.UTC);
    private final int[][] entries = new int[fields.size()][];
    private ByteSink out = new ByteSink(0);

    RecordPrinter(Batch batch) {
      this.batch = batch;
      for (int i = 0; i < entries.length; i++) {
        entries[i] = Vectors.entries(batch.column(i));
      }
    }

    @Override
    public void write(int row, ByteSink into) {
      out = into;
      out.put(0);
      out.putInt(schemaId);
      try {
        for (int i = 0; i < fields.size(); i++) {
          boolean isNull = batch.column(i).isNull(row);
          avro.writeIndex(isNull ? 0 : 1);
          if (!isNull) {
            writeValue(i, row);
          }
        }
      } catch (IOException impossible) {
        throw new UncheckedIOException(impossible);
      }
    }

    private void writeValue(int position, int row) throws IOException {
      Column column = batch.column(position);
      Type type = fields.get(position).type();
      switch (type.kind()) {
        case BOOL -> avro.writeBoolean(ValueWriter.longAt(column, row) != 0);
        case INT8, TIMESTAMP, TIMESTAMPTZ -> avro.writeLong(ValueWriter.longAt(column, row));
        // Only an infinite date lies outside.
        case INT2, INT4, DATE ->
            avro.writeInt(
                Math.clamp(ValueWriter.longAt(column, row), Integer.MIN_VALUE, Integer.MAX_VALUE));
        case FLOAT4 ->
            avro.writeFloat((float) Double.longBitsToDouble(ValueWriter.longAt(column, row)));
        case FLOAT8 -> avro.writeDouble(Double.longBitsToDouble(ValueWriter.longAt(column, row)));
        case NUMERIC ->
            avro.writeBytes(
                Decimals.get(column, row, type.scale())
                    .setScale(type.scale())
                    .unscaledValue()
                    .toByteArray());
        case UUID -> avro.writeString(uuids.string(column, row));
        case TEXT, VARCHAR, CHAR, BYTEA, INTERVAL -> {
          BytesColumn bytes = Vectors.bytes(column);
          int entry = entries[position][row];
          avro.writeBytes(bytes.data(), bytes.offsets()[entry], bytes.length(entry));
        }
      }
    }

    @Override
    public void write(int oneByte) {
      out.put(oneByte);
    }

    @Override
    public void write(byte[] bytes, int from, int length) {
      out.put(bytes, from, length);
    }
  }
}

package winnow.base.value;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.Objects;
import java.util.UUID;
import winnow.base.row.BytesColumn;
import winnow.base.row.Column;
import winnow.base.row.DictColumn;
import winnow.base.row.Interval;
import winnow.base.row.LongColumn;
import winnow.base.row.ObjectColumn;
import winnow.base.row.Type;

/**
 * PostgreSQL's output function for one type, for any form of column that can hold the type. A
 * writer may keep scratch space, so it belongs to one thread.
 */
public interface ValueWriter {
  /** Writes the bytes that a value is held as. */
  ValueWriter VERBATIM = ofBytes((bytes, from, to, out) -> out.put(bytes, from, to - from));

  /** Writes a value that is not NULL. */
  void write(Column column, int row, ByteSink out);

  default String string(Column column, int row) {
    ByteSink out = new ByteSink(32);
    write(column, row, out);
    return out.toString();
  }

  /** Writes the text format, with DateStyle ISO and IntervalStyle postgres. */
  static ValueWriter text(Type type, ZoneId zone) {
    return switch (type.kind()) {
      case BOOL -> (column, row, out) -> out.put(longAt(column, row) != 0 ? 't' : 'f');
      case INT2, INT4, INT8 -> (column, row, out) -> out.putDecimal(longAt(column, row), 1);
      case NUMERIC -> (column, row, out) -> Numerics.writeText(type, column, row, out);
      case FLOAT4, FLOAT8 -> (column, row, out) -> Floats.write(type, longAt(column, row), out);
      case TEXT, VARCHAR, CHAR -> VERBATIM;
      case UUID -> ofBytes(Blobs::writeUuid);
      case BYTEA -> ofBytes(Blobs::writeBytea);
      case DATE, TIMESTAMP, TIMESTAMPTZ -> new TimeWriter(type, zone);
      case INTERVAL ->
          (column, row, out) ->
              Intervals.write((Interval) objectAt((ObjectColumn) column, row), out);
    };
  }

  /** Writes the binary format. */
  static ValueWriter binary(Type type) {
    if (type.equals(Type.INT2_VECTOR)) {
      ValueWriter array = ArrayText.binaryWriter(Type.INT2);
      ValueWriter text = text(Type.TEXT, ZoneOffset.UTC);
      return (column, row, out) ->
          array.write(
              BytesColumn.of("{" + text.string(column, row).replace(' ', ',') + "}"), 0, out);
    }
    Type element = type.element();
    return element == null ? BinaryFormat.writer(type) : ArrayText.binaryWriter(element);
  }

  /** Writes a value that is held as a range of bytes. */
  interface RangeWriter {
    void write(byte[] bytes, int from, int to, ByteSink out);
  }

  /** A writer for plain and dictionary columns alike. */
  static ValueWriter ofBytes(RangeWriter writer) {
    return (column, row, out) -> {
      BytesColumn values;
      int at = row;
      if (column instanceof DictColumn coded) {
        values = coded.dictionary();
        at = coded.codes()[row];
      } else {
        values = (BytesColumn) column;
      }
      writer.write(values.data(), values.offsets()[at], values.offsets()[at + 1], out);
    };
  }

  static long longAt(Column column, int row) {
    return ((LongColumn) column).values()[row];
  }

  static Object objectAt(ObjectColumn column, int row) {
    return Objects.requireNonNull(column.values()[row]);
  }
}

package winnow.tools.files;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.row.PqInterval;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.ColumnSchema;
import dev.hardwood.schema.SchemaNode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Bytes;
import winnow.base.value.Texts;
import winnow.door.message.Epoch;
import winnow.door.message.TimeSpelling;
import winnow.door.message.ValueText;
import winnow.tools.client.Problems;

/** A column of a Parquet file that lies in no list, and writes its values as text. */
final class ParquetColumn {
  private static final int UUID_BYTES = 16;

  private interface Printer {
    void write(StructAccessor group, ByteSink out);
  }

  final ColumnSchema schema;
  final Type type;

  /** The places of the groups that it lies in, from the outermost, and its own in the last. */
  private final int[] groups;

  private final int place;
  private final LegacyCalendar calendar;
  private final TimeSpelling times;
  private final boolean isBytes;
  private final Printer printer;

  ParquetColumn(ColumnSchema schema, SchemaNode root, LegacyCalendar calendar, TimeSpelling times) {
    this.times = times;
    this.schema = schema;
    this.calendar = calendar;
    List<Integer> places = new ArrayList<>();
    SchemaNode node = root;
    for (String name : schema.fieldPath().elements()) {
      List<SchemaNode> inside = ((SchemaNode.GroupNode) node).children();
      places.add(
          Iterables.indexOf(
              inside,
              each ->
                  each instanceof SchemaNode.PrimitiveNode leaf
                      ? leaf.columnIndex() == schema.columnIndex()
                      : each.name().equals(name)));
      node = inside.get(places.getLast());
    }
    place = places.removeLast();
    groups = Ints.toArray(places);
    type = typeOf(schema);
    Integer bytes = schema.type() == PhysicalType.FIXED_LEN_BYTE_ARRAY ? schema.typeLength() : null;
    if (schema.logicalType() instanceof LogicalType.DecimalType decimal
        && (decimal.scale() < 0
            || decimal.scale() > decimal.precision()
            || (bytes != null && decimal.precision() > (Byte.SIZE * bytes - 1) * Math.log10(2)))) {
      throw Problems.of(
          "its column \"%s\" cannot have the digits that it claims, so the file is damaged"
              .formatted(name()));
    }
    isBytes =
        type.equals(Type.BYTEA)
            || schema.logicalType() instanceof LogicalType.StringType
            || schema.logicalType() instanceof LogicalType.EnumType
            || schema.logicalType() instanceof LogicalType.JsonType;
    printer = printer();
  }

  List<String> path() {
    return schema.fieldPath().elements();
  }

  String name() {
    return String.join(".", path());
  }

  private static Type typeOf(ColumnSchema column) {
    return switch (column.logicalType()) {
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
          switch (column.type()) {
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

  private Printer printer() {
    boolean wide = schema.type() == PhysicalType.INT64;
    boolean whole = wide || schema.type() == PhysicalType.INT32;
    return switch (schema.logicalType()) {
      case LogicalType.IntType size when !size.isSigned() ->
          (group, out) ->
              out.putText(
                  wide
                      ? Long.toUnsignedString(group.getLong(place))
                      : Integer.toUnsignedString(group.getInt(place)));
      case LogicalType.DecimalType decimal when whole ->
          (group, out) ->
              ValueText.decimal(
                  wide ? group.getLong(place) : group.getInt(place), decimal.scale(), out);
      case LogicalType.DecimalType decimal ->
          (group, out) -> {
            byte[] unscaled = group.getBinary(place);
            ValueText.decimal(unscaled, unscaled.length, decimal.scale(), out);
          };
      case LogicalType.TimestampType time when !calendar.days() -> {
        Epoch unit = Epoch.valueOf(time.unit().name());
        yield (group, out) -> unit.write(group.getLong(place), time.isAdjustedToUTC(), out);
      }
      case null, default ->
          type.kind().isInteger()
              ? (group, out) -> out.putDecimal(wide ? group.getLong(place) : group.getInt(place), 1)
              : this::writeObject;
    };
  }

  private void writeObject(StructAccessor group, ByteSink out) {
    boolean legacyTime = schema.type() == PhysicalType.INT96;
    switch (legacyTime ? group.getTimestamp(place) : group.getValue(place)) {
      case byte[] bytes -> out.putText("\\x" + HexFormat.of().formatHex(bytes));
      case LocalDate day -> ValueText.date(calendar.date(day).toEpochDay(), out);
      case LocalDateTime time -> writeTime(time, false, out);
      case Instant time -> writeTime(calendar.time(time, legacyTime), true, out);
      case LocalTime time -> out.putText(times.write(time));
      case PqInterval(long months, long days, long millis) ->
          out.putText(months + " months " + days + " days " + millis + " milliseconds");
      case Object plain -> out.putText(plain.toString());
    }
  }

  private static void writeTime(LocalDateTime time, boolean utc, ByteSink out) {
    Instant since1970 = time.toInstant(ZoneOffset.UTC);
    ValueText.time(since1970.getEpochSecond(), since1970.getNano(), utc, out);
  }

  /** Whether a column of this type keeps all of each value, and its text needs no escapes. */
  boolean fits(Type column) {
    return switch (type.kind()) {
      case INT2, INT4, INT8 -> column.kind().isInteger();
      case NUMERIC -> column.kind() == Kind.NUMERIC && column.scale() >= type.scale();
      case TIMESTAMP, TIMESTAMPTZ ->
          column.equals(type)
              && schema.logicalType() instanceof LogicalType.TimestampType time
              && time.unit() != LogicalType.TimeUnit.NANOS;
      case BOOL, DATE, FLOAT4, FLOAT8 -> column.equals(type);
      default -> false;
    };
  }

  /**
   * Writes its value in a row, or returns false for NULL.
   *
   * @param target the kind that it goes into; null if it is left out
   */
  boolean write(StructAccessor row, @Nullable Kind target, ByteSink out) {
    StructAccessor group = row;
    for (int inner : groups) {
      if (group.isNull(inner)) {
        return false;
      }
      group = group.getStruct(inner);
    }
    if (group.isNull(place)) {
      return false;
    }
    if (isBytes) {
      writeBytes(path(), group.getBinary(place), type.kind() == Kind.BYTEA, target, out);
    } else {
      int start = out.size();
      printer.write(group, out);
      if (schema.logicalType() instanceof LogicalType.DecimalType decimal) {
        requirePrecision(decimal, out, start);
      }
    }
    return true;
  }

  private void requirePrecision(LogicalType.DecimalType decimal, ByteSink text, int start) {
    int first = text.array()[start] == '-' ? start + 1 : start;
    int wholeDigits = text.size() - first - (decimal.scale() > 0 ? decimal.scale() + 1 : 0);
    if (wholeDigits > decimal.precision() - decimal.scale() && text.array()[first] != '0') {
      throw Problems.of(
          "a value of its column \"%s\" has more than that column's %d digits, so the file is damaged"
              .formatted(name(), decimal.precision()));
    }
  }

  /** Many programs write text as bytes, without saying that it is text. */
  static void writeBytes(
      List<String> path, byte[] bytes, boolean untyped, @Nullable Kind target, ByteSink out) {
    if (untyped && target == Kind.UUID && bytes.length == UUID_BYTES) {
      out.putText(HexFormat.of().formatHex(bytes));
    } else if (untyped && target == Kind.BYTEA) {
      out.putText("\\x" + HexFormat.of().formatHex(bytes));
    } else {
      try {
        if (target != null && !isAscii(bytes)) {
          Texts.countCharacters(bytes, 0, bytes.length);
        }
      } catch (WinnowException notText) {
        throw Problems.at(
            "column " + String.join(".", path) + ": " + Bytes.quoted(bytes, 0, bytes.length),
            notText);
      }
      out.put(bytes);
    }
  }

  /** Without a zero byte, too. For short values it is far quicker than the full check. */
  private static boolean isAscii(byte[] bytes) {
    int signs = 0;
    for (byte each : bytes) {
      signs |= each - 1;
    }
    return signs >= 0;
  }
}

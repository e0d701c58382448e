package winnow.door.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.LogicalTypes;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;
import winnow.door.copy.Target;
import winnow.door.message.FieldValues.Held;

/**
 * Reads Avro records of one schema, the writer's. It builds no objects, and passes over the fields
 * that no column takes.
 */
public final class AvroFields implements MessageDecoder {
  /** A few bytes can stand for any number of nulls. */
  private static final int MAX_SKIPPED_VALUES = 10_000_000;

  private interface Step {
    void read(Decoder in, FieldValues into) throws IOException;
  }

  private final Function<String, LongUnaryOperator> calendar;
  private final Step row;
  private final byte[] shortValue = new byte[256];
  private @Nullable BinaryDecoder decoder;
  private int skippedValues;

  public AvroFields(Schema schema, FieldNode root) {
    this(schema, root, _ -> LongUnaryOperator.identity());
  }

  /**
   * For a logical type, {@code calendar} turns the writer's counts into those of SQL's calendar.
   */
  public AvroFields(Schema schema, FieldNode root, Function<String, LongUnaryOperator> calendar) {
    this.calendar = calendar;
    Mapping.require(
        branches(schema).anyMatch(each -> each.getType() == Schema.Type.RECORD),
        "the Avro schema is of " + schema.getType().getName() + ", and a row is a record");
    row = step(schema, root);
  }

  /** The last of these schemas, which may use the names of those before it. */
  public static Schema parse(List<String> texts) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      return texts.stream().map(parser::parse).toList().getLast();
    } catch (RuntimeException malformed) {
      throw Mapping.invalid("the Avro schema is invalid: " + malformed.getMessage());
    }
  }

  /** Whether a record of this schema can have the field. */
  public static boolean has(Schema schema, List<String> path) {
    return path.isEmpty()
        || branches(schema)
            .anyMatch(each -> hasInside(each, path.getFirst(), path.subList(1, path.size())));
  }

  private static boolean hasInside(Schema schema, String name, List<String> rest) {
    return switch (schema.getType()) {
      case MAP -> has(schema.getValueType(), rest);
      case RECORD ->
          schema.getFields().stream()
              .anyMatch(
                  field ->
                      (field.name().equals(name) || field.aliases().contains(name))
                          && has(field.schema(), rest));
      default -> false;
    };
  }

  private static Stream<Schema> branches(Schema schema) {
    return schema.isUnion() ? schema.getTypes().stream() : Stream.of(schema);
  }

  @Override
  public FieldReader open(byte[] message, int from) {
    BinaryDecoder in =
        DecoderFactory.get().binaryDecoder(message, from, message.length - from, decoder);
    decoder = in;
    return FieldReader.ofOne(
        into -> {
          try {
            read(in, into);
            if (!in.isEnd()) {
              throw misfit("bytes are left after its last field");
            }
          } catch (IOException malformed) {
            throw misfit(
                malformed instanceof EOFException ? "it ends too soon" : malformed.getMessage());
          }
        });
  }

  /** Reads one record. */
  public void read(Decoder in, FieldValues into) throws IOException {
    skippedValues = 0;
    try {
      row.read(in, into);
    } catch (AvroRuntimeException
        | UnsupportedOperationException
        | IndexOutOfBoundsException malformed) {
      throw misfit(malformed.getMessage());
    }
  }

  private static WinnowException misfit(@Nullable String how) {
    return new WinnowException(
        ValueErrors.BAD_BINARY, "the Avro record does not fit its schema: " + how);
  }

  private Step step(Schema schema, FieldNode field) {
    Step decoding = decoding(schema, field);
    return switch (schema.getType()) {
      case NULL, UNION, RECORD, MAP, ARRAY -> decoding;
      default -> field.isWanted() ? decoding : skippingPlain(schema, field, decoding);
    };
  }

  /** A time is never decoded, since it could be out of range, and is no total. */
  private Step skippingPlain(Schema schema, FieldNode field, Step decoding) {
    boolean isTime = WholeType.named(typeName(schema)) != null;
    return (in, into) -> {
      if (into.wants(field) && !isTime) {
        decoding.read(in, into);
      } else {
        skip(schema, in, 0);
        into.end(field, Held.TEXT);
      }
    };
  }

  private Step decoding(Schema schema, FieldNode field) {
    return switch (schema.getType()) {
      case NULL -> (_, into) -> into.putNull(field);
      case UNION -> {
        Step[] branches = branches(schema).map(each -> step(each, field)).toArray(Step[]::new);
        yield (in, into) -> branches[in.readIndex()].read(in, into);
      }
      case RECORD -> field.isObject ? record(schema, field) : recordAsValue(schema, field);
      case MAP -> field.isObject ? map(schema.getValueType(), field) : skipping(schema, field);
      case ARRAY -> skipping(schema, field);
      case ENUM -> (in, into) -> into.putText(field, schema.getEnumSymbols().get(in.readEnum()));
      case BOOLEAN -> (in, into) -> into.putText(field, String.valueOf(in.readBoolean()));
      case FLOAT -> (in, into) -> into.putFloat(field, in.readFloat());
      case DOUBLE -> (in, into) -> into.putDouble(field, in.readDouble());
      case INT, LONG -> whole(schema, field);
      case STRING, BYTES, FIXED -> bytes(schema, field);
    };
  }

  private Step record(Schema schema, FieldNode object) {
    Step[] steps =
        schema.getFields().stream()
            .map(field -> step(field.schema(), node(schema, field, object)))
            .toArray(Step[]::new);
    return (in, into) -> {
      into.enter(object);
      for (Step step : steps) {
        step.read(in, into);
      }
    };
  }

  /** A field that was renamed also serves its old name, if it has that as an alias. */
  private static FieldNode node(Schema record, Schema.Field field, FieldNode object) {
    return object.child(
        field.name(), field.aliases().stream().filter(alias -> record.getField(alias) == null));
  }

  private Step map(Schema values, FieldNode object) {
    return (in, into) -> {
      into.enter(object);
      for (long count = in.readMapStart(); count > 0; count = in.mapNext()) {
        for (long entry = 0; entry < count; entry++) {
          int length = length(in);
          step(values, object.child(new String(take(in, length), 0, length, UTF_8))).read(in, into);
        }
      }
    };
  }

  /** Debezium says by a name of its own what Avro says by a logical type. */
  private static String typeName(Schema schema) {
    String logical = schema.getProp("logicalType");
    return logical != null ? logical : String.valueOf(schema.getProp("connect.name"));
  }

  private Step whole(Schema schema, FieldNode field) {
    WholeType type = WholeType.named(typeName(schema));
    LongUnaryOperator recounted = calendar.apply(typeName(schema));
    return type == null
        ? (in, into) -> into.putLong(field, in.readLong())
        : (in, into) -> type.put(recounted.applyAsLong(in.readLong()), field, into);
  }

  /** The only record that is one value is Debezium's decimal with a scale of its own. */
  private Step recordAsValue(Schema schema, FieldNode field) {
    List<Schema.Type> parts =
        schema.getFields().stream().map(part -> part.schema().getType()).toList();
    if (!schema.getFullName().equals(ConnectSchema.VARIABLE_SCALE_DECIMAL)
        || !parts.equals(List.of(Schema.Type.INT, Schema.Type.BYTES))) {
      return skipping(schema, field);
    }
    return (in, into) -> {
      int scale = in.readInt();
      int length = length(in);
      into.putDecimal(field, take(in, length), length, scale);
    };
  }

  private Step bytes(Schema schema, FieldNode field) {
    int fixed = schema.getType() == Schema.Type.FIXED ? schema.getFixedSize() : -1;
    Held held = schema.getType() == Schema.Type.STRING ? Held.TEXT : Held.BYTES;
    Integer scale = held == Held.BYTES ? scaleOf(schema) : null;
    return (in, into) -> {
      int length = fixed < 0 ? length(in) : fixed;
      if (!field.takesValue() && length > shortValue.length) {
        in.skipFixed(length);
        into.end(field, held);
      } else if (scale == null) {
        into.put(field, take(in, length), 0, length, held);
      } else if (length == 0 && field.takesValue()) {
        throw misfit("the decimal " + field.path + " has no digits");
      } else {
        into.putDecimal(field, take(in, length), length, scale);
      }
    };
  }

  /**
   * Null unless it is a decimal. Avro's library drops one whose scale is negative or above its
   * precision, as Kafka Connect writes for numbers that have no declared scale.
   */
  private static @Nullable Integer scaleOf(Schema schema) {
    if (schema.getLogicalType() instanceof LogicalTypes.Decimal decimal) {
      return decimal.getScale();
    }
    return "decimal".equals(schema.getProp("logicalType"))
            && schema.getObjectProp("scale") instanceof Integer scale
        ? scale
        : null;
  }

  private static int length(Decoder in) throws IOException {
    int length = in.readInt();
    if (length < 0) {
      throw misfit("a length is negative");
    }
    return length;
  }

  private byte[] take(Decoder in, int length) throws IOException {
    if (length > Target.MAX_ROW_BYTES) {
      throw Target.tooLarge("row", Target.MAX_ROW_BYTES);
    }
    byte[] bytes = length <= shortValue.length ? shortValue : new byte[length];
    in.readFixed(bytes, 0, length);
    return bytes;
  }

  private Step skipping(Schema schema, FieldNode field) {
    return (in, into) -> {
      skip(schema, in, 0);
      into.end(field, Held.NESTED);
    };
  }

  /** The library's own has no limit on depth or on work. */
  private void skip(Schema declared, Decoder in, int depth) throws IOException {
    if (depth > FieldValues.MAX_DEPTH || ++skippedValues > MAX_SKIPPED_VALUES) {
      throw new WinnowException(
          SqlState.LIMIT_EXCEEDED,
          "the Avro record is nested over %d deep, or has over %d values"
              .formatted(FieldValues.MAX_DEPTH, MAX_SKIPPED_VALUES));
    }
    Schema schema = declared.isUnion() ? declared.getTypes().get(in.readIndex()) : declared;
    switch (schema.getType()) {
      case RECORD -> {
        for (Schema.Field field : schema.getFields()) {
          skip(field.schema(), in, depth + 1);
        }
      }
      case ARRAY, MAP -> {
        boolean map = schema.getType() == Schema.Type.MAP;
        for (long count = in.readLong(); count != 0; count = in.readLong()) {
          // A negative count is followed by the size of its block.
          in.skipFixed(count < 0 ? length(in) : 0);
          for (long item = 0; item < count; item++) {
            in.skipFixed(map ? length(in) : 0);
            skip(map ? schema.getValueType() : schema.getElementType(), in, depth + 1);
          }
        }
      }
      case STRING, BYTES -> in.skipFixed(length(in));
      case FIXED -> in.skipFixed(schema.getFixedSize());
      case INT, LONG, ENUM -> in.readLong();
      case BOOLEAN -> in.readBoolean();
      case FLOAT -> in.readFloat();
      case DOUBLE -> in.readDouble();
      case NULL, UNION -> {}
    }
  }
}

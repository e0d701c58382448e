package winnow.door.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.base.row.WinnowException;
import winnow.base.value.Bytes;
import winnow.base.value.ValueErrors;

/**
 * Reads messages that begin with a zero byte and the four bytes of their schema's id, as
 * Confluent's serializers write them.
 */
public final class RegisteredSchemas implements MessageDecoder {
  private static final int HEADER_BYTES = 1 + Integer.BYTES;
  private static final int LEAST_COUNTED_CHARACTERS = 2_000;
  private static final int MAX_KEPT_CHARACTERS = 2 * SchemaRegistry.MAX_SCHEMA_CHARACTERS;

  private final SchemaRegistry registry;
  private final String format;
  private final FieldNode root;
  private final Map<Integer, MessageDecoder> byId = new HashMap<>();
  private int keptCharacters;

  /** The format is avro, protobuf or json. */
  public RegisteredSchemas(SchemaRegistry registry, String format, FieldNode root) {
    this.registry = registry;
    this.format = format;
    this.root = root;
  }

  @Override
  public FieldReader open(byte[] message, int from) {
    if (message.length - from < HEADER_BYTES || message[from] != 0 || message[from + 1] < 0) {
      throw new WinnowException(
          ValueErrors.BAD_BINARY, "the message does not begin with a zero byte and a schema's id");
    }
    return decoder(Bytes.getInt(message, from + 1)).open(message, from + HEADER_BYTES);
  }

  private MessageDecoder decoder(int id) {
    MessageDecoder known = byId.get(id);
    if (known != null) {
      return known;
    }
    SchemaRegistry.Registered schema = registry.schema(id, !format.equals("json"));
    if (keptCharacters > MAX_KEPT_CHARACTERS) {
      byId.clear();
      keptCharacters = 0;
    }
    keptCharacters += Math.max(LEAST_COUNTED_CHARACTERS, schema.characters());
    MessageDecoder made = compile(id, schema);
    byId.put(id, made);
    return made;
  }

  /** A schema that cannot be used fails each of its messages, without being fetched again. */
  private MessageDecoder compile(int id, SchemaRegistry.Registered schema) {
    try {
      Mapping.require(
          schema.transforms().isEmpty(),
          ("schema %d has rules that encrypt or transform values, which Winnow does not run: %s."
                  + " Subscribe to a topic that holds the plain values")
              .formatted(id, String.join(", ", schema.transforms())));
      if (format.equals("json")) {
        return JsonFields.decoder(root);
      }
      Mapping.require(
          schema.type().equalsIgnoreCase(format),
          "schema " + id + " is of the format " + schema.type());
      if (format.equals("avro")) {
        return new AvroFields(AvroFields.parse(List.copyOf(schema.texts().values())), root);
      }
      ProtoFiles files = new ProtoFiles();
      List<FileDescriptor> added = new ArrayList<>();
      schema.texts().forEach((name, text) -> added.add(files.add(name, text)));
      return protobuf(added.getLast());
    } catch (WinnowException unusable) {
      return (_, _) -> {
        throw unusable;
      };
    }
  }

  private MessageDecoder protobuf(FileDescriptor file) {
    Map<Descriptor, ProtobufFields> byType = new HashMap<>();
    List<Descriptor> outermost = file.getMessageTypes();
    return (message, from) -> {
      CodedInputStream in = CodedInputStream.newInstance(message, from, message.length - from);
      try {
        return byType
            .computeIfAbsent(readType(in, outermost), type -> new ProtobufFields(type, root))
            .open(message, from + in.getTotalBytesRead());
      } catch (IOException malformed) {
        throw ProtobufFields.misfit(malformed);
      }
    };
  }

  /** A count, and so many places of types within each other. A count of 0 means the first type. */
  private static Descriptor readType(CodedInputStream in, List<Descriptor> outermost)
      throws IOException {
    int count = in.readSInt32();
    Descriptor type = typeAt(outermost, count > 0 ? in.readSInt32() : count);
    for (int depth = 1; depth < count; depth++) {
      type = nestedAt(type, in.readSInt32());
    }
    return type;
  }

  /**
   * Some serializers count the types that protoc makes for maps, and others only those in the text.
   */
  private static Descriptor nestedAt(Descriptor outer, int place) throws IOException {
    Descriptor amongAll = typeAt(outer.getNestedTypes(), place);
    List<Descriptor> inText =
        outer.getNestedTypes().stream().filter(type -> !type.getOptions().getMapEntry()).toList();
    if (amongAll.getOptions().getMapEntry()) {
      return typeAt(inText, place);
    }
    if (place < inText.size() && inText.get(place) != amongAll) {
      throw new InvalidProtocolBufferException(
          "its type could be %s or %s. Declare the maps of %s after its nested types"
              .formatted(amongAll.getName(), inText.get(place).getName(), outer.getName()));
    }
    return amongAll;
  }

  private static Descriptor typeAt(List<Descriptor> types, int place) throws IOException {
    if (place < 0 || place >= types.size()) {
      throw new InvalidProtocolBufferException("it names a type that the schema lacks");
    }
    return types.get(place);
  }
}

package winnow.door.message;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import com.squareup.wire.schema.Field;
import com.squareup.wire.schema.Location;
import com.squareup.wire.schema.ProtoType;
import com.squareup.wire.schema.internal.parser.EnumElement;
import com.squareup.wire.schema.internal.parser.FieldElement;
import com.squareup.wire.schema.internal.parser.MessageElement;
import com.squareup.wire.schema.internal.parser.OneOfElement;
import com.squareup.wire.schema.internal.parser.ProtoFileElement;
import com.squareup.wire.schema.internal.parser.ProtoParser;
import com.squareup.wire.schema.internal.parser.TypeElement;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Describes the text of a .proto file as protoc would, as far as reading rows needs. */
final class ProtoText {
  /**
   * A comment, a string, an octal number, or a custom option that has the name of a built-in one.
   */
  private static final Pattern MISREAD =
      Pattern.compile(
          "//[^\\n]*+|(?s:/\\*.*?\\*/)"
              + "|(?<string>\"(?:[^\"\\\\]++|\\\\.)*+\"|'(?:[^'\\\\]++|\\\\.)*+')"
              + "|(?<![\\w.])(?<!\\d[eE][-+])(?<octal>0[0-7]{1,30}+)(?![\\w.])"
              + "|(?<option>\\(\\s*+default\\s*+\\))");

  private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

  private ProtoText() {}

  /**
   * Wire's parser takes octal numbers for decimal and escaped bytes for characters. It gets those
   * numbers in decimal, no comments, and strings in a form that it hands back with their escapes.
   */
  private static String forWire(String text) {
    return MISREAD.matcher(text).replaceAll(token -> Matcher.quoteReplacement(forWire(token)));
  }

  private static String forWire(MatchResult token) {
    if (token.group("string") != null) {
      return ESCAPE
          .matcher(token.group())
          .replaceAll(
              escape ->
                  Matcher.quoteReplacement(
                      "\\\\"
                          + switch (escape.group(1)) {
                            case "\"" -> "042";
                            case "'" -> "047";
                            case "\\" -> "134";
                            default -> escape.group(1);
                          }));
    }
    if (token.group("octal") != null) {
      return new BigInteger(token.group(), 8).toString();
    }
    return token.group("option") != null
        ? "(custom_default)"
        : token.group().replaceAll("[^\\n]", " ");
  }

  /** A descriptor has a string's default as it is, and that of bytes with escapes. */
  private static String defaultValue(FieldElement field, String written) {
    try {
      ByteString bytes = TextFormat.unescapeBytes(written);
      return field.getType().equals("bytes") ? TextFormat.escapeBytes(bytes) : bytes.toStringUtf8();
    } catch (TextFormat.InvalidEscapeSequenceException malformed) {
      throw Mapping.invalid("the default of " + field.getName() + ": " + malformed.getMessage());
    }
  }

  static FileDescriptorProto describe(String name, String text) {
    ProtoFileElement parsed = ProtoParser.Companion.parse(Location.get(name), forWire(text));
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setName(name)
            .setPackage(Objects.toString(parsed.getPackageName(), ""))
            .setSyntax(Objects.toString(parsed.getSyntax(), "proto2"));
    Mapping.require(
        file.getSyntax().matches("proto[23]"), "only proto2 and proto3 are read as text");
    DescriptorProto.Builder types = withTypes(parsed.getTypes());
    return file.addAllMessageType(types.getNestedTypeList())
        .addAllEnumType(types.getEnumTypeList())
        .build();
  }

  private static DescriptorProto.Builder withTypes(List<TypeElement> types) {
    DescriptorProto.Builder outer = DescriptorProto.newBuilder();
    for (TypeElement type : types) {
      if (type instanceof MessageElement message) {
        outer.addNestedType(describe(message));
      } else if (type instanceof EnumElement choices) {
        EnumDescriptorProto.Builder described = outer.addEnumTypeBuilder().setName(type.getName());
        choices
            .getConstants()
            .forEach(
                each ->
                    described.addValueBuilder().setName(each.getName()).setNumber(each.getTag()));
      }
    }
    return outer;
  }

  private static DescriptorProto describe(MessageElement parsed) {
    DescriptorProto.Builder message = withTypes(parsed.getNestedTypes()).setName(parsed.getName());
    addMapEntries(parsed, message);
    parsed.getFields().forEach(field -> message.addField(describe(field)));
    for (OneOfElement choice : parsed.getOneOfs()) {
      int index = message.getOneofDeclCount();
      message.addOneofDeclBuilder().setName(choice.getName());
      choice.getFields().forEach(field -> message.addField(describe(field).setOneofIndex(index)));
    }
    // As protoc does, so that in proto3 such a field can be absent.
    for (int at = 0; at < parsed.getFields().size(); at++) {
      if (parsed.getFields().get(at).getLabel() == Field.Label.OPTIONAL) {
        message.getFieldBuilder(at).setOneofIndex(message.getOneofDeclCount());
        message.addOneofDeclBuilder().setName("_" + parsed.getFields().get(at).getName());
      }
    }
    return message.build();
  }

  /** As protoc does, gives each map a place among the nested types. No column takes its fields. */
  private static void addMapEntries(MessageElement parsed, DescriptorProto.Builder message) {
    Comparator<Location> order =
        Comparator.comparingInt(Location::getLine).thenComparingInt(Location::getColumn);
    int added = 0;
    for (FieldElement field : parsed.getFields()) {
      if (ProtoType.get(field.getType()).isMap()) {
        long typesBefore =
            parsed.getNestedTypes().stream()
                .filter(
                    type ->
                        type instanceof MessageElement
                            && order.compare(type.getLocation(), field.getLocation()) < 0)
                .count();
        message
            .addNestedTypeBuilder((int) typesBefore + added++)
            .setName("_" + field.getName() + "_entry")
            .getOptionsBuilder()
            .setMapEntry(true);
      }
    }
  }

  private static FieldDescriptorProto.Builder describe(FieldElement parsed) {
    ProtoType type = ProtoType.get(parsed.getType());
    FieldDescriptorProto.Builder field =
        FieldDescriptorProto.newBuilder().setName(parsed.getName()).setNumber(parsed.getTag());
    if (type.isMap() || parsed.getLabel() == Field.Label.REPEATED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REPEATED);
      if (!type.isScalar()) {
        // No column takes a list, so the type of its items need not be known.
        return field.setType(FieldDescriptorProto.Type.TYPE_BYTES);
      }
    }
    if (parsed.getLabel() == Field.Label.REQUIRED) {
      field.setLabel(FieldDescriptorProto.Label.LABEL_REQUIRED);
    }
    if (parsed.getDefaultValue() != null) {
      field.setDefaultValue(defaultValue(parsed, parsed.getDefaultValue()));
    }
    return type.isScalar()
        ? field.setType(
            FieldDescriptorProto.Type.valueOf("TYPE_" + parsed.getType().toUpperCase(Locale.ROOT)))
        : field.setTypeName(parsed.getType());
  }
}

package winnow.door.message;

import com.google.protobuf.AnyProto;
import com.google.protobuf.ApiProto;
import com.google.protobuf.DescriptorProtos;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DurationProto;
import com.google.protobuf.EmptyProto;
import com.google.protobuf.FieldMaskProto;
import com.google.protobuf.SourceContextProto;
import com.google.protobuf.StructProto;
import com.google.protobuf.TimestampProto;
import com.google.protobuf.TypeProto;
import com.google.protobuf.WrappersProto;
import com.google.type.CalendarPeriodProto;
import com.google.type.ColorProto;
import com.google.type.DateProto;
import com.google.type.DateTimeProto;
import com.google.type.DayOfWeekProto;
import com.google.type.DecimalProto;
import com.google.type.ExprProto;
import com.google.type.FractionProto;
import com.google.type.IntervalProto;
import com.google.type.LatLngProto;
import com.google.type.LocalizedTextProto;
import com.google.type.MoneyProto;
import com.google.type.MonthProto;
import com.google.type.PhoneNumberProto;
import com.google.type.PostalAddressProto;
import com.google.type.QuaternionProto;
import com.google.type.TimeOfDayProto;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Makes Protobuf's descriptors of .proto files. A file sees the types of all added before it. */
public final class ProtoFiles {
  private static final Pattern BASE64 = Pattern.compile("[\\w+/=\\s]++");

  private static final String CONFLUENT_DECIMAL =
      "syntax = \"proto3\"; package confluent.type; message Decimal { bytes value = 1; uint32 precision = 2; int32 scale = 3; }";

  private final Map<String, FileDescriptor> files = new LinkedHashMap<>();

  /** Begins with the files that producers import without registering them. */
  ProtoFiles() {
    Stream.of(
            AnyProto.getDescriptor(),
            DurationProto.getDescriptor(),
            EmptyProto.getDescriptor(),
            FieldMaskProto.getDescriptor(),
            StructProto.getDescriptor(),
            TimestampProto.getDescriptor(),
            WrappersProto.getDescriptor(),
            DescriptorProtos.getDescriptor(),
            ApiProto.getDescriptor(),
            SourceContextProto.getDescriptor(),
            TypeProto.getDescriptor(),
            CalendarPeriodProto.getDescriptor(),
            ColorProto.getDescriptor(),
            DateProto.getDescriptor(),
            DateTimeProto.getDescriptor(),
            DayOfWeekProto.getDescriptor(),
            DecimalProto.getDescriptor(),
            ExprProto.getDescriptor(),
            FractionProto.getDescriptor(),
            IntervalProto.getDescriptor(),
            LatLngProto.getDescriptor(),
            LocalizedTextProto.getDescriptor(),
            MoneyProto.getDescriptor(),
            MonthProto.getDescriptor(),
            PhoneNumberProto.getDescriptor(),
            PostalAddressProto.getDescriptor(),
            QuaternionProto.getDescriptor(),
            TimeOfDayProto.getDescriptor())
        .forEach(file -> files.put(file.getName(), file));
    add("confluent/type/decimal.proto", CONFLUENT_DECIMAL);
  }

  /**
   * A type of message.
   *
   * @param schema a .proto file, or in Base64 a set of descriptors as protoc writes it
   * @param name may be empty if the file has only one type that no other uses
   */
  public static Descriptor message(String schema, String name) {
    ProtoFiles all = new ProtoFiles();
    FileDescriptor file =
        BASE64.matcher(schema).matches() ? all.addSet(schema) : all.add("schema", schema);
    List<Descriptor> types =
        file.getMessageTypes().stream().flatMap(ProtoFiles::withNested).toList();
    List<Descriptor> found =
        name.isEmpty()
            ? file.getMessageTypes().stream().filter(type -> !isUsed(type, types)).toList()
            : types.stream()
                .filter(type -> ("." + type.getFullName()).endsWith("." + name))
                .toList();
    Mapping.require(
        found.size() == 1,
        "the option message must name one of the schema's types: "
            + types.stream().map(Descriptor::getFullName).toList());
    return found.getFirst();
  }

  private static Stream<Descriptor> withNested(Descriptor type) {
    return Stream.concat(
        Stream.of(type), type.getNestedTypes().stream().flatMap(ProtoFiles::withNested));
  }

  private static boolean isUsed(Descriptor type, List<Descriptor> all) {
    return all.stream()
        .filter(other -> other != type)
        .flatMap(other -> other.getFields().stream())
        .anyMatch(field -> ProtobufFields.isMessage(field) && field.getMessageType() == type);
  }

  FileDescriptor add(String name, String text) {
    return checked(() -> add(ProtoText.describe(name, text.replace("\uFEFF", ""))));
  }

  /** Returns the last file, which protoc puts after those that it imports. */
  private FileDescriptor addSet(String base64) {
    return checked(
        () -> {
          List<FileDescriptor> added = new ArrayList<>();
          for (FileDescriptorProto file :
              FileDescriptorSet.parseFrom(Base64.getMimeDecoder().decode(base64)).getFileList()) {
            added.add(add(file));
          }
          return added.getLast();
        });
  }

  private static FileDescriptor checked(Callable<FileDescriptor> parsing) {
    try {
      return parsing.call();
    } catch (Exception | StackOverflowError malformed) {
      throw Mapping.invalid("the Protobuf schema is invalid: " + malformed.getMessage());
    }
  }

  private FileDescriptor add(FileDescriptorProto file) throws DescriptorValidationException {
    files.remove(file.getName());
    FileDescriptor built =
        FileDescriptor.buildFrom(
            file.toBuilder()
                .clearPublicDependency()
                .clearDependency()
                .addAllDependency(files.keySet())
                .build(),
            files.values().toArray(FileDescriptor[]::new));
    files.put(file.getName(), built);
    return built;
  }
}

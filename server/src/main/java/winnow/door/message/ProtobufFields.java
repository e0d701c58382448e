package winnow.door.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;

/**
 * Reads Protobuf messages of one type. It builds no objects, and passes over the fields that no
 * column takes. As in Protobuf's own readers, the last value of a field counts.
 */
public final class ProtobufFields implements MessageDecoder {
  /**
   * A field of the type.
   *
   * @param inner reads the fields inside it, if any are wanted
   * @param replaced what a value takes the place of: an earlier one, and the rest of its oneof
   */
  private record Member(
      FieldDescriptor declared,
      FieldNode node,
      @Nullable ProtobufFields inner,
      @Nullable ProtobufValue value,
      int wireType,
      FieldNode[] replaced) {}

  private final FieldNode object;
  private final int[] numbers;
  private final Member[] members;

  /** The places of the members that matter also when they are absent. */
  private final int[] neverAbsent;

  /** For each member, the last row that had it. */
  private final long[] seenInRow;

  /** In the outermost type, the named fields that it declares. A sender leaves out unset ones. */
  private final List<FieldNode> declared;

  private long rows;

  public ProtobufFields(Descriptor type, FieldNode object) {
    this.object = object;
    members =
        type.getFields().stream()
            .sorted(Comparator.comparingInt(FieldDescriptor::getNumber))
            .map(field -> member(field, object))
            .toArray(Member[]::new);
    numbers = Arrays.stream(members).mapToInt(member -> member.declared.getNumber()).toArray();
    neverAbsent =
        IntStream.range(0, members.length).filter(at -> isNeverAbsent(members[at])).toArray();
    seenInRow = new long[members.length];
    declared =
        object.path.isEmpty()
            ? object.mapping.fields().stream()
                .filter(field -> !field.outside() && has(type, field.names()))
                .map(field -> object.at(field.names()))
                .toList()
            : List.of();
  }

  private static Member member(FieldDescriptor field, FieldNode object) {
    FieldNode node = object.child(field.getName());
    boolean entered = node.isObject && isMessage(field) && !field.isRepeated();
    OneofDescriptor choice = field.getContainingOneof();
    return new Member(
        field,
        node,
        entered ? new ProtobufFields(field.getMessageType(), node) : null,
        node.takesValue() && !field.isRepeated()
            ? ProtobufValue.of(field, entered ? node.withoutInside() : node)
            : null,
        field.getLiteType().getWireType(),
        (choice == null ? List.of(field) : choice.getFields())
            .stream()
                .filter(other -> other != field || !entered)
                .map(other -> object.child(other.getName()))
                .toArray(FieldNode[]::new));
  }

  private static boolean isNeverAbsent(Member member) {
    FieldDescriptor field = member.declared;
    return field.isRequired()
        || (member.value != null && (!field.hasPresence() || field.hasDefaultValue()));
  }

  static boolean isMessage(FieldDescriptor field) {
    return field.getType() == FieldDescriptor.Type.MESSAGE;
  }

  /** Whether a message of this type can have the field. */
  public static boolean has(Descriptor type, List<String> path) {
    FieldDescriptor field = type.findFieldByName(path.getFirst());
    return field != null
        && (path.size() == 1
            || (isMessage(field) && has(field.getMessageType(), path.subList(1, path.size()))));
  }

  @Override
  public FieldReader open(byte[] message, int from) {
    return FieldReader.ofOne(
        into -> {
          declared.forEach(into.found()::add);
          try {
            read(message, from, message.length, ++rows, into);
          } catch (IOException malformed) {
            throw misfit(malformed);
          }
        });
  }

  static WinnowException misfit(IOException malformed) {
    return new WinnowException(
        ValueErrors.BAD_BINARY,
        "the Protobuf message does not fit its schema: " + malformed.getMessage());
  }

  private void read(byte[] message, int from, int to, long row, FieldValues into)
      throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(message, from, to - from);
    for (int tag = in.readTag(); tag != 0; tag = in.readTag()) {
      int number = WireFormat.getTagFieldNumber(tag);
      int place =
          number <= numbers.length && numbers[number - 1] == number
              ? number - 1
              : Arrays.binarySearch(numbers, number);
      if (place < 0) {
        skip(in, tag, object.unwanted("number " + number), into);
        continue;
      }
      Member member = members[place];
      if (seenInRow[place] == row || member.declared.getContainingOneof() != null) {
        for (FieldNode replaced : member.replaced) {
          into.forget(replaced);
        }
      }
      seenInRow[place] = row;
      if (member.inner == null && member.value == null) {
        skip(in, tag, member.node, into);
      } else if (WireFormat.getTagWireType(tag) != member.wireType) {
        throw new InvalidProtocolBufferException(member.node.path + " has another type");
      } else {
        int start = from + in.getTotalBytesRead();
        if (member.value != null) {
          member.value.read(in, message, from, into);
        } else {
          in.skipField(tag);
          into.enter(member.node);
        }
        if (member.inner != null) {
          member.inner.read(
              message, afterLength(message, start), from + in.getTotalBytesRead(), row, into);
        }
      }
    }
    addDefaults(row, into);
  }

  private static int afterLength(byte[] message, int start) {
    int last = start;
    while (message[last] < 0) {
      last++;
    }
    return last + 1;
  }

  private static void skip(CodedInputStream in, int tag, FieldNode field, FieldValues into)
      throws IOException {
    if (!in.skipField(tag)) {
      throw new InvalidProtocolBufferException("a group ends that never began");
    }
    into.end(field, FieldValues.Held.NESTED);
  }

  private void addDefaults(long row, FieldValues into) throws IOException {
    for (int place : neverAbsent) {
      if (seenInRow[place] != row) {
        Member member = members[place];
        if (member.declared.isRequired()) {
          throw new InvalidProtocolBufferException("it lacks the required " + member.node.path);
        }
        seenInRow[place] = row;
        ProtobufValue.putDefault(member.declared, member.node, into);
      }
    }
  }
}

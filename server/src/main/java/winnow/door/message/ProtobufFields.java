package winnow.door.message;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.Serial;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueErrors;

/**
 * Reads Protobuf messages of one type. It builds no objects, and passes over the fields that no
 * column takes. If a field comes twice, as in messages that were joined, Protobuf's own library
 * merges them first.
 */
public final class ProtobufFields implements MessageDecoder {
  /**
   * A field of the type.
   *
   * @param inner reads the fields inside it, if any are wanted
   * @param value reads it as one value, if a column or a check of the file could want that
   * @param choice the index of the field, or of the first in its oneof
   */
  private record Member(
      FieldDescriptor declared,
      FieldNode node,
      @Nullable ProtobufFields inner,
      @Nullable ProtobufValue value,
      boolean isPlain,
      int wireType,
      int choice) {}

  /** A field, or a oneof, comes a second time. */
  private static final class ComesTwice extends IOException {
    @Serial private static final long serialVersionUID = 1;

    ComesTwice(FieldNode field) {
      super(field.path + " has values of several types");
    }
  }

  private final Descriptor type;

  private final FieldNode object;
  private final int[] numbers;
  private final Member[] members;

  /** The places of the members that matter also when they are absent. */
  private final int[] neverAbsent;

  /** For each member, the last row that had it. */
  private final long[] seenInRow;

  /** The same for each choice. */
  private final long[] chosenInRow;

  /** In the outermost type, the named fields that it declares. A sender leaves out unset ones. */
  private final List<FieldNode> declared;

  private long rows;

  public ProtobufFields(Descriptor type, FieldNode object) {
    this.type = type;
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
    chosenInRow = new long[members.length];
    declared =
        object.path.isEmpty()
            ? object.mapping.fields().stream()
                .filter(field -> !field.outside() && has(type, field.names()))
                .filter(
                    field ->
                        !object.mapping.where().containsKey(field) || isPlain(type, field.names()))
                .map(field -> object.at(field.names()))
                .toList()
            : List.of();
  }

  private static Member member(FieldDescriptor field, FieldNode object) {
    FieldNode node = object.child(field.getName());
    boolean entered = node.isObject && isMessage(field) && !field.isRepeated();
    OneofDescriptor choice = field.getContainingOneof();
    ProtobufValue value =
        field.isRepeated() ? null : ProtobufValue.of(field, entered ? node.withoutInside() : node);
    boolean mayFail = isMessage(field) || field.getType() == FieldDescriptor.Type.ENUM;
    return new Member(
        field,
        node,
        entered ? new ProtobufFields(field.getMessageType(), node) : null,
        node.takesValue() || !mayFail ? value : null,
        value != null,
        field.getLiteType().getWireType(),
        (choice == null ? field : choice.getField(0)).getIndex());
  }

  private static boolean isNeverAbsent(Member member) {
    FieldDescriptor field = member.declared;
    return field.isRequired()
        || (member.value != null
            && member.node.takesValue()
            && (!field.hasPresence() || field.hasDefaultValue()));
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

  /**
   * Whether a field that the type has is one value, in no list, so that it can meet a condition.
   */
  private boolean isPlain(Descriptor outer, List<String> path) {
    FieldDescriptor field = outer.findFieldByName(path.getFirst());
    return !field.isRepeated()
        && (path.size() == 1
            ? ProtobufValue.of(field, object) != null
            : isPlain(field.getMessageType(), path.subList(1, path.size())));
  }

  @Override
  public FieldReader open(byte[] message, int from) {
    return FieldReader.ofOne(
        into -> {
          try {
            readMerged(message, from, into);
          } catch (IOException malformed) {
            throw misfit(malformed);
          }
        });
  }

  private void readMerged(byte[] message, int from, FieldValues into) throws IOException {
    try {
      readRow(message, from, into);
    } catch (ComesTwice joined) {
      byte[] merged =
          DynamicMessage.newBuilder(type)
              .mergeFrom(message, from, message.length - from)
              .buildPartial()
              .toByteArray();
      into.clear();
      readRow(merged, 0, into);
    }
  }

  private void readRow(byte[] message, int from, FieldValues into) throws IOException {
    declared.forEach(into.found()::add);
    read(message, from, message.length, ++rows, into);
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
        skip(in, tag);
        into.end(object.unwanted("number " + number), FieldValues.Held.NESTED);
        continue;
      }
      Member member = members[place];
      if (chosenInRow[member.choice] == row
          && !member.declared.isRepeated()
          && (member.node.isWanted() || member.declared.getContainingOneof() != null)) {
        throw new ComesTwice(member.node);
      }
      chosenInRow[member.choice] = row;
      seenInRow[place] = row;
      boolean fits = WireFormat.getTagWireType(tag) == member.wireType;
      boolean decoded =
          member.value != null && (fits ? into.wants(member.node) : member.node.takesValue());
      if (member.inner == null && !decoded) {
        skip(in, tag);
        into.end(member.node, member.isPlain ? FieldValues.Held.TEXT : FieldValues.Held.NESTED);
      } else if (!fits) {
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
    for (Member member : members) {
      into.declare(member.node);
    }
  }

  private static int afterLength(byte[] message, int start) {
    int last = start;
    while (message[last] < 0) {
      last++;
    }
    return last + 1;
  }

  private static void skip(CodedInputStream in, int tag) throws IOException {
    if (!in.skipField(tag)) {
      throw new InvalidProtocolBufferException("a group ends that never began");
    }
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

package winnow.door.message;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.door.message.FieldValues.Held;

/** Reads a Protobuf field that is one value: a scalar, or a common type such as Timestamp. */
interface ProtobufValue {
  int NANOS_PER_UNIT = 1_000_000_000;

  /** The stream began at {@code message[from]}, and has just given the field's tag. */
  void read(CodedInputStream in, byte[] message, int from, FieldValues into) throws IOException;

  /** Null if the field is not one value. */
  static @Nullable ProtobufValue of(FieldDescriptor declared, FieldNode field) {
    return switch (declared.getType()) {
      case SFIXED32 -> (in, _, _, into) -> into.putLong(field, in.readSFixed32());
      // A producer may have widened the field, and reading 32 bits would cut its value.
      case INT32 -> (in, _, _, into) -> into.putLong(field, withClearSign(in.readInt64(), field));
      case INT64 -> (in, _, _, into) -> into.putLong(field, in.readInt64());
      case SINT32, SINT64 -> (in, _, _, into) -> into.putLong(field, in.readSInt64());
      case SFIXED64 -> (in, _, _, into) -> into.putLong(field, in.readSFixed64());
      case FIXED32 ->
          (in, _, _, into) -> into.putLong(field, Integer.toUnsignedLong(in.readFixed32()));
      case UINT32, UINT64 -> (in, _, _, into) -> putUnsigned(in.readUInt64(), field, into);
      case FIXED64 -> (in, _, _, into) -> putUnsigned(in.readFixed64(), field, into);
      case FLOAT -> (in, _, _, into) -> into.putFloat(field, in.readFloat());
      case DOUBLE -> (in, _, _, into) -> into.putDouble(field, in.readDouble());
      case BOOL -> (in, _, _, into) -> into.putText(field, String.valueOf(in.readBool()));
      case ENUM ->
          (in, _, _, into) -> {
            int number = in.readEnum();
            EnumValueDescriptor value = declared.getEnumType().findValueByNumber(number);
            if (value == null) {
              throw new InvalidProtocolBufferException(field.path + " has no value " + number);
            }
            into.putText(field, value.getName());
          };
      case STRING -> bytes(field, Held.TEXT);
      case BYTES -> bytes(field, Held.BYTES);
      case MESSAGE -> ofCommonType(declared.getMessageType(), field);
      case GROUP -> null;
    };
  }

  /** Some encoders write a negative int32 in five bytes, just as a widened field's value is. */
  private static long withClearSign(long value, FieldNode field) throws IOException {
    if (value >>> (Integer.SIZE - 1) == 1 && field.takesValue()) {
      throw new InvalidProtocolBufferException(
          "the int32 %s could be %d, or %d from a sender that has widened it"
              .formatted(field.path, (int) value, value));
    }
    return value;
  }

  private static void putUnsigned(long value, FieldNode field, FieldValues into) {
    if (value >= 0) {
      into.putLong(field, value);
    } else {
      into.out().putText(Long.toUnsignedString(value));
      into.end(field, Held.NUMBER);
    }
  }

  private static ProtobufValue bytes(FieldNode field, Held held) {
    return (in, message, from, into) -> {
      int length = in.readRawVarint32();
      in.skipRawBytes(length);
      int end = from + in.getTotalBytesRead();
      into.put(field, message, end - length, end, held);
    };
  }

  /** What a scalar is when its sender leaves it out. */
  static void putDefault(FieldDescriptor declared, FieldNode field, FieldValues into) {
    Object value = declared.getDefaultValue();
    switch (declared.getType()) {
      case BYTES ->
          into.put(
              field,
              ((ByteString) value).toByteArray(),
              0,
              ((ByteString) value).size(),
              Held.BYTES);
      case ENUM -> into.putText(field, ((EnumValueDescriptor) value).getName());
      case STRING, BOOL -> into.putText(field, value.toString());
      case FLOAT -> into.putFloat(field, (Float) value);
      case DOUBLE -> into.putDouble(field, (Double) value);
      case UINT32, FIXED32 -> into.putLong(field, Integer.toUnsignedLong((Integer) value));
      case UINT64, FIXED64 -> putUnsigned((Long) value, field, into);
      default -> into.putLong(field, ((Number) value).longValue());
    }
  }

  private static @Nullable ProtobufValue ofCommonType(Descriptor type, FieldNode field) {
    if (type.getFile().getName().equals("google/protobuf/wrappers.proto")) {
      return wrapped(type.findFieldByNumber(1), field);
    }
    return switch (type.getFullName()) {
      case "google.protobuf.Timestamp" -> (in, _, _, into) -> Parts.read(in).putTime(field, into);
      case "google.type.Date" -> (in, _, _, into) -> Parts.read(in).putDate(field, into);
      case "google.type.Money" -> (in, _, _, into) -> Parts.read(in).putMoney(field, into);
      case "google.type.Decimal" -> (in, _, _, into) -> Parts.read(in).putDigits(field, into);
      case "confluent.type.Decimal" -> (in, _, _, into) -> Parts.read(in).putScaled(field, into);
      default -> null;
    };
  }

  private static ProtobufValue wrapped(FieldDescriptor only, FieldNode field) {
    ProtobufValue value = Objects.requireNonNull(of(only, field));
    int expectedTag = Parts.FIRST | only.getLiteType().getWireType();
    return (in, message, from, into) -> {
      int outer = in.pushLimit(in.readRawVarint32());
      if (in.isAtEnd()) {
        putDefault(only, field, into);
      }
      while (!in.isAtEnd()) {
        if (in.readTag() != expectedTag) {
          throw new InvalidProtocolBufferException(field.path + " has another type");
        }
        into.forget(field);
        value.read(in, message, from, into);
      }
      in.popLimit(outer);
    };
  }

  /** The three fields of a common type. The first is a number or bytes. */
  record Parts(byte[] bytes, long first, long second, long third) {
    private static final int FIRST = 1 << 3;
    private static final int SECOND = 2 << 3;
    private static final int THIRD = 3 << 3;
    private static final byte[] NONE = {};

    static Parts read(CodedInputStream in) throws IOException {
      int outer = in.pushLimit(in.readRawVarint32());
      byte[] bytes = NONE;
      long first = 0;
      long second = 0;
      long third = 0;
      while (!in.isAtEnd()) {
        switch (in.readTag()) {
          case FIRST | WireFormat.WIRETYPE_LENGTH_DELIMITED -> bytes = in.readByteArray();
          case FIRST -> first = in.readInt64();
          case SECOND -> second = in.readInt64();
          case THIRD -> third = in.readInt32();
          default ->
              throw new InvalidProtocolBufferException(
                  "a time, date or decimal has an unknown field");
        }
      }
      in.popLimit(outer);
      return new Parts(bytes, first, second, third);
    }

    void putTime(FieldNode field, FieldValues into) throws IOException {
      if (second < 0 || second >= NANOS_PER_UNIT || bytes.length > 0) {
        throw new InvalidProtocolBufferException(field.path + " is no Timestamp");
      }
      ValueText.time(first, second, true, into.out());
      into.end(field, Held.INSTANT);
    }

    void putDate(FieldNode field, FieldValues into) {
      into.out().putDecimal(first, 4);
      into.out().put('-');
      into.out().putDecimal(second, 2);
      into.out().put('-');
      into.out().putDecimal(third, 2);
      into.end(field, Held.TEXT);
    }

    void putMoney(FieldNode field, FieldValues into) {
      into.out()
          .putText(
              BigDecimal.valueOf(second)
                  .add(BigDecimal.valueOf(third, 9).stripTrailingZeros())
                  .toPlainString());
      into.end(field, Held.DECIMAL);
    }

    void putDigits(FieldNode field, FieldValues into) {
      into.out().put(bytes.length == 0 ? new byte[] {'0'} : bytes);
      into.end(field, Held.DECIMAL);
    }

    void putScaled(FieldNode field, FieldValues into) {
      into.putDecimal(field, bytes, bytes.length, (int) third);
    }
  }
}

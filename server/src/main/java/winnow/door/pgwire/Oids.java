package winnow.door.pgwire;

import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import winnow.base.row.ColumnBuilder;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.door.session.Argument;

/**
 * PostgreSQL's numbers for types. A parameter of a type that Winnow lacks is taken as its text. So
 * is an array, which the query reads as its type.
 */
final class Oids {
  private static final int UNKNOWN = 705;
  private static final int NAME = 19;
  private static final int OID = 26;
  private static final int NAME_ARRAY = 1003;
  private static final int OID_ARRAY = 1028;
  private static final int MODIFIER_BASE = 4;
  private static final Map<Integer, Type> TYPES = new HashMap<>();
  private static final Map<Integer, Type> ARRAYS = new HashMap<>();
  private static final BitSet KNOWN = new BitSet();

  static {
    for (Kind kind : Kind.values()) {
      KNOWN.set(kind.oid());
      TYPES.put(kind.oid(), Type.of(kind));
      ARRAYS.put(Type.arrayOf(kind).oid(), Type.arrayOf(kind));
    }
  }

  private Oids() {}

  /** The type that a client declared, or null if it left that open. */
  static @Nullable Type declared(int oid) {
    if (oid == 0 || oid == UNKNOWN) {
      return null;
    }
    return oid == OID ? Type.INT8 : TYPES.getOrDefault(oid, ARRAYS.getOrDefault(oid, Type.TEXT));
  }

  /**
   * A binary argument in a form that the type from {@link #declared} reads. Only the declared type
   * says what its bytes mean.
   */
  static Argument readable(int oid, Argument argument) {
    byte[] bytes = argument.bytes();
    if (bytes == null || oid == NAME || KNOWN.get(Math.max(0, oid))) {
      return argument;
    }
    int elementOid = elementOid(oid);
    return Argument.text(
        elementOid == 0
            ? text(oid, argument)
            : arrayText(elementOid, new Body(bytes, argument.from(), argument.to())));
  }

  /** The type of an array's elements, or 0 if this is no array that can be read. */
  private static int elementOid(int oid) {
    Type element = ARRAYS.getOrDefault(oid, Type.TEXT).element();
    return switch (oid) {
      case NAME_ARRAY -> NAME;
      case OID_ARRAY -> OID;
      default -> element == null ? 0 : element.oid();
    };
  }

  private static String arrayText(int elementOid, Body array) {
    int dimensions = array.int32();
    array.int32();
    int sentOid = array.int32();
    if (sentOid != elementOid) {
      throw new WinnowException(
          new SqlState("42804"),
          "binary data has array element type %d instead of expected %d"
              .formatted(sentOid, elementOid));
    }
    if (dimensions != 0 && dimensions != 1) {
      throw new WinnowException(
          SqlState.NOT_SUPPORTED,
          "a binary array of " + dimensions + " dimensions is not supported");
    }
    StringJoiner text = new StringJoiner(",", "{", "}");
    if (dimensions == 1) {
      int count = array.int32();
      array.int32();
      for (int i = 0; i < count; i++) {
        Argument element = array.argument(true);
        text.add(element.bytes() == null ? "NULL" : quote(text(elementOid, element)));
      }
    }
    array.finish();
    return text.toString();
  }

  private static String quote(String element) {
    return '"' + element.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private static String text(int oid, Argument value) {
    Type type = oid == OID ? Type.INT4 : oid == NAME ? Type.TEXT : TYPES.get(oid);
    if (type == null) {
      throw unsupported(oid);
    }
    ColumnBuilder column = new ColumnBuilder(type.form(), 1);
    value.addTo(column, ValueReader.binary(type));
    return oid == OID
        ? Integer.toUnsignedString((int) ValueWriter.longAt(column.build(), 0))
        : ValueWriter.text(type, ZoneOffset.UTC).string(column.build(), 0);
  }

  private static WinnowException unsupported(int oid) {
    return new WinnowException(
        SqlState.NOT_SUPPORTED,
        "a binary parameter of the type with OID " + oid + " is not supported");
  }

  /** The size of every value, or -1 if it varies. */
  static int length(Type type) {
    return switch (type.kind()) {
      case BOOL -> 1;
      case INT2 -> 2;
      case INT4, FLOAT4, DATE -> 4;
      case INT8, FLOAT8, TIMESTAMP, TIMESTAMPTZ -> 8;
      case UUID, INTERVAL -> 16;
      case NUMERIC, TEXT, VARCHAR, CHAR, BYTEA -> -1;
    };
  }

  static int modifier(Type type) {
    if (type.precision() == Type.ANY || type.element() != null) {
      return -1;
    }
    if (type.kind() != Kind.NUMERIC) {
      return type.precision() + MODIFIER_BASE;
    }
    return type.scale() == Type.ANY ? -1 : (type.precision() << 16 | type.scale()) + MODIFIER_BASE;
  }
}

package winnow.base.row;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A SQL type.
 *
 * @param precision digits of a numeric or characters of a varchar or char, else {@link #ANY}
 * @param scale digits after a numeric's point; {@link #ANY} when each value has its own
 */
public record Type(Kind kind, int precision, int scale) {
  public static final int ANY = -1;
  public static final int MAX_LONG_DIGITS = 18;
  public static final int MAX_STORED_DIGITS = 38;

  public static final Type BOOL = of(Kind.BOOL);
  public static final Type INT2 = of(Kind.INT2);
  public static final Type INT4 = of(Kind.INT4);
  public static final Type INT8 = of(Kind.INT8);
  public static final Type NUMERIC = of(Kind.NUMERIC);
  public static final Type FLOAT4 = of(Kind.FLOAT4);
  public static final Type FLOAT8 = of(Kind.FLOAT8);
  public static final Type TEXT = of(Kind.TEXT);
  public static final Type UUID = of(Kind.UUID);
  public static final Type DATE = of(Kind.DATE);
  public static final Type TIMESTAMP = of(Kind.TIMESTAMP);
  public static final Type TIMESTAMPTZ = of(Kind.TIMESTAMPTZ);
  public static final Type BYTEA = of(Kind.BYTEA);
  public static final Type INTERVAL = of(Kind.INTERVAL);

  /** An array's scale is this, less the ordinal of its elements' kind. */
  private static final int ARRAY = -2;

  public static final Type TEXT_ARRAY = arrayOf(Kind.TEXT);

  /** A text such as "1 2" in a result from pg_catalog. Only clients tell it from other text. */
  public static final Type INT2_VECTOR = new Type(Kind.TEXT, ANY, 0);

  /** The same for an array of the catalog's names. */
  public static final Type NAME_ARRAY = new Type(Kind.TEXT, 63, TEXT_ARRAY.scale);

  /** Which {@link Column} a builder of this type makes. */
  public enum Form {
    LONG,
    BYTES,
    OBJECT
  }

  public static Type of(Kind kind) {
    return new Type(kind, ANY, ANY);
  }

  public static Type numeric(int precision, int scale) {
    return new Type(Kind.NUMERIC, precision, scale);
  }

  /** An array of one dimension, held as its text. Only queries make one. */
  public static Type arrayOf(Kind element) {
    return new Type(Kind.TEXT, ANY, ARRAY - element.ordinal());
  }

  /** The type of an array's elements; null for any other type. */
  public @Nullable Type element() {
    return kind == Kind.TEXT && scale <= ARRAY ? of(Kind.values()[ARRAY - scale]) : null;
  }

  public int oid() {
    Type element = element();
    return element == null
        ? (kind == Kind.TEXT && scale == 0 ? 22 : kind.oid())
        : switch (element.kind) {
          case BOOL -> 1000;
          case BYTEA -> 1001;
          case INT2 -> 1005;
          case INT4 -> 1007;
          case TEXT -> precision == ANY ? 1009 : 1003;
          case CHAR -> 1014;
          case VARCHAR -> 1015;
          case INT8 -> 1016;
          case FLOAT4 -> 1021;
          case FLOAT8 -> 1022;
          case TIMESTAMP -> 1115;
          case DATE -> 1182;
          case TIMESTAMPTZ -> 1185;
          case INTERVAL -> 1187;
          case NUMERIC -> 1231;
          case UUID -> 2951;
        };
  }

  /** As 1.0 and 1.00 do, or 0 and -0, or a day and 24 hours, or chars of two lengths. */
  public boolean equalsMayDiffer() {
    return kind.isFloat()
        || kind == Kind.INTERVAL
        || (kind == Kind.CHAR && precision == ANY)
        || (kind == Kind.NUMERIC && scale == ANY);
  }

  /** Whether every value of another type is one of this, with the same digits or characters. */
  public boolean holdsAllOf(Type other) {
    return switch (kind) {
      case INT4 -> other.kind == Kind.INT2 || other.kind == Kind.INT4;
      case INT8 -> other.kind.isInteger();
      case NUMERIC -> other.kind == kind && other.scale == scale && other.precision <= precision;
      case TEXT, VARCHAR ->
          (other.kind == Kind.TEXT || other.kind == Kind.VARCHAR)
              && (precision == ANY || (other.precision != ANY && other.precision <= precision));
      default -> equals(other);
    };
  }

  /** A table's columns are always LONG or BYTES. */
  public Form form() {
    return switch (kind) {
      case BOOL, INT2, INT4, INT8, FLOAT4, FLOAT8, DATE, TIMESTAMP, TIMESTAMPTZ -> Form.LONG;
      case TEXT, VARCHAR, CHAR, UUID, BYTEA -> Form.BYTES;
      case INTERVAL -> Form.OBJECT;
      case NUMERIC -> {
        if (precision == ANY || scale == ANY || precision > MAX_STORED_DIGITS) {
          yield Form.OBJECT;
        }
        yield precision <= MAX_LONG_DIGITS ? Form.LONG : Form.BYTES;
      }
    };
  }

  @Override
  public String toString() {
    if (precision == ANY) {
      return kind.sqlName();
    }
    return kind.sqlName() + "(" + precision + (scale == ANY ? "" : "," + scale) + ")";
  }
}

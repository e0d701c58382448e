package winnow.base.value;

import java.time.ZoneId;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/** The errors of bad values, with PostgreSQL's codes and wording. */
public final class ValueErrors {
  public static final SqlState LOSES_PART = new SqlState("22000");
  public static final SqlState TOO_LONG = new SqlState("22001");
  public static final SqlState BAD_DATETIME = new SqlState("22007");
  public static final SqlState DATETIME_OVERFLOW = new SqlState("22008");
  public static final SqlState BAD_ENCODING = new SqlState("22021");
  public static final SqlState BAD_BINARY = new SqlState("22P03");

  private ValueErrors() {}

  static WinnowException syntax(Kind kind, byte[] bytes, int from, int to) {
    return syntax(kind, bytes, from, to, null);
  }

  static WinnowException syntax(Kind kind, byte[] bytes, int from, int to, @Nullable String hint) {
    boolean time =
        kind == Kind.DATE
            || kind == Kind.TIMESTAMP
            || kind == Kind.TIMESTAMPTZ
            || kind == Kind.INTERVAL;
    String name = kind == Kind.TIMESTAMP ? "timestamp" : kind.sqlName();
    return new WinnowException(
        time ? BAD_DATETIME : SqlState.INVALID_TEXT,
        "invalid input syntax for type " + name + ": " + Bytes.quoted(bytes, from, to),
        hint);
  }

  static WinnowException range(Kind kind, byte[] bytes, int from, int to) {
    return new WinnowException(
        SqlState.OUT_OF_RANGE,
        "value " + Bytes.quoted(bytes, from, to) + " is out of range for type " + kind.sqlName());
  }

  public static WinnowException numericOverflow(Type type) {
    int whole = type.precision() - type.scale();
    return new WinnowException(
        SqlState.OUT_OF_RANGE,
        "numeric field overflow",
        "A field with precision %d, scale %d must round to an absolute value less than %s."
            .formatted(type.precision(), type.scale(), whole == 0 ? "1" : "10^" + whole));
  }

  /** Refuses a value of which a key's column would lose a part, such as "the time of day". */
  public static WinnowException keyLoss(Type column, String part) {
    return new WinnowException(
        LOSES_PART,
        "a key column of type " + column + " would lose " + part,
        "Different keys could become one. Send what the column holds exactly, or use a type that keeps all of it.");
  }

  public static WinnowException ambiguousKey(ZoneId zone) {
    return new WinnowException(
        LOSES_PART,
        "this time in a key is ambiguous: the clocks of " + zone + " show it twice or never",
        "Give its offset, as in 2026-10-25 01:30:00+01.");
  }

  static WinnowException notFinite() {
    return new WinnowException(
        SqlState.NOT_SUPPORTED, "NaN and Infinity are not supported for type numeric");
  }

  static WinnowException binary(Kind kind) {
    return new WinnowException(
        BAD_BINARY, "incorrect binary data format for type " + kind.sqlName());
  }
}

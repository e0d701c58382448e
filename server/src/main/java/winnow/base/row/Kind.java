package winnow.base.row;

/** A SQL type without its modifiers. Each constant says how a column holds its values. */
public enum Kind {
  /** A long, 0 or 1. */
  BOOL("boolean", 16),
  INT2("smallint", 21),
  INT4("integer", 23),
  INT8("bigint", 20),
  /**
   * The unscaled value at the type's scale. Tables hold a long up to 18 digits, and 16 bytes of
   * big-endian two's complement above. A computed column may use either form at any precision, or
   * BigDecimals, each with its own display scale.
   */
  NUMERIC("numeric", 1700),
  /** A long: the bits of the value widened to a double. */
  FLOAT4("real", 700),
  /** A long: the bits of the double. */
  FLOAT8("double precision", 701),
  /** UTF-8 bytes. */
  TEXT("text", 25),
  VARCHAR("character varying", 1043),
  /** UTF-8 bytes, padded with spaces to the type's length. */
  CHAR("character", 1042),
  /** 16 bytes. */
  UUID("uuid", 2950),
  /** A long: days since 1970-01-01. The largest and smallest long are the infinities. */
  DATE("date", 1082),
  /** A long: microseconds since 1970-01-01. The largest and smallest long are the infinities. */
  TIMESTAMP("timestamp without time zone", 1114),
  /** As TIMESTAMP, in UTC. */
  TIMESTAMPTZ("timestamp with time zone", 1184),
  BYTEA("bytea", 17),
  /** {@link Interval} objects. Computed only: no table holds one. */
  INTERVAL("interval", 1186);

  private final String sqlName;
  private final int oid;

  Kind(String sqlName, int oid) {
    this.sqlName = sqlName;
    this.oid = oid;
  }

  public String sqlName() {
    return sqlName;
  }

  /** PostgreSQL's number for this type. */
  public int oid() {
    return oid;
  }

  public boolean isInteger() {
    return this == INT2 || this == INT4 || this == INT8;
  }

  public boolean isFloat() {
    return this == FLOAT4 || this == FLOAT8;
  }

  public boolean isNumber() {
    return isInteger() || isFloat() || this == NUMERIC;
  }

  /** A date or a timestamp, but not an interval. */
  public boolean isTime() {
    return this == DATE || this == TIMESTAMP || this == TIMESTAMPTZ;
  }

  public boolean isText() {
    return this == TEXT || this == VARCHAR || this == CHAR;
  }
}

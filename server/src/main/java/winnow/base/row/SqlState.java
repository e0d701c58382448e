package winnow.base.row;

/** An error's SQLSTATE. Codes particular to one package are made there. */
public record SqlState(String code) {
  /** A node did not answer, or there is no majority. Retrying is safe, on any node. */
  public static final SqlState UNAVAILABLE = new SqlState("57P03");

  /** A write may or may not have been stored. Sending it again is safe. */
  public static final SqlState OUTCOME_UNKNOWN = new SqlState("40003");

  /** Stored bytes failed their checksum, or are missing. */
  public static final SqlState DATA_CORRUPTED = new SqlState("XX001");

  public static final SqlState INTERNAL = new SqlState("XX000");
  public static final SqlState IO_ERROR = new SqlState("58030");
  public static final SqlState OUT_OF_MEMORY = new SqlState("53200");
  public static final SqlState LIMIT_EXCEEDED = new SqlState("54000");
  public static final SqlState CANCELED = new SqlState("57014");
  public static final SqlState NOT_SUPPORTED = new SqlState("0A000");
  public static final SqlState PROTOCOL_VIOLATION = new SqlState("08P01");
  public static final SqlState SYNTAX_ERROR = new SqlState("42601");
  public static final SqlState UNDEFINED_TABLE = new SqlState("42P01");
  public static final SqlState UNDEFINED_COLUMN = new SqlState("42703");
  public static final SqlState UNDEFINED_FUNCTION = new SqlState("42883");
  public static final SqlState UNDEFINED_OBJECT = new SqlState("42704");
  public static final SqlState DUPLICATE_TABLE = new SqlState("42P07");
  public static final SqlState DUPLICATE_COLUMN = new SqlState("42701");
  public static final SqlState DUPLICATE_OBJECT = new SqlState("42710");
  public static final SqlState DATATYPE_MISMATCH = new SqlState("42804");
  public static final SqlState INSUFFICIENT_PRIVILEGE = new SqlState("42501");
  public static final SqlState WRONG_STATE = new SqlState("55000");
  public static final SqlState INVALID_PARAMETER = new SqlState("22023");
  public static final SqlState INVALID_TEXT = new SqlState("22P02");
  public static final SqlState OUT_OF_RANGE = new SqlState("22003");
  public static final SqlState DIVISION_BY_ZERO = new SqlState("22012");
  public static final SqlState NOT_NULL_VIOLATION = new SqlState("23502");
  public static final SqlState UNDEFINED_PARAMETER = new SqlState("42P02");
  public static final SqlState TOO_MANY_COLUMNS = new SqlState("54011");
  public static final SqlState TOO_COMPLEX = new SqlState("54001");
  public static final SqlState CROWDED = new SqlState("53000");
  public static final SqlState DISK_FULL = new SqlState("53100");
  public static final SqlState BAD_WINDOW = new SqlState("42P20");
  public static final SqlState NAME_TOO_LONG = new SqlState("42622");
  public static final SqlState BAD_PASSWORD = new SqlState("28P01");
  public static final SqlState BAD_FILE = new SqlState("22P04");
}

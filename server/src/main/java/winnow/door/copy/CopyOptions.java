package winnow.door.copy;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The options of a COPY.
 *
 * @param forceQuote like the other two lists, names of columns or {@link #ALL}
 */
public record CopyOptions(
    Format format,
    byte delimiter,
    String nullText,
    Header header,
    byte quote,
    byte escape,
    Quoting quoting,
    List<String> forceQuote,
    List<String> forceNotNull,
    List<String> forceNull) {
  /** Stands for every column. No column has an empty name. */
  public static final String ALL = "";

  private static final Set<String> CSV_ONLY =
      Set.of("quote", "escape", "force_quote", "force_not_null", "force_null");
  private static final Set<String> NOT_BINARY = Set.of("delimiter", "null", "header", "quoting");
  private static final Set<String> UTF8_NAMES = Set.of("utf8", "utf-8", "unicode");
  private static final Set<String> ANY_FORMAT = Set.of("format", "encoding", "freeze");

  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** Where the quotes of CSV count. */
  public enum Quoting {
    /** Anywhere in a value, as in PostgreSQL. */
    ANYWHERE,
    /** Around a whole value, as in RFC 4180 and spreadsheets. Any other quote is text. */
    AROUND,
    NOWHERE,
    /**
     * Between tabs or bars, programs write values with quotes, with backslashes or with neither. A
     * value that these would read differently is refused, unless only one reading makes sense.
     */
    UNSTATED
  }

  /** What the first line is. */
  public enum Header {
    NONE,
    PRESENT,
    /** It must name the statement's columns, in their order. */
    MATCH,
    /** It says which columns the lines hold. */
    NAMES
  }

  /** Checks options given by lower-case name, each with no value, one, or a list of columns. */
  public static CopyOptions of(Map<String, List<String>> given) {
    String quoting = word(given, "quoting", "postgres");
    Format format =
        quoting.equals("backslash") ? Format.TEXT : format(word(given, "format", "text"));
    boolean csv = format == Format.CSV;
    for (String name : given.keySet()) {
      if (CSV_ONLY.contains(name)) {
        require(csv, "COPY " + name + " is available only in CSV mode");
      } else if (NOT_BINARY.contains(name)) {
        require(format != Format.BINARY, "cannot specify " + name + " in BINARY mode");
      } else if (!ANY_FORMAT.contains(name)) {
        throw new WinnowException(SqlState.SYNTAX_ERROR, "option \"" + name + "\" not recognized");
      }
    }
    String encoding = word(given, "encoding", "utf8");
    require(
        UTF8_NAMES.contains(encoding),
        "COPY encoding \"" + encoding + "\" is not supported: convert the data to UTF-8");
    byte quote = character(given, "quote", '"');
    byte delimiter = character(given, "delimiter", csv ? ',' : '\t');
    String nullText = value(given, "null", csv ? "" : "\\N");
    require(
        csv ? delimiter != quote : "\\.abcdefghijklmnopqrstuvwxyz0123456789".indexOf(delimiter) < 0,
        "COPY delimiter cannot be \"" + (char) delimiter + "\"");
    require(
        nullText.chars().noneMatch(c -> c == delimiter || isLineEnd(c) || (csv && c == quote)),
        "COPY null representation cannot hold the delimiter, the quote or a line end");
    return new CopyOptions(
        format,
        delimiter,
        nullText,
        header(given.containsKey("header") ? word(given, "header", "true") : "false"),
        quote,
        character(given, "escape", (char) quote),
        quoting(quoting, csv, delimiter),
        given.getOrDefault("force_quote", List.of()),
        given.getOrDefault("force_not_null", List.of()),
        given.getOrDefault("force_null", List.of()));
  }

  /** For each column, whether an option's list covers it. */
  static boolean[] covered(List<String> option, List<String> columns) {
    for (String name : option) {
      if (!name.equals(ALL) && !columns.contains(name)) {
        throw new WinnowException(
            SqlState.UNDEFINED_COLUMN, "column \"" + name + "\" is not referenced by COPY");
      }
    }
    boolean[] covered = new boolean[columns.size()];
    for (int i = 0; i < covered.length; i++) {
      covered[i] = option.contains(ALL) || option.contains(columns.get(i));
    }
    return covered;
  }

  static boolean isLineEnd(int c) {
    return c == '\n' || c == '\r';
  }

  private static Format format(String name) {
    return switch (name) {
      case "text" -> Format.TEXT;
      case "csv" -> Format.CSV;
      case "binary" -> Format.BINARY;
      default ->
          throw new WinnowException(
              SqlState.INVALID_PARAMETER, "COPY format \"" + name + "\" not recognized");
    };
  }

  private static Quoting quoting(String name, boolean csv, byte delimiter) {
    require(
        csv || name.equals("postgres") || name.equals("backslash"),
        "COPY quoting " + name + " is available only in CSV mode");
    return switch (name) {
      case "postgres", "backslash" -> Quoting.ANYWHERE;
      case "csv" -> Quoting.AROUND;
      case "none" -> Quoting.NOWHERE;
      case "auto" -> delimiter == '\t' || delimiter == '|' ? Quoting.UNSTATED : Quoting.AROUND;
      default ->
          throw new WinnowException(
              SqlState.INVALID_PARAMETER, "quoting is auto, csv, none, backslash or postgres");
    };
  }

  private static Header header(String choice) {
    return switch (choice) {
      case "true", "on", "1" -> Header.PRESENT;
      case "false", "off", "0" -> Header.NONE;
      case "match" -> Header.MATCH;
      case "names" -> Header.NAMES;
      default ->
          throw new WinnowException(
              SqlState.SYNTAX_ERROR, "header requires a Boolean value, \"match\" or \"names\"");
    };
  }

  private static byte character(Map<String, List<String>> given, String name, char fallback) {
    String text = value(given, name, String.valueOf(fallback));
    require(
        text.length() == 1 && text.charAt(0) > 0 && text.charAt(0) < 0x80,
        "COPY " + name + " must be a single one-byte character");
    require(!isLineEnd(text.charAt(0)), "COPY " + name + " cannot be newline or carriage return");
    return (byte) text.charAt(0);
  }

  private static String word(Map<String, List<String>> given, String name, String fallback) {
    return value(given, name, fallback).toLowerCase(Locale.ROOT);
  }

  private static String value(Map<String, List<String>> given, String name, String fallback) {
    List<String> values = given.get(name);
    if (values == null || (values.isEmpty() && name.equals("header"))) {
      return fallback;
    }
    if (values.size() != 1) {
      throw new WinnowException(SqlState.SYNTAX_ERROR, name + " requires one parameter");
    }
    return values.getFirst();
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new WinnowException(SqlState.NOT_SUPPORTED, message);
    }
  }
}

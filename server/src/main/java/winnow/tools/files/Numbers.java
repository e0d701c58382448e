package winnow.tools.files;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.Kind;
import winnow.base.row.Type;

/**
 * Restates one file's numbers without separators. A file has one decimal mark: the user's, or the
 * one that some number can only be read with. 1,234 is never guessed, and nothing is rounded
 * unasked.
 */
final class Numbers {
  private static final Pattern WITH_POINT = written(",", "\\.");
  private static final Pattern WITH_COMMA = written(".", ",");
  private static final Pattern SHORTENED =
      Pattern.compile("-?\\d(?:[.,]\\d{1,6})?E\\+(?:1[1-9]|[2-9]\\d)");
  private static final String SAY_WHICH =
      "Say --decimal-mark . or --decimal-mark , for the whole file.";

  private final boolean round;
  private final boolean commaLikely;

  /** Never changes once it is known. */
  private volatile char mark;

  Numbers(Reading reading, char formatsMark) {
    this.round = reading.round;
    this.commaLikely = formatsMark == ',';
    this.mark = formatsMark == '.' ? '.' : reading.decimalMark == null ? 0 : reading.decimalMark;
  }

  private static Pattern written(String separator, String mark) {
    String groups = "[1-9]\\d{0,2}(?:[" + separator + " '\\u00a0\\u202f\\u2019]\\d{3})+";
    return Pattern.compile("([-+\\u2212]?)(" + groups + "|\\d*)(?:" + mark + "(\\d*))?");
  }

  /** Notes the mark if this number has only one reading. */
  void learn(String value) {
    if (mark == 0) {
      boolean point = WITH_POINT.matcher(value).matches();
      if (point != WITH_COMMA.matcher(value).matches()) {
        mark = point ? '.' : ',';
      }
    }
  }

  /** Whether {@link #clean} leaves it as it is, now and later. Safe from any thread. */
  boolean isPlain(CharSequence value, Type type) {
    int decimals = plainDecimals(value);
    int scale = scale(type);
    return decimals == 0
        || (decimals > 0 && mark == '.' && (scale == Type.ANY || decimals <= scale));
  }

  private static int scale(Type type) {
    return type.kind().isInteger() ? 0 : type.kind() == Kind.NUMERIC ? type.scale() : Type.ANY;
  }

  String clean(String value, Type type) {
    int decimals = plainDecimals(value);
    String plain = value;
    if (decimals < 0 || (decimals > 0 && mark != '.')) {
      plain = withoutSeparators(value, type);
      decimals = plainDecimals(plain);
    }
    int scale = scale(type);
    return scale == Type.ANY || (decimals >= 0 && decimals <= scale)
        ? plain
        : fitted(plain, value, scale);
  }

  /** The digits after the point, if it has only a sign, digits and one point; else -1. */
  private static int plainDecimals(CharSequence value) {
    int point = -1;
    for (int i = 0; i < value.length(); i++) {
      char c = value.charAt(i);
      if (c == '.' && point < 0) {
        point = i;
      } else if ((c < '0' || c > '9') && (c != '-' || i > 0)) {
        return -1;
      }
    }
    return point < 0 ? 0 : value.length() - point - 1;
  }

  private String withoutSeparators(String value, Type type) {
    if (!type.kind().isFloat()) {
      refuseIfShortened(value);
    }
    learn(value);
    if (mark == 0
        && (value.contains(",") || (commaLikely && value.contains(".")))
        && WITH_COMMA.matcher(value).matches()) {
      throw Problems.of(
          "\"" + value + "\" could have a decimal mark or a thousands separator", SAY_WHICH);
    }
    Matcher parts = (mark == ',' ? WITH_COMMA : WITH_POINT).matcher(value);
    if (!parts.matches()) {
      if ((mark == ',' ? WITH_POINT : WITH_COMMA).matcher(value).matches()) {
        throw Problems.of(
            "\"" + value + "\" does not fit the file's decimal mark (" + mark + ")", SAY_WHICH);
      }
      return value;
    }
    // Once 1.234 has been read with a point, a later 1,5 contradicts it.
    mark = mark == 0 && parts.group(3) != null ? '.' : mark;
    String sign = parts.group(1).isEmpty() || parts.group(1).equals("+") ? "" : "-";
    return sign
        + parts.group(2).replaceAll("\\D", "")
        + (parts.group(3) == null ? "" : "." + parts.group(3));
  }

  /** What is no number at all goes on, for the server to name. */
  private String fitted(String plain, String value, int scale) {
    BigDecimal number;
    try {
      number = new BigDecimal(plain).stripTrailingZeros();
    } catch (NumberFormatException notANumber) {
      return plain;
    }
    if (number.scale() > scale && !(round && scale > 0)) {
      throw Problems.of(
          "\"" + value + "\" has more than the column's " + scale + " decimals",
          scale > 0
              ? "Say --round to round it, or use a column with more decimals."
              : "Use a numeric column with decimals.");
    }
    return scale == 0 && number.scale() > -Type.MAX_STORED_DIGITS ? number.toPlainString() : plain;
  }

  /**
   * A spreadsheet shows, and saves, numbers of 12 digits or more as 1.23457E+15. Keys that differed
   * become one.
   */
  static void refuseIfShortened(String value) {
    if (mayBeShortened(value) && SHORTENED.matcher(value).matches()) {
      throw Problems.of(
          "\"" + value + "\" looks like a number that a spreadsheet has shortened",
          "Its digits are lost. Save the column as text.");
    }
  }

  static boolean mayBeShortened(CharSequence value) {
    return value.length() > 3 && value.charAt(value.length() - 3) == '+';
  }
}

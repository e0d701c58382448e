package winnow.tools.files;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.Doubts;
import winnow.door.copy.KeyCheck;

/**
 * Restates one file's numbers without separators. A file has one decimal mark: the user's, or the
 * one that some number can only be read with. 1,234 is never guessed, and nothing is rounded
 * unasked.
 */
final class Numbers {
  private static final Pattern WITH_POINT = written(",", "\\.");
  private static final Pattern WITH_COMMA = written(".", ",");
  private static final String SAY_WHICH =
      "Say --decimal-mark . or --decimal-mark , for the whole file.";

  private final boolean round;
  private final boolean commaLikely;

  /** Never changes once it is known. */
  private volatile char mark;

  /** The number, such as 1.234, for whose sake alone the mark is a point. */
  private @Nullable String assumed;

  /**
   * What is known of a file's decimal mark before its numbers are read.
   *
   * @param mark 0 if nothing has shown it
   * @param commaLikely whether a point must then not be assumed
   */
  record Known(char mark, boolean commaLikely) {
    static final Known NOTHING = new Known((char) 0, false);
  }

  Numbers(Reading reading, Records file, Known known) {
    this.round = reading.round;
    this.commaLikely = known.commaLikely || file.hintsAtDecimalComma();
    this.mark = reading.decimalMark == null ? known.mark : reading.decimalMark;
  }

  private static Pattern written(String separator, String mark) {
    String groups = "[1-9]\\d{0,2}(?:[" + separator + " '\\u00a0\\u202f\\u2019]\\d{3})+";
    return Pattern.compile("([-+\\u2212]?)(" + groups + "|\\d*)(?:" + mark + "(\\d*))?");
  }

  /** Notes the mark if this number has only one reading. */
  void learn(String value) {
    if (mark == 0) {
      mark = markOf(value);
    }
  }

  /** The only decimal mark that a value can be read with, or else 0. */
  static char markOf(String value) {
    if (value.indexOf('.') < 0 && value.indexOf(',') < 0) {
      return 0;
    }
    int decimals = plainDecimals(value);
    if (decimals >= 0 && decimals != 3) {
      return '.';
    }
    boolean point = WITH_POINT.matcher(value).matches();
    return point == WITH_COMMA.matcher(value).matches() ? 0 : point ? '.' : ',';
  }

  boolean hasComma() {
    return mark == ',';
  }

  @Nullable String assumed() {
    return assumed;
  }

  /** Whether {@link #clean} leaves it as it is, now and later. Safe from any thread. */
  boolean isPlain(CharSequence value, Type type, boolean isNumber) {
    int decimals = plainDecimals(value);
    int scale = scale(type);
    return decimals == 0
        || (decimals > 0 && (isNumber || mark == '.') && (scale == Type.ANY || decimals <= scale));
  }

  private static int scale(Type type) {
    return type.kind().isInteger() ? 0 : type.kind() == Kind.NUMERIC ? type.scale() : Type.ANY;
  }

  static boolean isNumber(@Nullable Type given) {
    return given != null && given.kind().isNumber();
  }

  /** A value that the file gives as a number has a point, whatever its texts have. */
  String clean(String value, @Nullable Type given, Type type, boolean key) {
    int decimals = plainDecimals(value);
    int scale = scale(type);
    if (!type.kind().isFloat() && (given == null || !given.kind().isFloat())) {
      Doubts.refuseIfShortened(value);
    }
    if (!isNumber(given) && scale == 0 && decimals == 3) {
      // In a column of whole numbers, 1.000 is as likely a thousand.
      learn(value);
      if ((mark == 0 || assumed != null) && WITH_COMMA.matcher(value).matches()) {
        throw twoReadings(value);
      }
    }
    String plain = value;
    if (!isNumber(given) && (decimals < 0 || (decimals > 0 && mark != '.'))) {
      plain = withoutSeparators(value);
      decimals = plainDecimals(plain);
    }
    return scale == Type.ANY || (decimals >= 0 && decimals <= scale)
        ? plain
        : fitted(plain, value, scale, key);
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

  private String withoutSeparators(String value) {
    learn(value);
    if (mark == 0
        && (value.contains(",") || (commaLikely && value.contains(".")))
        && WITH_COMMA.matcher(value).matches()) {
      throw twoReadings(value);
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
    if (mark == 0 && parts.group(3) != null) {
      mark = '.';
      assumed = value;
    }
    return joined(parts);
  }

  /** A number without its separators, or any other value as it is. */
  static String plain(String value, char mark) {
    if (mark != ',' && plainDecimals(value) >= 0) {
      return value;
    }
    Matcher parts = (mark == ',' ? WITH_COMMA : WITH_POINT).matcher(value);
    return parts.matches() ? joined(parts) : value;
  }

  private static String joined(Matcher parts) {
    String sign = parts.group(1).isEmpty() || parts.group(1).equals("+") ? "" : "-";
    return sign
        + parts.group(2).replaceAll("\\D", "")
        + (parts.group(3) == null ? "" : "." + parts.group(3));
  }

  private static WinnowException twoReadings(String value) {
    return Problems.of(
        "\"" + value + "\" could have a decimal mark or a thousands separator", SAY_WHICH);
  }

  /** What is no number at all goes on, for the server to name. */
  private String fitted(String plain, String value, int scale, boolean key) {
    BigDecimal number;
    try {
      number = new BigDecimal(plain).stripTrailingZeros();
    } catch (NumberFormatException notANumber) {
      return plain;
    }
    if (number.scale() > scale && !(round && scale > 0 && !key)) {
      throw Problems.of(
          "\"" + value + "\" has more than the column's " + scale + " decimals",
          scale > 0 && !key
              ? "Say --round to round it, or use a column with more decimals."
              : "Use a numeric column with enough decimals.");
    }
    return scale == 0 && number.scale() > -Type.MAX_STORED_DIGITS ? number.toPlainString() : plain;
  }

  /** Refuses a float whose neighbours lie further apart than those of the column's values. */
  static void requireExact(String value, Type given, Type column) {
    double gap =
        given.kind() == Kind.FLOAT4
            ? Math.ulp(Float.parseFloat(value))
            : Math.ulp(Double.parseDouble(value));
    if (column.kind().isText() || gap > Math.pow(10, -Math.max(0, scale(column)))) {
      throw KeyCheck.inexact(value);
    }
  }
}

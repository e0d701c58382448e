package winnow.tools.files;

import static winnow.door.copy.DecimalMarks.WITH_COMMA;
import static winnow.door.copy.DecimalMarks.WITH_POINT;
import static winnow.door.copy.DecimalMarks.plainDecimals;

import java.math.BigDecimal;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.door.copy.DecimalMarks;
import winnow.door.copy.Doubts;
import winnow.door.copy.KeyCheck;
import winnow.door.copy.PointCheck;
import winnow.tools.client.Problems;

/**
 * Restates one file's numbers without separators. A file has one decimal mark: the user's, or the
 * one that some number can only be read with. 1,234 is never guessed, and nothing is rounded
 * unasked.
 */
public final class Numbers {
  public static final String SAY_WHICH =
      "Say --decimal-mark . or --decimal-mark , for the whole file.";

  private final boolean round;
  private boolean commaLikely;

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
  public record Known(char mark, boolean commaLikely) {
    public static final Known NOTHING = new Known((char) 0, false);
  }

  public Numbers(FileOptions reading, Records file, Known known) {
    this.round = reading.round;
    this.commaLikely = known.commaLikely || file.hintsAtDecimalComma();
    this.mark = reading.decimalMark == null ? known.mark : reading.decimalMark;
  }

  /** For the file's numbers, should its mark come to be {@linkplain #assumed assumed}. */
  public static PointCheck pointCheck(FileOptions reading, Records file) {
    return new PointCheck(
        file.isDelimited() ? PointCheck.Beside.ANY : PointCheck.Beside.TRIMMED,
        false,
        reading.round);
  }

  /** Notes the mark if this number has only one reading. */
  void learn(String value) {
    if (mark == 0) {
      mark = DecimalMarks.of(value);
    }
  }

  /** For a sign of decimal commas among the first rows, before any is restated. */
  void doubtPoint() {
    commaLikely = true;
  }

  public boolean hasComma() {
    return mark == ',';
  }

  public @Nullable String assumed() {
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

  public static boolean isNumber(@Nullable Type given) {
    return given != null && given.kind().isNumber();
  }

  /** A value that the file gives as a number has a point, whatever its texts have. */
  String clean(String value, @Nullable Type given, Type type, boolean key) {
    int decimals = plainDecimals(value);
    int scale = scale(type);
    if (!type.kind().isFloat() && (given == null || !given.kind().isFloat())) {
      Doubts.refuseIfShortened(value);
    }
    if (!isNumber(given)
        && decimals == 3
        && PointCheck.isUnfit(type, round, value.charAt(value.length() - 1))) {
      // In a column of fewer decimals, 1.000 is as likely a thousand.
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
  public static String plain(String value, char mark) {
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

package winnow.door.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.util.regex.Pattern;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/**
 * Refuses a value for a key column if different identifiers could have become it. Files, messages
 * and HTTP all use it; COPY and INSERT follow PostgreSQL. Each value is judged by itself, because
 * its twin may come at any other time.
 *
 * @param keysAreNumbers whether the user says that 007, +7 and 7e0 are the key 7
 */
public record KeyCheck(Type type, boolean keysAreNumbers) {
  private static final Pattern FROM_FLOAT =
      Pattern.compile("-?\\d{1,40}(?:\\.0|(?:\\.\\d{1,40})?[eE]\\+?\\d{1,3})");
  private static final Pattern PADDED = Pattern.compile("\\+|[-\\u2212]?0\\d");
  private static final Pattern EXPONENT = Pattern.compile("[-\\u2212]?[\\d.,]++[eE]");
  private static final BigDecimal FIRST_INEXACT_DOUBLE = BigDecimal.valueOf(1L << 53);
  private static final int DIGITS_SHOWN_WHOLE = 11;

  /** How the input gives a value. */
  public enum Written {
    /** Without quotes, in a format that has no types. */
    BARE,
    AS_TEXT,
    AS_NUMBER;

    static Written inCsv(boolean quoted) {
      return quoted ? AS_TEXT : BARE;
    }
  }

  /** A quick test that most keys pass, and none that could be refused. */
  public boolean isOrdinary(byte[] bytes, int from, int to) {
    Kind kind = type.kind();
    if (!kind.isNumber() && !keepsText()) {
      return true;
    }
    int first = from < to && bytes[from] == '-' ? from + 1 : from;
    boolean onlyDigits = true;
    for (int at = first; at < to; at++) {
      if (bytes[at] < '0' || bytes[at] > '9') {
        if (kind.isNumber() || ".,eE+".indexOf(bytes[at]) < 0) {
          return !kind.isNumber();
        }
        onlyDigits = false;
      }
    }
    return onlyDigits && !(kind.isNumber() && to - first > 1 && bytes[first] == '0');
  }

  public void require(byte[] bytes, int from, int to, Written how) {
    if (!isOrdinary(bytes, from, to)) {
      require(new String(bytes, from, to - from, UTF_8), how);
    }
  }

  private void require(String given, Written how) {
    if (keepsText() && how == Written.AS_TEXT) {
      return;
    }
    String value = given.strip();
    Doubts.refuseIfShortened(value);
    if (keepsText()
        ? Doubts.isLargeDouble(value) || (how == Written.AS_NUMBER && isFromFloat(value))
        : isFromFloat(value)) {
      throw inexact(value);
    }
    if (!keepsText() && !keysAreNumbers && how != Written.AS_NUMBER && hasTwin(value)) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "\""
              + value
              + "\" is a key with leading zeros, a plus sign or an exponent, so different keys could become one",
          "Use a text column. If 007 and 7 are the same key, say keys_are_numbers true (--keys-are-numbers).");
    }
  }

  private boolean keepsText() {
    return type.kind().isText() || type.kind() == Kind.BYTEA;
  }

  private boolean hasTwin(String number) {
    return PADDED.matcher(number).lookingAt()
        || (type.kind().isInteger() && EXPONENT.matcher(number).lookingAt());
  }

  /** Programs print a double as 5.601260381e+18 or 9007199254740992.0, without its last digits. */
  private boolean isFromFloat(String value) {
    boolean asTheColumnShowsIt =
        type.kind() == Kind.NUMERIC && type.scale() == 1 && value.endsWith(".0");
    if (type.kind().isFloat() || asTheColumnShowsIt || !FROM_FLOAT.matcher(value).matches()) {
      return false;
    }
    BigDecimal number = new BigDecimal(value);
    return number.abs().compareTo(FIRST_INEXACT_DOUBLE) >= 0
        || (number.scale() < 0 && number.precision() - number.scale() > DIGITS_SHOWN_WHOLE);
  }

  public static WinnowException inexact(String value) {
    return new WinnowException(
        SqlState.BAD_FILE,
        "\"" + value + "\" is a floating-point number, which may have lost digits",
        "Different values could have become one. Write the column as whole numbers, decimals or text.");
  }
}

package winnow.door.copy;

import java.util.regex.Pattern;

/** How numbers are written with a decimal point, and with a decimal comma. */
public final class DecimalMarks {
  public static final Pattern WITH_POINT = written(",", "\\.");
  public static final Pattern WITH_COMMA = written(".", ",");
  private static final Pattern DATE_WITH_POINTS =
      Pattern.compile(
          "(?:0?[1-9]|[12]\\d|3[01])\\.(?:0?[1-9]|1[0-2])\\.(?:19|2\\d|99)\\d\\d(?:[ T,].*)?"
              + "|(?:0[1-9]|[12]\\d|3[01])\\.(?:0[1-9]|1[0-2])\\.\\d\\d(?: \\d\\d?:.*)?");

  private DecimalMarks() {}

  private static Pattern written(String separator, String mark) {
    // Zeros may pad the first group, as in 001.000, but a lone one begins a fraction.
    String groups = "(?!0\\D)0*\\d{1,3}(?:[" + separator + " '\\u00a0\\u202f\\u2019]\\d{3})+";
    return Pattern.compile("([-+\\u2212]?)(" + groups + "|\\d*)(?:" + mark + "(\\d*))?");
  }

  /** The only decimal mark that a value can be read with, or else 0. */
  public static char of(String value) {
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

  /** Whether it is written as 31.01.2026, which mostly goes with decimal commas. 2.4.10 is not. */
  public static boolean isDateWithPoints(String value) {
    return value.indexOf('.') > 0 && DATE_WITH_POINTS.matcher(value).matches();
  }

  /** The digits after the point, if it has only a sign, digits and one point; else -1. */
  public static int plainDecimals(CharSequence value) {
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
}

package winnow.query.exec.function;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** to_char of numbers, for pictures of 9, 0, separators, a point, FM, and a sign by S, MI or PR. */
final class NumberPictures {
  private static final Pattern PICTURE =
      Pattern.compile(
          "(FM)?(\\$?)(S?)([90][90,G]*|)([.D][90]*|)(S|MI|PR|)([%\\s]*)", Pattern.CASE_INSENSITIVE);

  private static final int DOUBLE_DIGITS = 15;
  private static final int REAL_DIGITS = 6;

  private NumberPictures() {}

  static void define(Library library) {
    library.strict("to_char(numeric,text) text", row -> format(row.decimal(0), row.text(1)));
    for (String kind : List.of("int4", "int8")) {
      library.strict(
          "to_char(" + kind + ",text) text",
          row -> format(BigDecimal.valueOf(row.word(0)), row.text(1)));
    }
    library.strict(
        "to_char(float8,text) text", row -> ofFloat(row.real(0), row.text(1), DOUBLE_DIGITS));
    library.strict(
        "to_char(float4,text) text", row -> ofFloat(row.real(0), row.text(1), REAL_DIGITS));
  }

  /** A float is rounded from its exact value, and gets only the decimals that it is good for. */
  private static String ofFloat(double value, String picture, int goodDigits) {
    if (!Double.isFinite(value)) {
      throw FunctionErrors.unsupported("to_char of a number that is NaN or infinite");
    }
    Matcher parts = parse(picture);
    BigDecimal exact = new BigDecimal(value);
    int whole = exact.setScale(0, RoundingMode.HALF_EVEN).precision();
    int decimals = Math.clamp(goodDigits - whole, 0, Math.max(0, parts.group(5).length() - 1));
    return format(
        exact.setScale(decimals, RoundingMode.HALF_EVEN), Math.copySign(1, value) < 0, parts);
  }

  private static Matcher parse(String picture) {
    Matcher parts = PICTURE.matcher(picture);
    if (!parts.matches() || parts.group(4).isEmpty()) {
      throw FunctionErrors.unsupported("the number picture \"" + picture + "\"");
    }
    return parts;
  }

  private static String format(BigDecimal value, String picture) {
    Matcher parts = parse(picture);
    BigDecimal rounded =
        value.setScale(Math.max(0, parts.group(5).length() - 1), RoundingMode.HALF_UP);
    return format(rounded, rounded.signum() < 0, parts);
  }

  private static String format(BigDecimal rounded, boolean negative, Matcher parts) {
    boolean fill = parts.group(1) == null;
    String fraction = rounded.scale() == 0 ? "" : parts.group(5).substring(0, rounded.scale() + 1);

    String[] digits = rounded.abs().toPlainString().split("\\.");
    boolean overflows = digits[0].length() > parts.group(4).replaceAll("[^90]", "").length();
    String whole =
        whole(
            parts.group(4), digits[0].equals("0") && digits.length > 1 ? "" : digits[0], overflows);
    String number =
        whole.stripLeading()
            + (fraction.isEmpty() ? "" : ".")
            + (digits.length == 1
                ? ""
                : overflows
                    ? "#".repeat(digits[1].length())
                    : decimals(fraction.substring(1), digits[1], fill));
    if (number.equals(".")) {
      number = "0.";
    }

    String explicit = negative ? "-" : "+";
    String implicit = negative ? "-" : fill ? " " : "";
    String after = parts.group(6).toUpperCase(Locale.ROOT);
    String sign =
        !parts.group(3).isEmpty()
            ? explicit
            : after.isEmpty() ? implicit : after.equals("PR") ? implicit.replace('-', '<') : "";
    String blanks = fill ? " ".repeat(whole.length() - whole.stripLeading().length()) : "";
    return parts.group(2)
        + blanks
        + sign
        + number
        + (after.equals("S")
            ? explicit
            : after.equals("MI") ? implicit : after.equals("PR") ? implicit.replace('-', '>') : "")
        + parts.group(7);
  }

  /** Lays the digits into their places from the right. */
  private static String whole(String places, String digits, boolean overflows) {
    char[] out = new char[places.length()];
    int zerosFrom = places.indexOf('0') < 0 ? places.length() : places.indexOf('0');
    int left = digits.length();
    for (int at = out.length - 1; at >= 0; at--) {
      boolean shown = left > 0 || at >= zerosFrom;
      if (Character.isDigit(places.charAt(at))) {
        out[at] = overflows ? '#' : left > 0 ? digits.charAt(--left) : shown ? '0' : ' ';
      } else {
        out[at] = shown ? ',' : ' ';
      }
    }
    return new String(out);
  }

  private static String decimals(String places, String digits, boolean fill) {
    int end = digits.length();
    while (!fill && end > places.lastIndexOf('0') + 1 && digits.charAt(end - 1) == '0') {
      end--;
    }
    return digits.substring(0, end);
  }
}

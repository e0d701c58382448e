package winnow.base.value;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/** Intervals from PostgreSQL's and ISO 8601's text, and to PostgreSQL's. */
final class Intervals {
  private static final int MAX_LENGTH = 256;
  private static final int DAYS_PER_MONTH = 30;
  private static final String NUMBER = "[+-]?(?:\\d+\\.?\\d*|\\.\\d+)";
  private static final Pattern PART =
      Pattern.compile(
          "\\G[ ,]*(?:(?<sign>[+-]?)(?<h>\\d+):(?<m>[0-5]?\\d)(?::(?<s>[0-5]?\\d(?:\\.\\d*)?))?"
              + "|(?<years>[+-]?\\d+)-(?<months>1[01]|0?\\d)(?!\\d)"
              + "|(?<amount>"
              + NUMBER
              + ") *(?<unit>[a-z]*))");
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(N)y)?(?:(N)m)?(?:(N)w)?(?:(N)d)?(?:t(?:(N)h)?(?:(N)m)?(?:(N)s)?)?"
              .replace("N", NUMBER));
  private static final String[] ISO_UNITS = {"y", "mon", "w", "d", "h", "m", "s"};

  private int months;
  private int days;
  private long micros;
  private boolean rounded;

  private Intervals() {}

  /** If {@code exact}, it is on its way into a key, and nothing under a microsecond may be lost. */
  static Interval parse(byte[] bytes, int from, int to, boolean exact) {
    String text =
        to - from > MAX_LENGTH ? "" : Bytes.trimmed(bytes, from, to).toLowerCase(Locale.ROOT);
    boolean ago = text.endsWith(" ago");
    text = text.substring(text.startsWith("@") ? 1 : 0, text.length() - (ago ? 4 : 0)).strip();
    Intervals sum = new Intervals();
    try {
      if (text.isEmpty() || !(sum.addIso(text) || sum.addParts(text))) {
        throw ValueErrors.syntax(Kind.INTERVAL, bytes, from, to);
      }
    } catch (ArithmeticException overflow) {
      throw new WinnowException(
          ValueErrors.DATETIME_OVERFLOW, "interval out of range: " + Bytes.quoted(bytes, from, to));
    }
    if (exact && sum.rounded) {
      throw ValueErrors.keyLoss(
          Type.TIMESTAMPTZ, "the last digits of the interval " + Bytes.quoted(bytes, from, to));
    }
    int sign = ago ? -1 : 1;
    return new Interval(sign * sum.months, sign * sum.days, sign * sum.micros);
  }

  private boolean addIso(String text) {
    Matcher parts = ISO.matcher(text);
    if (!parts.matches()) {
      return false;
    }
    for (int i = 0; i < ISO_UNITS.length; i++) {
      if (parts.group(i + 1) != null) {
        add(new BigDecimal(parts.group(i + 1)), ISO_UNITS[i]);
      }
    }
    return true;
  }

  private boolean addParts(String spaced) {
    // Two fields with a fraction are minutes and seconds.
    String text =
        spaced.replaceAll("([+-]) +(?=[\\d.])", "$1").replaceAll("(?<![:\\d])\\d+:\\d+\\.", "0:$0");
    Matcher part = PART.matcher(text);
    int end = 0;
    while (part.find()) {
      end = part.end();
      if (part.group("h") != null) {
        String sign = part.group("sign");
        add(new BigDecimal(sign + part.group("h")), "h");
        add(new BigDecimal(sign + part.group("m")), "m");
        add(new BigDecimal(sign + (part.group("s") == null ? "0" : part.group("s"))), "s");
      } else if (part.group("years") != null) {
        String sign = part.group("years").startsWith("-") ? "-" : "";
        add(new BigDecimal(part.group("years")), "y");
        add(new BigDecimal(sign + part.group("months")), "mon");
      } else {
        // A bare number is days before a time of day, and seconds at the end.
        String bare = end == text.length() ? "s" : text.indexOf(':', end) > 0 ? "d" : "";
        String unit = part.group("unit").isEmpty() ? bare : part.group("unit");
        if (!add(new BigDecimal(part.group("amount")), unit)) {
          return false;
        }
      }
    }
    return end == text.length();
  }

  private boolean add(BigDecimal amount, String unit) {
    switch (unit) {
      case "millennium", "millennia", "millenniums", "mil", "mils" -> addYears(amount, 1000);
      case "century", "centuries", "c", "cent" -> addYears(amount, 100);
      case "decade", "decades", "dec", "decs" -> addYears(amount, 10);
      case "year", "years", "y", "yr", "yrs" -> addYears(amount, 1);
      case "month", "months", "mon", "mons" -> {
        months = Math.addExact(months, amount.toBigInteger().intValueExact());
        addDays(times(amount.remainder(BigDecimal.ONE), DAYS_PER_MONTH));
      }
      case "week", "weeks", "w" -> addDays(times(amount, 7));
      case "day", "days", "d" -> addDays(amount);
      case "hour", "hours", "h", "hr", "hrs" -> addMicros(amount, 3600 * Times.MICROS_PER_SECOND);
      case "minute", "minutes", "m", "min", "mins" ->
          addMicros(amount, 60 * Times.MICROS_PER_SECOND);
      case "second", "seconds", "s", "sec", "secs" -> addMicros(amount, Times.MICROS_PER_SECOND);
      case "millisecond", "milliseconds", "ms", "msec", "msecs" -> addMicros(amount, 1000);
      case "microsecond", "microseconds", "us", "usec", "usecs" -> addMicros(amount, 1);
      default -> {
        return false;
      }
    }
    return true;
  }

  private void addYears(BigDecimal amount, int yearsEach) {
    months = Math.addExact(months, Math.toIntExact(rounded(times(amount, 12L * yearsEach))));
  }

  private void addDays(BigDecimal amount) {
    days = Math.addExact(days, amount.toBigInteger().intValueExact());
    addMicros(amount.remainder(BigDecimal.ONE), Times.MICROS_PER_DAY);
  }

  private void addMicros(BigDecimal amount, long microsEach) {
    BigDecimal more = times(amount, microsEach);
    rounded |= more.stripTrailingZeros().scale() > 0;
    micros = Math.addExact(micros, rounded(more));
  }

  private static BigDecimal times(BigDecimal amount, long factor) {
    return amount.multiply(BigDecimal.valueOf(factor));
  }

  private static long rounded(BigDecimal amount) {
    return amount.setScale(0, RoundingMode.HALF_EVEN).longValueExact();
  }

  static void write(Interval interval, ByteSink out) {
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    String gap = "";
    boolean afterNegative = false;
    for (int i = 0; i < amounts.length; i++) {
      if (amounts[i] != 0) {
        out.putText(gap + (afterNegative && amounts[i] > 0 ? "+" : ""));
        out.putText(amounts[i] + units[i] + (amounts[i] == 1 ? "" : "s"));
        gap = " ";
        afterNegative = amounts[i] < 0;
      }
    }
    if (gap.isEmpty() || interval.micros() != 0) {
      out.putText(gap + (interval.micros() < 0 ? "-" : afterNegative ? "+" : ""));
      TimeWriter.writeClock(interval.micros(), out);
    }
  }
}

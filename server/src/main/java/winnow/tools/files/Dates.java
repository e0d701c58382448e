package winnow.tools.files;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.Kind;

/**
 * Restates dates and times in a form with one reading, and refuses those that would lose a part.
 */
final class Dates {
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d{1,2})([-/.])(\\d{1,2})\\2(\\d{2,4})\\b(.*)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");
  private static final Pattern TIME =
      Pattern.compile(
          "(?i)(\\d{1,2}:\\d{2}(?::\\d{2}(?:\\.\\d*)?)?(?: *[ap]m)?) *(.*?)(?: *(?:bc|ad))?$");
  private static final Pattern MIDNIGHT = Pattern.compile("(?i)[0:.]+|12[0:.]+ *am");
  private static final Pattern UTC = Pattern.compile("(?i)|z|utc|gmt|[-+][0:]+");
  private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");
  private static final int DATE_LENGTH = 10;

  private Dates() {}

  /** Whether {@link #clean} is sure to leave it as it is. */
  static boolean isPlain(CharSequence value, Kind kind, Reading reading) {
    return isPlainIso(value, kind) && (reading.round || !hasNanoseconds(value));
  }

  static String clean(String value, Kind kind, Reading reading) {
    if (!reading.round && hasNanoseconds(value)) {
      throw Problems.of(
          "\"" + value + "\" is finer than a microsecond",
          "Say --round to round it, or keep it as text.");
    }
    if (isPlainIso(value, kind)) {
      return value;
    }
    String text = value;
    Matcher yearLast = YEAR_LAST.matcher(value);
    if (yearLast.matches()) {
      text = yearFirst(yearLast, reading);
    } else if (NUMBER.matcher(value).matches()) {
      text = sinceEpoch(value, reading);
    }
    Matcher time = TIME.matcher(text);
    if (kind != Kind.TIMESTAMPTZ && time.find()) {
      if (kind == Kind.DATE && !MIDNIGHT.matcher(time.group(1)).matches()) {
        throw Problems.of("\"" + value + "\" has a time of day, which a date column would drop");
      }
      if (!UTC.matcher(time.group(2)).matches()) {
        throw Problems.of(
            "\"" + value + "\" has a time zone, which this column would drop",
            "Use a timestamptz column.");
      }
    }
    return text;
  }

  /** As part of a key, rounded times would make different rows the same. */
  private static boolean hasNanoseconds(CharSequence value) {
    int point = value.length() - 1;
    while (point >= 0 && value.charAt(point) != '.') {
      point--;
    }
    int seventh = point + 7;
    return seventh > 6
        && seventh < value.length()
        && Character.isDigit(value.charAt(seventh))
        && NANOSECONDS.matcher(value).find();
  }

  private static boolean isPlainIso(CharSequence value, Kind kind) {
    if (value.length() < DATE_LENGTH
        || value.charAt(4) != '-'
        || value.charAt(7) != '-'
        || value.charAt(2) == '-') {
      return false;
    }
    int end =
        kind == Kind.TIMESTAMPTZ
            ? 0
            : value.length() - (value.charAt(value.length() - 1) == 'Z' ? 1 : 0);
    for (int i = DATE_LENGTH + 1; i < end; i++) {
      char c = value.charAt(i);
      if (kind == Kind.DATE || c < '.' || c > ':') {
        return false;
      }
    }
    return true;
  }

  private static String yearFirst(Matcher date, Reading reading) {
    if (date.group(4).length() < 4) {
      throw Problems.of(
          "\"" + date.group() + "\" does not give its century",
          "Save the file with four-digit years.");
    }
    if (reading.dateOrder == null) {
      throw Problems.of(
          "\"" + date.group() + "\": the file does not say whether days or months come first",
          "Say --date-order dmy or --date-order mdy.");
    }
    boolean dayFirst = reading.dateOrder == Reading.DateOrder.DMY;
    return date.group(4)
        + "-"
        + date.group(dayFirst ? 3 : 1)
        + "-"
        + date.group(dayFirst ? 1 : 3)
        + date.group(5);
  }

  private static String sinceEpoch(String number, Reading reading) {
    if (reading.epoch == null) {
      if (number.matches("(19|20)\\d{6}")) {
        return number;
      }
      throw Problems.of(
          "\"" + number + "\" is a number, not a date",
          "If it counts from 1970, say --epoch seconds, millis or micros. Save a spreadsheet's day numbers as dates.");
    }
    BigDecimal[] seconds =
        new BigDecimal(number)
            .movePointLeft(3 * reading.epoch.ordinal())
            .divideAndRemainder(BigDecimal.ONE);
    try {
      Instant time =
          Instant.ofEpochSecond(
              seconds[0].longValueExact(), seconds[1].movePointRight(9).longValue());
      return text(LocalDateTime.ofInstant(time, ZoneOffset.UTC), true, "Z");
    } catch (DateTimeException | ArithmeticException beyond) {
      throw Problems.of("\"" + number + "\" is too large for --epoch " + reading.epoch);
    }
  }

  /** SQL's spelling, which differs from Java's before the year 1 and after 9999. */
  static String text(LocalDateTime time, boolean withTime, String zone) {
    boolean beforeChrist = time.getYear() < 1;
    String iso = time.toLocalDate().toString();
    if (beforeChrist || iso.startsWith("+")) {
      iso =
          "%04d".formatted(beforeChrist ? 1 - time.getYear() : time.getYear())
              + iso.substring(iso.length() - 6);
    }
    String clock = time.toLocalTime().toString();
    return iso
        + (withTime ? " " + clock + (clock.length() == 5 ? ":00" : "") + zone : "")
        + (beforeChrist ? " BC" : "");
  }
}

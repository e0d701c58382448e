package winnow.tools.files;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;

/**
 * Restates dates and times in a form with one reading, and refuses those that would lose a part.
 */
final class Dates {
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d{1,2})([-/.])(\\d{1,2})\\2(\\d{2,4})\\b(.*)");
  private static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");
  private static final String CLOCK = "\\d\\d:\\d\\d:\\d\\d";

  /** Forms with one reading that SQL does not take, and how SQL writes them. */
  private static final List<Map.Entry<Pattern, String>> RESTATED =
      List.of(
          // FIX
          restated("^(\\d{8})-(" + CLOCK + ")", "$1 $2"),
          // Logs, with a comma before the fraction
          restated("(" + CLOCK + "),(\\d)", "$1.$2"),
          // Db2
          restated("^(\\d{4}-\\d\\d-\\d\\d)-(\\d\\d)\\.(\\d\\d)\\.(\\d\\d)", "$1 $2:$3:$4"),
          // kdb+
          restated("^(\\d{4}\\.\\d\\d\\.\\d\\d)D", "$1 "),
          // SAS and web servers
          restated("^(\\d\\d)/?([A-Za-z]{3})/?(\\d{4})(?::|$)", "$1 $2 $3 "),
          // Java's zoned times
          restated("(Z|[-+]\\d\\d:\\d\\d)\\[[\\w/+-]+]$", "$1"),
          // Unix's date
          restated("^(\\w{3} \\w{3} +\\d\\d?) (" + CLOCK + "(?: \\S+)?) (\\d{4})$", "$1 $3 $2"));

  private static final Pattern COMPACT = Pattern.compile("((?:19|20)\\d{6})(\\d{6}(?:\\.\\d+)?)?");

  /** Also to the minute or millisecond, which are not read. A whole day in millis is none. */
  private static final Pattern MAYBE_COMPACT =
      Pattern.compile("((?:19|20)\\d{6})(?:\\d{6}(?:\\.\\d+|\\d{3})?|[0-2]\\d[0-5]\\d(?<!00000))?");

  private static final BigDecimal YEAR_1900 = new BigDecimal("-2208988800");
  private static final BigDecimal YEAR_2001 = new BigDecimal("1e9");
  private static final BigDecimal YEAR_2100 = new BigDecimal("4102444800");
  private static final BigDecimal YEAR_2300 = new BigDecimal("10413792000");
  private static final LocalDate NEVER = LocalDate.of(9999, 12, 31);
  private static final Pattern NANOSECONDS = Pattern.compile("\\.\\d{6}0*[1-9]");
  private static final int DATE_LENGTH = 10;

  private Dates() {}

  private static Map.Entry<Pattern, String> restated(String form, String as) {
    return Map.entry(Pattern.compile(form), as);
  }

  /** Whether {@link #clean} is sure to leave it as it is. */
  static boolean isPlain(CharSequence value, Kind kind, Reading reading) {
    return isPlainIso(value, kind) && (reading.round || !hasNanoseconds(value));
  }

  static String clean(String value, Kind kind, Reading reading) {
    String text = isPlainIso(value, kind) ? value : restate(value, reading);
    if (!reading.round && hasNanoseconds(text)) {
      throw Problems.of(
          "\"" + value + "\" is finer than a microsecond",
          "Keep it as text, or say --round if it is no part of the key.");
    }
    if (kind != Kind.TIMESTAMPTZ && !isPlainIso(text, kind)) {
      requireAllKept(value, text, kind);
    }
    return text;
  }

  private static String restate(String value, Reading reading) {
    if (NUMBER.matcher(value).matches()) {
      return sinceEpoch(value, reading);
    }
    Matcher yearLast = YEAR_LAST.matcher(value);
    String text = yearLast.matches() ? yearFirst(yearLast, reading) : value;
    for (Map.Entry<Pattern, String> form : RESTATED) {
      text = form.getKey().matcher(text).replaceFirst(form.getValue());
    }
    return text;
  }

  /** What is no time at all goes on, for the server to name. */
  private static void requireAllKept(String value, String text, Kind kind) {
    long local;
    long instant;
    try {
      local = ValueWriter.longAt(ValueReader.parse(Type.TIMESTAMP, ZoneOffset.UTC, text), 0);
      instant = ValueWriter.longAt(ValueReader.parse(Type.TIMESTAMPTZ, ZoneOffset.UTC, text), 0);
    } catch (WinnowException notATime) {
      return;
    }
    if (kind == Kind.DATE && !Times.isInfinite(local) && local % Times.MICROS_PER_DAY != 0) {
      throw Problems.of("\"" + value + "\" has a time of day, which a date column would drop");
    }
    if (instant != local) {
      throw Problems.of(
          "\"" + value + "\" has a time zone, which this column would drop",
          "Use a timestamptz column.");
    }
  }

  static boolean hasNanoseconds(CharSequence value) {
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
    int end = value.length() - (value.charAt(value.length() - 1) == 'Z' ? 1 : 0);
    if (end > DATE_LENGTH && value.charAt(DATE_LENGTH) != ' ' && value.charAt(DATE_LENGTH) != 'T') {
      return false;
    }
    for (int i = DATE_LENGTH + 1; i < end; i++) {
      char c = value.charAt(i);
      if (kind == Kind.DATE
          || ((c < '.' || c > ':') && (kind != Kind.TIMESTAMPTZ || (c != '+' && c != '-')))) {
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
    Matcher compact = COMPACT.matcher(number);
    if (reading.epoch == null) {
      if (compact.matches()) {
        return compact.group(2) == null ? number : compact.group(1) + " " + compact.group(2);
      }
      throw Problems.of(
          "\"" + number + "\" is a number, not a date",
          "If it counts from 1970, say --epoch seconds, millis, micros or nanos. Save a spreadsheet's day numbers as dates.");
    }
    BigDecimal seconds = new BigDecimal(number).movePointLeft(3 * reading.epoch.ordinal());
    if (!isLikely(seconds, reading.epoch)) {
      throw Problems.of(
          "\""
              + number
              + "\" is no likely time in "
              + reading.epoch.name().toLowerCase(Locale.ROOT)
              + " since 1970",
          "It may be in another unit than --epoch says. A file needs one unit.");
    }
    Matcher maybe = MAYBE_COMPACT.matcher(number);
    if (maybe.matches() && isDay(maybe.group(1))) {
      throw Problems.of(
          "\"" + number + "\" could be a date, or count from 1970",
          "Load without --epoch, or write that column as 2026-01-31.");
    }
    Instant time =
        Instant.ofEpochSecond(
            seconds.longValue(), seconds.remainder(BigDecimal.ONE).movePointRight(9).longValue());
    return text(LocalDateTime.ofInstant(time, ZoneOffset.UTC), true, "Z");
  }

  private static boolean isDay(String digits) {
    try {
      ValueReader.parse(Type.DATE, ZoneOffset.UTC, digits);
      return true;
    } catch (WinnowException noSuchDay) {
      return false;
    }
  }

  /**
   * A finer unit puts a time of this century thousands of years ahead, and a coarser one in January
   * 1970.
   */
  private static boolean isLikely(BigDecimal seconds, Reading.Epoch unit) {
    for (int steps = 1; steps <= unit.ordinal(); steps++) {
      if (isBetween(seconds.movePointRight(3 * steps), YEAR_2001, YEAR_2100)) {
        return false;
      }
    }
    BigDecimal never = BigDecimal.valueOf(NEVER.toEpochSecond(LocalTime.MIDNIGHT, ZoneOffset.UTC));
    return isBetween(seconds, YEAR_1900, YEAR_2300)
        || isBetween(seconds, never, never.add(BigDecimal.valueOf(86_400)));
  }

  private static boolean isBetween(BigDecimal value, BigDecimal least, BigDecimal bound) {
    return value.compareTo(least) >= 0 && value.compareTo(bound) < 0;
  }

  /** SQL's spelling, which differs from Java's before the year 1 and after 9999. */
  static String text(LocalDateTime time, boolean withTime, String zone) {
    boolean beforeChrist = time.getYear() < 1;
    String iso = time.toLocalDate().toString();
    if (beforeChrist || iso.startsWith("+")) {
      iso =
          String.format(Locale.ROOT, "%04d", beforeChrist ? 1 - time.getYear() : time.getYear())
              + iso.substring(iso.length() - 6);
    }
    String clock = time.toLocalTime().toString();
    return iso
        + (withTime ? " " + clock + (clock.length() == 5 ? ":00" : "") + zone : "")
        + (beforeChrist ? " BC" : "");
  }
}

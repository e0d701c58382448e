package winnow.tools.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Times;
import winnow.base.value.ValueReader;
import winnow.base.value.ValueWriter;
import winnow.door.copy.Doubts;
import winnow.door.message.Epoch;
import winnow.tools.client.Problems;

/**
 * Restates dates and times in a form with one reading, and refuses those that would lose a part.
 */
final class Dates {
  private static final Pattern YEAR_LAST =
      Pattern.compile("(\\d{1,2})([-/.])(\\d{1,2})\\2(\\d{2,4})\\b(.*)");
  private static final Pattern LONE_DIGIT = Pattern.compile("(?<=[- ])\\d(?!\\d)");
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

  /** A spreadsheet's day number has more decimals than a count since 1970 may. */
  private static final Pattern ANY_NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,19})?");

  private static final int DATE_LENGTH = 10;

  private Dates() {}

  private static Map.Entry<Pattern, String> restated(String form, String as) {
    return Map.entry(Pattern.compile(form), as);
  }

  /** Whether {@link #clean} is sure to leave it as it is. */
  static boolean isPlain(CharSequence value, Kind kind, FileOptions reading) {
    return isPlainIso(value, kind) && (reading.round || !Times.hasNanoseconds(value));
  }

  static String clean(String value, Kind kind, FileOptions reading) {
    String text = isPlainIso(value, kind) ? value : restate(value, reading);
    if (!reading.round && Times.hasNanoseconds(text)) {
      throw Problems.of(
          "\"" + value + "\" is finer than a microsecond",
          "Keep it as text, or say --round if it is no part of the key.");
    }
    if (kind != Kind.TIMESTAMPTZ && !isPlainIso(text, kind)) {
      requireAllKept(value, text, kind);
    }
    return text;
  }

  private static String restate(String value, FileOptions reading) {
    if ((reading.epoch == null ? ANY_NUMBER : Epoch.NUMBER).matcher(value).matches()) {
      return sinceEpoch(value, reading);
    }
    Matcher yearLast = YEAR_LAST.matcher(value);
    String text = yearLast.matches() ? yearFirst(yearLast, reading) : value;
    for (Map.Entry<Pattern, String> form : RESTATED) {
      text = form.getKey().matcher(text).replaceFirst(form.getValue());
    }
    byte[] bytes = text.getBytes(UTF_8);
    Doubts.requireClearOffset(bytes, 0, bytes.length);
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

  /** A date such as 1.2.2026, with any time, in ISO's order if the user has said which it has. */
  static String inStatedOrder(String value, FileOptions reading) {
    Matcher date = YEAR_LAST.matcher(value);
    if (reading.dateOrder == null || !date.matches()) {
      return value;
    }
    if (date.group(4).length() < 4) {
      // 13.01.26 is a date, which clean will refuse. 1.2.26 may be a version.
      int year = date.start(4);
      boolean padded = year == "13.01.".length() && date.group(4).length() == 2;
      return padded
          ? inStatedOrder(value.substring(0, year) + "20" + value.substring(year), reading)
          : value;
    }
    return LONE_DIGIT.matcher(yearFirst(date, reading)).replaceAll("0$0");
  }

  private static String yearFirst(Matcher date, FileOptions reading) {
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
    boolean dayFirst = reading.dateOrder == FileOptions.DateOrder.DMY;
    return date.group(4)
        + "-"
        + date.group(dayFirst ? 3 : 1)
        + "-"
        + date.group(dayFirst ? 1 : 3)
        + date.group(5);
  }

  private static String sinceEpoch(String number, FileOptions reading) {
    Matcher compact = COMPACT.matcher(number);
    if (reading.epoch == null) {
      if (compact.matches()) {
        return compact.group(2) == null ? number : compact.group(1) + " " + compact.group(2);
      }
      throw Problems.of(
          "\"" + number + "\" is a number, not a date",
          "If it counts from 1970, say --epoch seconds, millis, micros or nanos. Save a spreadsheet's day numbers as dates.");
    }
    ByteSink text = new ByteSink(32);
    reading.epoch.restate(number.getBytes(UTF_8), 0, number.length(), text);
    return text.toString();
  }
}

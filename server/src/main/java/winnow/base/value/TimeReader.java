package winnow.base.value;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;

/**
 * Dates and timestamps from text. It takes only forms with one reading: the year comes first, or
 * the month is a name. The ISO form is read without making an object.
 */
final class TimeReader extends LongReader {
  /** The bytes of 00:00:00. */
  private static final long MIDNIGHT = 0x30303a30303a3030L;

  /** What each byte of a time of day, less midnight's, lacks of 0x7f when it is at its largest. */
  private static final long CLOCK_ROOM = 0x7d767f7a767f7a76L;

  private static final int DATE_LENGTH = 10;
  private static final int SECONDS_END = 19;
  private static final int MAX_LENGTH = 128;
  private static final int MAX_OFFSET_HOURS = 15;
  private static final String WEEKDAY = "(?:(?:mon|tue|wed|thu|fri|sat|sun)[a-z]*,? +)?";

  /** A hyphen right after the date may begin a time of day, so it is not taken for an offset's. */
  private static final String REST =
      "(?!-)(?<era1> +(?:bc|ad))?"
          + "(?:(?:,? +|t)(?<hour>\\d{1,2})(?<colon>:?)(?<minute>\\d{2})"
          + "(?:\\k<colon>(?<second>\\d{2})(?<fraction>\\.\\d*)?)?(?: *(?<half>am|pm))?)?"
          + "(?: *(?<sign>[+-])(?<zh>\\d{1,2})(?::?(?<zm>\\d{2})(?::(?<zs>\\d{2}))?)?"
          + "| *(?<zone>(?!bc$|ad$)[a-z][a-z0-9_/+-]*))?"
          + "(?<era2> +(?:bc|ad))?";

  private static final List<Pattern> FORMS =
      List.of(
          form("(?<year>\\d{4,7})(?<by>[-/.])(?<month>\\d{1,2}|[a-z]{3,9})\\k<by>(?<day>\\d{1,2})"),
          form("(?<year>\\d{4})(?<month>\\d{2})(?<day>\\d{2})"),
          form(WEEKDAY + "(?<day>\\d{1,2})[- ](?<month>[a-z]{3,9})[- ](?<year>\\d{4})"),
          form(WEEKDAY + "(?<month>[a-z]{3,9})[- ]+(?<day>\\d{1,2}),?[- ]+(?<year>\\d{4})"));

  private final Type type;
  private final boolean exact;
  private final boolean anyRange;
  private final Kind kind;
  private final ZoneId zone;

  /** The last year and month, as in 2026-01-, which the next value mostly shares. */
  private long monthText;

  private long dayBeforeMonth;
  private int monthDays;

  TimeReader(Type type, ZoneId zone, boolean exact) {
    this(type, zone, exact, false);
  }

  static TimeReader ofAnyRange(Type type) {
    return new TimeReader(type, ZoneOffset.UTC, false, true);
  }

  private TimeReader(Type type, ZoneId zone, boolean exact, boolean anyRange) {
    this.anyRange = anyRange;
    this.type = type;
    this.exact = exact;
    this.kind = type.kind();
    this.zone = zone;
  }

  private static Pattern form(String date) {
    return Pattern.compile(date + REST);
  }

  @Override
  void usual(byte[] bytes, long[] spans, long[] values) {
    for (int row = 0; row < values.length; row++) {
      values[row] = usual(bytes, Spans.from(spans[row]), Spans.to(spans[row]));
    }
  }

  @Override
  long usual(byte[] bytes, int from, int to) {
    if (to - from < DATE_LENGTH
        || (Bytes.getLong(bytes, from) != monthText && !learnMonth(bytes, from))) {
      return UNUSUAL;
    }
    int day = pair(bytes, from + 8);
    if (day < 1 || day > monthDays) {
      return UNUSUAL;
    }
    long days = dayBeforeMonth + day;
    if (to - from == DATE_LENGTH) {
      return kind == Kind.DATE ? days : inZone(days * Times.MICROS_PER_DAY, zone);
    }
    return kind == Kind.DATE || to - from < SECONDS_END
        ? UNUSUAL
        : isoTime(days, bytes, from + DATE_LENGTH, to);
  }

  private boolean learnMonth(byte[] bytes, int from) {
    int century = pair(bytes, from);
    int yearOfCentury = pair(bytes, from + 2);
    int year = century * 100 + yearOfCentury;
    int month = pair(bytes, from + 5);
    if ((century | yearOfCentury | (year - 1) | (month - 1) | (12 - month)) < 0
        || bytes[from + 4] != '-'
        || bytes[from + 7] != '-') {
      return false;
    }
    monthText = Bytes.getLong(bytes, from);
    dayBeforeMonth = epochDay(year, month, 0);
    monthDays = (int) (epochDay(year + month / 12, month % 12 + 1, 0) - dayBeforeMonth);
    return true;
  }

  private long isoTime(long days, byte[] bytes, int from, int to) {
    long digits = Bytes.getLong(bytes, from + 1) ^ MIDNIGHT;
    long pairs = (digits >>> Byte.SIZE) * 10 + digits;
    long hour = (pairs >>> 48) & 0xff;
    if (((digits | (digits + CLOCK_ROOM)) & Digits.HIGH_BITS) != 0
        || hour > 23
        || (bytes[from] != ' ' && bytes[from] != 'T')) {
      return UNUSUAL;
    }
    long seconds = days * 86_400 + hour * 3600 + ((pairs >>> 24) & 0xff) * 60 + (pairs & 0xff);
    long micros = seconds * Times.MICROS_PER_SECOND;
    int at = from + 9;
    if (at < to && bytes[at] == '.') {
      int first = at + 1;
      at = offsetStart(bytes, first, to);
      long fraction = at - first > 6 ? Digits.INVALID : Digits.parse(bytes, first, at);
      if (fraction < 0) {
        return UNUSUAL;
      }
      micros += fraction * Numerics.powerOfTen(6 - (at - first));
    }
    return at == to ? inZone(micros, zone) : isoOffset(micros, bytes, at, to);
  }

  /** Where Z, +hh or +hh:mm would begin after a fraction. Signs come before digits in ASCII. */
  private static int offsetStart(byte[] bytes, int fraction, int to) {
    if (to - fraction <= 3 || bytes[to - 1] == 'Z') {
      return bytes[to - 1] == 'Z' ? to - 1 : to;
    }
    return bytes[to - 3] == ':' ? to - 6 : bytes[to - 3] < '0' ? to - 3 : to;
  }

  private long isoOffset(long micros, byte[] bytes, int at, int to) {
    int length = to - at;
    if (length == 1 && bytes[at] == 'Z') {
      return withOffset(micros, 0);
    }
    if ((bytes[at] != '+' && bytes[at] != '-')
        || (length != 3 && (length != 6 || bytes[at + 3] != ':'))) {
      return UNUSUAL;
    }
    int hours = pair(bytes, at + 1);
    int minutes = length == 6 ? pair(bytes, at + 4) : 0;
    if ((hours | minutes | (MAX_OFFSET_HOURS - hours) | (59 - minutes)) < 0) {
      return UNUSUAL;
    }
    long ahead = (hours * 3600L + minutes * 60L) * Times.MICROS_PER_SECOND;
    return withOffset(micros, bytes[at] == '+' ? ahead : -ahead);
  }

  private long withOffset(long localMicros, long aheadMicros) {
    if (kind == Kind.TIMESTAMPTZ) {
      return localMicros - aheadMicros;
    }
    if (exact) {
      requireOwnZone(localMicros, localMicros - aheadMicros);
    }
    return localMicros;
  }

  /**
   * Drivers add the session's offset to every date and timestamp. It says nothing more than the
   * local time does, unless the clocks show that time twice.
   */
  private void requireOwnZone(long localMicros, long utcMicros) {
    if (!Times.occursOnce(localMicros, zone) || Times.toUtc(localMicros, zone) != utcMicros) {
      throw ValueErrors.keyLoss(type, "the time zone");
    }
  }

  private long inZone(long localMicros, ZoneId where) {
    if (kind == Kind.TIMESTAMP) {
      return localMicros;
    }
    if (exact && !Times.occursOnce(localMicros, where)) {
      throw ValueErrors.ambiguousKey(where);
    }
    return Times.toUtc(localMicros, where);
  }

  /** Two digits as a number, or -1. */
  private static int pair(byte[] bytes, int at) {
    int tens = bytes[at] - '0';
    int ones = bytes[at + 1] - '0';
    return (tens | ones | (9 - tens) | (9 - ones)) < 0 ? -1 : tens * 10 + ones;
  }

  /** For years from 1. Counting years from March puts the leap day last. */
  private static long epochDay(int year, int month, int day) {
    int years = month > 2 ? year : year - 1;
    int months = month > 2 ? month - 3 : month + 9;
    return years * 365L
        + years / 4
        - years / 100
        + years / 400
        + (153 * months + 2) / 5
        + day
        - 719_469;
  }

  @Override
  long anyForm(byte[] bytes, int from, int to) {
    String text =
        to - from > MAX_LENGTH ? "" : Bytes.trimmed(bytes, from, to).toLowerCase(Locale.ROOT);
    switch (text) {
      case "infinity", "+infinity" -> {
        return Long.MAX_VALUE;
      }
      case "-infinity" -> {
        return Long.MIN_VALUE;
      }
      case "epoch" -> {
        return 0;
      }
      default -> {}
    }
    for (Pattern form : FORMS) {
      Matcher parts = form.matcher(text);
      if (parts.matches() && month(parts.group("month")) >= 0) {
        ZoneId where;
        try {
          where = zoneOf(parts);
          if (where != null) {
            return value(parts, where);
          }
        } catch (DateTimeException | ArithmeticException outOfRange) {
          throw new WinnowException(
              ValueErrors.DATETIME_OVERFLOW,
              "date/time field value out of range: " + Bytes.quoted(bytes, from, to));
        }
        throw ValueErrors.syntax(
            kind, bytes, from, to, "Give the time zone as an offset, or a name like Europe/Paris.");
      }
    }
    throw ValueErrors.syntax(
        kind,
        bytes,
        from,
        to,
        text.matches("(?s)\\d{4}.*")
            ? "Write it as 2026-01-31 or 2026-01-31 14:30:00.123+01, with a space or a T before the time."
            : "Write the year first, as in 2026-01-31 or 2026-01-31 14:30:00. The order of day and month"
                + " is never guessed.");
  }

  private long value(Matcher parts, ZoneId where) {
    int year = number(parts, "year");
    boolean beforeChrist = (parts.group("era1") + "" + parts.group("era2")).contains("bc");
    long days =
        LocalDate.of(
                beforeChrist ? 1 - year : year, month(parts.group("month")), number(parts, "day"))
            .toEpochDay();
    check(year != 0 && (anyRange || (days >= Times.MIN_DAY && days <= Times.MAX_DAY)));
    long time = timeOfDay(parts);
    if (exact) {
      requireAllKept(parts, days, time, where);
    }
    if (kind == Kind.DATE) {
      return days;
    }
    long local = Math.addExact(Math.multiplyExact(days, Times.MICROS_PER_DAY), time);
    check(anyRange || (local >= Times.MIN_MICROS && local < Times.MAX_MICROS));
    return inZone(local, where);
  }

  private void requireAllKept(Matcher parts, long days, long time, ZoneId where) {
    String fraction = parts.group("fraction");
    if (fraction != null && fraction.chars().skip(".123456".length()).anyMatch(c -> c != '0')) {
      throw ValueErrors.keyLoss(type, "what is finer than a microsecond");
    }
    if (kind == Kind.DATE && time != 0) {
      throw ValueErrors.keyLoss(type, "the time of day");
    }
    if (number(parts, "second") == 60) {
      throw ValueErrors.keyLoss(type, "the leap second");
    }
    if (kind != Kind.TIMESTAMPTZ && (parts.group("sign") != null || parts.group("zone") != null)) {
      long local = Math.addExact(Math.multiplyExact(days, Times.MICROS_PER_DAY), time);
      requireOwnZone(local, Times.toUtc(local, where));
    }
  }

  private static long timeOfDay(Matcher parts) {
    int hour = number(parts, "hour");
    int minute = number(parts, "minute");
    int second = number(parts, "second");
    String half = parts.group("half");
    if (half != null) {
      check(hour <= 12);
      hour = hour % 12 + (half.equals("pm") ? 12 : 0);
    }
    String fraction = parts.group("fraction");
    long micros =
        (hour * 3600L + minute * 60L + second) * Times.MICROS_PER_SECOND
            + (fraction == null ? 0 : (long) Math.rint(Double.parseDouble("0" + fraction) * 1e6));
    check(minute <= 59 && second <= 60 && micros <= Times.MICROS_PER_DAY);
    return micros;
  }

  private @Nullable ZoneId zoneOf(Matcher parts) {
    String name = parts.group("zone");
    if (name != null) {
      ZoneOffset fixed = Times.abbreviation(name);
      return fixed != null ? fixed : Times.zone(name);
    }
    if (parts.group("sign") == null) {
      return zone;
    }
    int sign = parts.group("sign").equals("-") ? -1 : 1;
    check(number(parts, "zh") <= MAX_OFFSET_HOURS);
    return ZoneOffset.ofHoursMinutesSeconds(
        sign * number(parts, "zh"), sign * number(parts, "zm"), sign * number(parts, "zs"));
  }

  /** The number of a month given by digits or name, or -1 for any other word. */
  private static int month(String text) {
    if (Character.isDigit(text.charAt(0))) {
      return Integer.parseInt(text);
    }
    for (Month month : Month.values()) {
      String name = month.name().toLowerCase(Locale.ROOT);
      if (name.startsWith(text)
          && (text.length() == 3 || text.equals(name) || text.equals("sept"))) {
        return month.getValue();
      }
    }
    return -1;
  }

  private static int number(Matcher parts, String group) {
    String digits = parts.group(group);
    return digits == null ? 0 : Integer.parseInt(digits);
  }

  private static void check(boolean inRange) {
    if (!inRange) {
      throw new DateTimeException("out of range");
    }
  }
}

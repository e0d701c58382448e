package winnow.door.message;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.ByteSink;
import winnow.base.value.Numerics;
import winnow.base.value.ValueReader;

/** What a time written as a number counts, since 1970. */
public enum Epoch {
  SECONDS,
  MILLIS,
  MICROS,
  NANOS;

  public static final Pattern NUMBER = Pattern.compile("-?\\d{1,19}(\\.\\d{1,9})?");

  /** Such as 20260131, also with a time of day. A whole day in millis is none. */
  private static final Pattern MAYBE_COMPACT =
      Pattern.compile("((?:19|20)\\d{6})(?:\\d{6}(?:\\.\\d+|\\d{3})?|[0-2]\\d[0-5]\\d(?<!00000))?");

  private static final BigDecimal YEAR_1900 = new BigDecimal("-2208988800");
  private static final BigDecimal YEAR_2001 = new BigDecimal("1e9");
  private static final BigDecimal YEAR_2100 = new BigDecimal("4102444800");
  private static final BigDecimal YEAR_2300 = new BigDecimal("10413792000");
  private static final LocalDate YEAR_1 = LocalDate.of(1, 1, 1);
  private static final LocalDate NEVER = LocalDate.of(9999, 12, 31);
  private static final int DIGITS_OF_SECONDS = 10;

  /** As Debezium and spreadsheets count the days of this century. */
  private static final Pattern MAYBE_DAYS = Pattern.compile("[1-7]\\d{4}(?:\\.\\d+)?");

  private int decimals() {
    return 3 * ordinal();
  }

  /** Writes a count of this unit, which is in UTC or else in no zone. */
  public void write(long count, boolean utc, ByteSink out) {
    long perSecond = Numerics.powerOfTen(decimals());
    long seconds = Math.floorDiv(count, perSecond);
    // In a fine unit, a marker is also a time in 2262 or 1677, which a typed value may mean.
    if (Math.abs(seconds) / 86_400 > NEVER.toEpochDay()
        && ValueText.infinity(Debezium.infiniteTime(count), out)) {
      return;
    }
    ValueText.time(
        seconds, (count - seconds * perSecond) * Numerics.powerOfTen(9 - decimals()), utc, out);
  }

  /**
   * Writes the time that a number stands for. It refuses one that seems to be meant otherwise.
   *
   * @return false, having written nothing, if the text is no number
   */
  public boolean restate(byte[] text, int from, int to, ByteSink out) {
    long count = 0;
    int at = from;
    for (; at < to && text[at] >= '0' && text[at] <= '9'; at++) {
      count = count * 10 + text[at] - '0';
    }
    // From 2001 to 2255, which is likely in no other unit, and has the length of no date.
    if (at == to
        && to - from == DIGITS_OF_SECONDS + decimals()
        && text[from] > '0'
        && text[from] < '9') {
      write(count, true, out);
      return true;
    }
    if (at > from && at < to && text[at] != '.') {
      return false;
    }
    String number = new String(text, from, to - from, ISO_8859_1);
    if (!NUMBER.matcher(number).matches()) {
      return false;
    }
    Long exact = Longs.tryParse(number);
    if (exact != null && ValueText.infinity(Debezium.infiniteTime(exact), out)) {
      return true;
    }
    BigDecimal seconds = likelySeconds(number);
    BigDecimal whole = seconds.setScale(0, RoundingMode.FLOOR);
    ValueText.time(
        whole.longValue(), seconds.subtract(whole).movePointRight(9).longValue(), true, out);
    return true;
  }

  /**
   * Writes the date of a count of days, as Debezium sends beside times of any unit. In this unit,
   * so small a number would be a time of day within weeks of the start of 1970.
   *
   * @return false, having written nothing, for any other text
   */
  boolean restateDays(byte[] text, int from, int to, ByteSink out) {
    Long days = Longs.tryParse(new String(text, from, to - from, ISO_8859_1));
    if (days != null && this != SECONDS && ValueText.infinity(Debezium.infiniteDate(days), out)) {
      return true;
    }
    if (days == null
        || days < YEAR_1.toEpochDay()
        || days > NEVER.toEpochDay()
        || (this == SECONDS && days % 86_400 == 0)) {
      return false;
    }
    ValueText.date(days, out);
    return true;
  }

  private BigDecimal likelySeconds(String number) {
    BigDecimal seconds = new BigDecimal(number).movePointLeft(decimals());
    if (!isLikely(seconds) || MAYBE_DAYS.matcher(number).matches()) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "\"%s\" is no likely time in %s since 1970"
              .formatted(number, name().toLowerCase(Locale.ROOT)),
          "It may be in another unit than the option epoch says. All times need one unit.");
    }
    Matcher maybe = MAYBE_COMPACT.matcher(number);
    if (maybe.matches() && isDay(maybe.group(1))) {
      throw new WinnowException(
          SqlState.BAD_FILE,
          "\"" + number + "\" could be a date, or count from 1970",
          "Leave out the option epoch, or write that column as 2026-01-31.");
    }
    return seconds;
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
  private boolean isLikely(BigDecimal seconds) {
    for (int steps = 1; steps <= ordinal(); steps++) {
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
}

package winnow.query.exec.function;

import com.google.common.primitives.Ints;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.base.value.ValueErrors;
import winnow.query.exec.function.TimePictures.Item;

/** The fields that a {@link PictureReader} found, and the time that they make together. */
final class TimeParts {
  /** Most are named as their pattern. As in PostgreSQL, a field that is 0 counts as absent. */
  enum Slot {
    YEAR,
    BC,
    CC,
    Q,
    MM,
    WW,
    W,
    DDD,
    DD,
    D,
    J,
    HOUR,
    HALF_DAYS,
    AFTERNOON,
    MI,
    SS,
    SSSS,
    MS,
    US,
    TZH,
    TZM
  }

  private final Map<Slot, Integer> values = new EnumMap<>(Slot.class);
  private @Nullable Boolean isoWeeks;
  private int yearDigits;
  private int fractionDigits = 6;
  private int sign = 1;

  void set(Slot slot, int value, Item item) {
    if (get(slot) != 0 && get(slot) != value) {
      throw invalid("conflicting values for \"" + item.text() + "\" field in formatting string");
    }
    values.put(slot, value);
  }

  void setYear(long year, int digits, Item item) {
    set(Slot.YEAR, Ints.saturatedCast(year), item);
    yearDigits = digits;
  }

  void useWeeks(boolean iso) {
    if (isoWeeks != null && isoWeeks != iso) {
      throw invalid("invalid combination of date conventions");
    }
    isoWeeks = iso;
  }

  void roundTo(int digits) {
    fractionDigits = digits;
  }

  void sign(int ofOffset) {
    sign = ofOffset;
  }

  /** The date. The other fields are checked too. */
  long day() {
    timeOfDay();
    offsetOr(ZoneOffset.UTC);
    try {
      return TimeArithmetic.checkDate(date().toEpochDay());
    } catch (DateTimeException invalid) {
      throw outOfRange();
    }
  }

  /** The instant, in this zone unless the text had an offset. */
  long instant(ZoneId zone) {
    return TimeFunctions.round(Times.toUtc(local(), offsetOr(zone)), fractionDigits);
  }

  long local() {
    return TimeArithmetic.midnight(day()) + timeOfDay();
  }

  ZoneId offsetOr(ZoneId zone) {
    if (!values.containsKey(Slot.TZH) && !values.containsKey(Slot.TZM)) {
      return zone;
    }
    ZoneOffset offset = TimeFunctions.offset(sign, get(Slot.TZH), get(Slot.TZM), 0);
    if (offset == null) {
      throw FunctionErrors.coded("22009", "time zone displacement out of range");
    }
    return offset;
  }

  private long timeOfDay() {
    int seconds = get(Slot.SSSS);
    int hour = or(Slot.HOUR, seconds / 3600);
    int minute = or(Slot.MI, seconds / 60 % 60);
    int second = or(Slot.SS, seconds % 60);
    long micros = get(Slot.MS) * 1000L + get(Slot.US);
    if (get(Slot.HALF_DAYS) != 0) {
      if (hour < 1 || hour > 12) {
        throw invalid("hour \"" + hour + "\" is invalid for the 12-hour clock");
      }
      hour = hour % 12 + 12 * get(Slot.AFTERNOON);
    }
    if ((hour | minute | second | micros) < 0
        || hour > 23
        || minute > 59
        || second > 59
        || micros >= Times.MICROS_PER_SECOND) {
      throw outOfRange();
    }
    return ((hour * 60L + minute) * 60 + second) * Times.MICROS_PER_SECOND + micros;
  }

  private LocalDate date() {
    boolean iso = Objects.equals(isoWeeks, true);
    LocalDate base =
        get(Slot.J) != 0
            ? LocalDate.ofEpochDay(get(Slot.J) - (long) TimeFields.JULIAN_EPOCH)
            : LocalDate.of(year(), 1, 1);
    long week = get(Slot.WW);
    if (iso && week != 0) {
      base = firstMonday(base.getYear()).plusWeeks(week - 1).plusDays((or(Slot.D, 2) + 5) % 7);
    }
    long ofYear = !iso && week != 0 ? (week - 1) * 7 + 1 : get(Slot.DDD);
    int month = or(Slot.MM, base.getMonthValue());
    int day =
        get(Slot.W) != 0
            ? Ints.saturatedCast(get(Slot.W) * 7L - 6)
            : or(Slot.DD, base.getDayOfMonth());
    if (ofYear == 0 || (month > 1 && day > 1)) {
      return LocalDate.of(base.getYear(), month, day);
    }
    if (base.getYear() == 0 && get(Slot.BC) == 0) {
      throw invalid("cannot calculate day of year without year information");
    }
    if (iso) {
      return firstMonday(base.getYear()).plusDays(ofYear - 1);
    }
    LocalDate counted = base.withDayOfYear(Ints.saturatedCast(ofYear));
    return LocalDate.of(
        base.getYear(),
        month > 1 ? month : counted.getMonthValue(),
        day > 1 ? day : counted.getDayOfMonth());
  }

  private static LocalDate firstMonday(int year) {
    return LocalDate.of(year, 1, 4).with(DayOfWeek.MONDAY);
  }

  /** 1 BC is 0. */
  private int year() {
    long year = get(Slot.YEAR);
    if (get(Slot.CC) != 0 && (year == 0 || yearDigits <= 2)) {
      long first = get(Slot.BC) == 0 ? 1 : 100;
      year = (get(Slot.CC) - 1L) * 100 + (year == 0 ? first : (year + 99) % 100 + 1);
    }
    year = get(Slot.BC) == 0 ? year : -year;
    return Ints.saturatedCast(year < 0 ? year + 1 : year);
  }

  private int get(Slot slot) {
    return values.getOrDefault(slot, 0);
  }

  private int or(Slot slot, int absent) {
    return get(slot) != 0 ? get(slot) : absent;
  }

  private static WinnowException invalid(String message) {
    return new WinnowException(ValueErrors.BAD_DATETIME, message);
  }

  private static WinnowException outOfRange() {
    return FunctionErrors.timeRange("date/time field value");
  }
}

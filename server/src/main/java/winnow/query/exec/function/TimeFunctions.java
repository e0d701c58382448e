package winnow.query.exec.function;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.LongColumn;
import winnow.base.row.Type;
import winnow.base.value.Numerics;
import winnow.base.value.Times;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/** Functions that make, truncate and move dates and timestamps. */
final class TimeFunctions {
  private static final long SECOND = Times.MICROS_PER_SECOND;
  private static final long DAY = Times.MICROS_PER_DAY;

  private static final long POSTGRES_EPOCH = 946_684_800;

  private static final int MAX_OFFSET_HOURS = 15;
  private static final Pattern OFFSET =
      Pattern.compile("([+-])(\\d{1,9})(?::(\\d{1,9})(?::(\\d{1,9}))?)?");

  private TimeFunctions() {}

  static void define(Library library) {
    library.factory(
        "date_trunc(text,timestamp) timestamp",
        (call, context) -> TimeFields.byUnit(call, unit -> truncation(unit, ZoneOffset.UTC)));
    library.factory(
        "date_trunc(text,timestamptz) timestamptz",
        (call, context) -> TimeFields.byUnit(call, unit -> truncation(unit, context.zone())));
    library.strict(
        "date_trunc(text,timestamptz,text) timestamptz",
        row -> truncate(TimeFields.Unit.parse(row.text(0)), row.word(1), zone(row.text(2))));
    library.strict(
        "date_trunc(text,interval) interval",
        row -> truncate(TimeFields.Unit.parse(row.text(0)), row.interval(1)));
    library.factory(
        "timezone(text,timestamptz) timestamp",
        (call, context) ->
            call.arguments().getFirst() instanceof Expr.Literal(Datum.Bytes name, Type _)
                ? (arguments, rows) -> LocalTimes.of(arguments[1], zone(name.toString()))
                : Row.kernel(
                    call,
                    context,
                    true,
                    row -> CallContext.toLocal(row.word(1), zone(row.text(0)))));
    library.strict(
        "timezone(text,timestamp) timestamptz",
        row -> CallContext.toUtc(row.word(1), zone(row.text(0))));
    library.strict(
        "timezone(interval,timestamptz) timestamp",
        row -> CallContext.toLocal(row.word(1), zone(row.interval(0))));
    library.strict(
        "timezone(interval,timestamp) timestamptz",
        row -> CallContext.toUtc(row.word(1), zone(row.interval(0))));
    for (Kind kind : List.of(Kind.TIMESTAMP, Kind.TIMESTAMPTZ)) {
      library.kernel(
          "round time(%s,int4) %<s".formatted(kind), Kernel.binary(TimeFunctions::round));
      library.strict(
          "date_bin(interval,%s,%<s) %<s".formatted(kind),
          row -> bin(row.interval(0), row.word(1), row.word(2)));
      library.strict(
          "age(%s,%<s) interval".formatted(kind),
          row -> age(local(row, 0, kind), local(row, 1, kind)));
      library
          .declaring(Stability.SNAPSHOT)
          .strict(
              "age(%s) interval".formatted(kind),
              row -> age(SessionFunctions.today(row.context()) * DAY, local(row, 0, kind)));
      library.kernel(
          "isfinite(%s) bool".formatted(kind),
          Kernel.unary(time -> Times.isInfinite(time) ? 0 : 1));
    }
    library.strict("to_timestamp(float8) timestamptz", row -> fromEpoch(row.real(0)));
    List<String> parts = List.of("int4", "int4", "int4", "int4", "int4", "int4", "float8");
    for (int count = 0; count <= parts.size(); count++) {
      library.strict(
          "make_interval(" + String.join(",", parts.subList(0, count)) + ") interval",
          TimeFunctions::interval);
    }
    library.strict(
        "make_date(int4,int4,int4) date", row -> date(row.word(0), row.word(1), row.word(2)));
    library.strict(
        "make_timestamp(int4,int4,int4,int4,int4,float8) timestamp", TimeFunctions::timestamp);
    library.strict(
        "make_timestamptz(int4,int4,int4,int4,int4,float8) timestamptz",
        row -> row.context().toUtc(timestamp(row)));
    library.strict(
        "make_timestamptz(int4,int4,int4,int4,int4,float8,text) timestamptz",
        row -> CallContext.toUtc(timestamp(row), offsetOrZone(row.text(6))));
  }

  static long local(Row row, int position, Kind kind) {
    return kind == Kind.TIMESTAMPTZ
        ? row.context().toLocal(row.word(position))
        : row.word(position);
  }

  /** Unlike the session's zone, CET here is the abbreviation, which has no summer time. */
  static ZoneId zone(String name) {
    ZoneId fixed = Times.abbreviation(name.toLowerCase(Locale.ROOT));
    ZoneId zone = fixed != null ? fixed : Times.zone(name);
    if (zone == null) {
      throw FunctionErrors.invalid("time zone \"" + name + "\" not recognized");
    }
    return zone;
  }

  /** As in a timestamp's text, and unlike in a zone's name, "+05:30" lies east of Greenwich. */
  static ZoneId offsetOrZone(String name) {
    Matcher offset = OFFSET.matcher(name);
    if (!offset.matches()) {
      if (!name.isEmpty() && Character.isDigit(name.charAt(0))) {
        throw FunctionErrors.invalid(
            "a numeric time zone must start with + or -: \"" + name + "\"");
      }
      return zone(name);
    }
    int[] parts =
        IntStream.of(2, 3, 4)
            .map(i -> Integer.parseInt(Objects.toString(offset.group(i), "0")))
            .toArray();
    boolean packed = offset.group(3) == null && offset.group(2).length() > 2;
    ZoneOffset found =
        offset(
            offset.group(1).equals("-") ? -1 : 1,
            packed ? parts[0] / 100 : parts[0],
            packed ? parts[0] % 100 : parts[1],
            parts[2]);
    if (found == null) {
      throw FunctionErrors.invalid("numeric time zone \"" + name + "\" out of range");
    }
    return found;
  }

  /** Null if a part is out of range. */
  static @Nullable ZoneOffset offset(int sign, int hours, int minutes, int seconds) {
    return Math.min(hours, minutes) < 0
            || hours > MAX_OFFSET_HOURS
            || Math.max(minutes, seconds) > 59
        ? null
        : ZoneOffset.ofHoursMinutesSeconds(sign * hours, sign * minutes, sign * seconds);
  }

  private static ZoneId zone(Interval offset) {
    if (offset.months() != 0
        || offset.days() != 0
        || Math.abs(offset.micros() / SECOND) > ZoneOffset.MAX.getTotalSeconds()) {
      throw FunctionErrors.invalid(
          "an interval time zone must be at most 18 hours, with no months or days");
    }
    return ZoneOffset.ofTotalSeconds((int) (offset.micros() / SECOND));
  }

  /** A half is rounded away from PostgreSQL's epoch. */
  static long round(long time, long digits) {
    if (digits < 0) {
      throw FunctionErrors.invalid("a timestamp's precision must not be negative");
    }
    long unit = Numerics.powerOfTen((int) Math.max(0, 6 - digits));
    long half = time >= POSTGRES_EPOCH * SECOND ? unit / 2 : (unit - 1) / 2;
    return Times.isInfinite(time) ? time : Math.floorDiv(time + half, unit) * unit;
  }

  private static Kernel truncation(TimeFields.Unit unit, ZoneId zone) {
    return (arguments, rows) -> {
      Column local = LocalTimes.of(arguments[0], zone);
      if (unit.micros == 0 || unit.micros == DAY) {
        return LocalTimes.byDay(local, day -> CallContext.toUtc(truncate(unit, day * DAY), zone));
      }
      long[] times = Vectors.longs(arguments[0]);
      long[] locals = Vectors.longs(local);
      long[] out = new long[rows];
      long start = 0;
      for (int row = 0; row < rows; row++) {
        // Neighbours mostly lie in one period, and need no division.
        if (locals[row] < start || locals[row] >= start + unit.micros || Times.isInfinite(start)) {
          start = truncate(unit, locals[row]);
        }
        out[row] = times[row] - (locals[row] - start);
      }
      return new LongColumn(out, Vectors.nulls(local), rows);
    };
  }

  /** A unit below a day keeps the instant's offset, and a larger one finds its own. */
  private static long truncate(TimeFields.Unit unit, long utc, ZoneId zone) {
    long local = CallContext.toLocal(utc, zone);
    long start = truncate(unit, local);
    return unit.micros > 0 && unit.micros < DAY
        ? utc - (local - start)
        : CallContext.toUtc(start, zone);
  }

  private static long truncate(TimeFields.Unit unit, long local) {
    if (Times.isInfinite(local)) {
      return local;
    }
    if (unit.micros > 0) {
      return local - Math.floorMod(local, unit.micros);
    }
    LocalDate date = TimeArithmetic.dateOf(local);
    int year = date.getYear();
    LocalDate start =
        switch (unit) {
          case WEEK -> date.minusDays(date.getDayOfWeek().getValue() - 1L);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> LocalDate.of(year, date.getMonth().firstMonthOfQuarter(), 1);
          case YEAR -> LocalDate.of(year, 1, 1);
          case DECADE -> LocalDate.of(year - Math.floorMod(year, 10), 1, 1);
          case CENTURY -> LocalDate.of(year - Math.floorMod(year - 1, 100), 1, 1);
          case MILLENNIUM -> LocalDate.of(year - Math.floorMod(year - 1, 1000), 1, 1);
          default -> throw unit.unsupported(Kind.TIMESTAMP);
        };
    return TimeArithmetic.midnight(start.toEpochDay());
  }

  private static Interval truncate(TimeFields.Unit unit, Interval span) {
    if (unit.micros > 0) {
      return new Interval(
          span.months(),
          span.days(),
          unit.micros == DAY ? 0 : span.micros() - span.micros() % unit.micros);
    }
    int months =
        switch (unit) {
          case MONTH -> 1;
          case QUARTER -> 3;
          case YEAR -> 12;
          case DECADE -> 120;
          case CENTURY -> 1200;
          case MILLENNIUM -> 12_000;
          default -> throw unit.unsupported(Kind.INTERVAL);
        };
    return new Interval(span.months() - span.months() % months, 0, 0);
  }

  private static long bin(Interval stride, long time, long origin) {
    if (stride.months() != 0) {
      throw FunctionErrors.unsupported("binning timestamps into intervals of months or years");
    }
    long micros = stride.days() * DAY + stride.micros();
    if (micros <= 0 || Times.isInfinite(origin)) {
      throw FunctionErrors.timeRange(micros <= 0 ? "stride" : "origin");
    }
    return Times.isInfinite(time)
        ? time
        : TimeArithmetic.checkTimestamp(time - Math.floorMod(time - origin, micros));
  }

  /** The difference field by field, borrowing the length of the earlier time's month. */
  private static Interval age(long later, long earlier) {
    if (later < earlier) {
      return TimeArithmetic.negate(age(/* later= */ earlier, /* earlier= */ later));
    }
    LocalDate to = TimeArithmetic.dateOf(TimeArithmetic.checkTimestamp(later));
    LocalDate from = TimeArithmetic.dateOf(TimeArithmetic.checkTimestamp(earlier));
    long micros = Math.floorMod(later, DAY) - Math.floorMod(earlier, DAY);
    int days = to.getDayOfMonth() - from.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        12 * (to.getYear() - from.getYear())
            + to.getMonthValue()
            - from.getMonthValue()
            - (days < 0 ? 1 : 0);
    return new Interval(
        months, days < 0 ? days + from.lengthOfMonth() : days, Math.floorMod(micros, DAY));
  }

  private static long fromEpoch(double seconds) {
    if (Double.isInfinite(seconds)) {
      return (long) seconds;
    }
    // PostgreSQL counts from 2000, and so rounds after subtracting.

    if (!(Math.abs(seconds) < (double) Times.MAX_MICROS / SECOND)) {
      throw FunctionErrors.timeRange("timestamp");
    }
    return TimeArithmetic.checkTimestamp(
        (long) Math.rint((seconds - POSTGRES_EPOCH) * SECOND) + POSTGRES_EPOCH * SECOND);
  }

  /** The day of a date whose year is negative for BC. */
  static long date(long year, long month, long day) {
    try {
      if (year != 0) {
        return TimeArithmetic.checkDate(
            LocalDate.of((int) (year < 0 ? year + 1 : year), (int) month, (int) day).toEpochDay());
      }
    } catch (DateTimeException invalid) {
      throw FunctionErrors.timeRange("date field value");
    }
    throw FunctionErrors.timeRange("date field value");
  }

  /** Years, months, weeks, days, hours, minutes and seconds; the last ones may be absent. */
  private static Interval interval(Row row) {
    long[] parts = IntStream.range(0, 6).mapToLong(i -> i < row.size() ? row.word(i) : 0).toArray();
    double micros = row.size() > parts.length ? Math.rint(row.real(parts.length) * SECOND) : 0;
    if (!(Math.abs(micros) < 0x1p63)) {
      throw FunctionErrors.timeRange("interval");
    }
    Interval whole =
        TimeArithmetic.interval(
            12 * parts[0] + parts[1],
            7 * parts[2] + parts[3],
            (60 * parts[4] + parts[5]) * 60 * SECOND);
    return TimeArithmetic.add(whole, new Interval(0, 0, (long) micros));
  }

  static long timestamp(Row row) {
    double seconds = row.real(5);
    long time = (row.word(3) * 60 + row.word(4)) * 60 * SECOND + (long) Math.rint(seconds * SECOND);
    if (row.word(3) < 0
        || row.word(3) > 24
        || row.word(4) < 0
        || row.word(4) > 59
        || !(seconds >= 0 && seconds <= 60)
        || time > DAY) {
      throw FunctionErrors.timeRange("time field value");
    }
    return TimeArithmetic.midnight(date(row.word(0), row.word(1), row.word(2))) + time;
  }
}

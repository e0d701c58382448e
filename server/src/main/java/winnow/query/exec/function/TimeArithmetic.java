package winnow.query.exec.function;

import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.base.value.ValueErrors;

/** Adding and subtracting dates, timestamps and intervals. */
public final class TimeArithmetic {
  static final int DAYS_PER_MONTH = 30;
  private static final long DAY = Times.MICROS_PER_DAY;
  private static final double SECONDS_PER_DAY = 86_400;

  private TimeArithmetic() {}

  static void define(Library library) {
    library.kernel("+(date,int4) date", Kernel.binary(TimeArithmetic::addDays));
    library.kernel("+(int4,date) date", Kernel.binary((days, date) -> addDays(date, days)));
    library.kernel("-(date,int4) date", Kernel.binary((date, days) -> addDays(date, -days)));
    library.kernel(
        "-(date,date) int4", Kernel.binary((a, b) -> finite(a, "dates") - finite(b, "dates")));
    for (Kind kind : List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ)) {
      Kind result = kind == Kind.DATE ? Kind.TIMESTAMP : kind;
      library.strict(
          "+(%s,interval) %s".formatted(kind, result),
          row -> add(row.word(0), kind, row.interval(1), row.context()));
      library.strict(
          "+(interval,%s) %s".formatted(kind, result),
          row -> add(row.word(1), kind, row.interval(0), row.context()));
      library.strict(
          "-(%s,interval) %s".formatted(kind, result),
          row -> add(row.word(0), kind, negate(row.interval(1)), row.context()));
      library.strict(
          "-(%s,%<s) interval".formatted(result), row -> between(row.word(1), row.word(0)));
    }
    library.strict("+(interval,interval) interval", row -> add(row.interval(0), row.interval(1)));
    library.strict(
        "-(interval,interval) interval", row -> add(row.interval(0), negate(row.interval(1))));
    library.strict("-(interval) interval", row -> negate(row.interval(0)));
    library.strict(
        "*(interval,float8) interval", row -> scale(row.interval(0), part -> part * row.real(1)));
    library.strict(
        "*(float8,interval) interval", row -> scale(row.interval(1), part -> part * row.real(0)));
    library.strict(
        "/(interval,float8) interval",
        row ->
            scale(row.interval(0), part -> Arithmetic.floats('/', part, row.real(1), Kind.FLOAT8)));
    library.strict("justify_hours(interval) interval", row -> justifyHours(row.interval(0)));
    library.strict("justify_days(interval) interval", row -> justifyDays(row.interval(0)));
    library.strict("justify_interval(interval) interval", row -> justify(row.interval(0)));
  }

  private static long finite(long value, String what) {
    if (Times.isInfinite(value)) {
      throw new WinnowException(ValueErrors.DATETIME_OVERFLOW, "cannot subtract infinite " + what);
    }
    return value;
  }

  private static long addDays(long date, long days) {
    return Times.isInfinite(date) ? date : checkDate(date + days);
  }

  static long checkDate(long day) {
    if (day < Times.MIN_DAY || day > Times.MAX_DAY) {
      throw FunctionErrors.timeRange("date");
    }
    return day;
  }

  static long checkTimestamp(long micros) {
    if (micros < Times.MIN_MICROS || micros >= Times.MAX_MICROS) {
      throw FunctionErrors.timeRange("timestamp");
    }
    return micros;
  }

  static long midnight(long day) {
    return Times.isInfinite(day)
        ? day
        : checkTimestamp(Math.clamp(day, Times.MIN_DAY - 1, Times.MAX_MICROS / DAY) * DAY);
  }

  static LocalDate dateOf(long localMicros) {
    return LocalDate.ofEpochDay(Math.floorDiv(localMicros, DAY));
  }

  /** Months and days move the local calendar, and the rest is elapsed time. */
  private static long add(long start, Kind kind, Interval span, CallContext context) {
    if (Times.isInfinite(start)) {
      return start;
    }
    ZoneId zone = kind == Kind.TIMESTAMPTZ ? context.zone() : ZoneOffset.UTC;
    long time = kind == Kind.DATE ? midnight(start) : start;
    if (span.months() != 0) {
      long local = CallContext.toLocal(time, zone);
      time =
          CallContext.toUtc(
              midnight(dateOf(local).plusMonths(span.months()).toEpochDay())
                  + Math.floorMod(local, DAY),
              zone);
    }
    if (span.days() != 0) {
      long local = CallContext.toLocal(time, zone);
      time =
          CallContext.toUtc(
              midnight(Math.floorDiv(local, DAY) + span.days()) + Math.floorMod(local, DAY), zone);
    }
    return checkTimestamp(sum(time, span.micros(), "timestamp"));
  }

  private static long sum(long a, long b, String what) {
    try {
      return Math.addExact(a, b);
    } catch (ArithmeticException overflow) {
      throw FunctionErrors.timeRange(what);
    }
  }

  private static Interval between(long from, long to) {
    return justifyHours(
        new Interval(0, 0, sum(finite(to, "timestamps"), -finite(from, "timestamps"), "interval")));
  }

  static Interval interval(long months, long days, long micros) {
    if (months != (int) months || days != (int) days) {
      throw FunctionErrors.timeRange("interval");
    }
    return new Interval((int) months, (int) days, micros);
  }

  public static Interval add(Interval a, Interval b) {
    return interval(
        (long) a.months() + b.months(),
        (long) a.days() + b.days(),
        sum(a.micros(), b.micros(), "interval"));
  }

  static Interval negate(Interval span) {
    return interval(-(long) span.months(), -(long) span.days(), sum(~span.micros(), 1, "interval"));
  }

  /** Scales each part, and passes the fractions of months and days down to smaller parts. */
  private static Interval scale(Interval span, DoubleUnaryOperator scaled) {
    double months = scaled.applyAsDouble(span.months());
    double days = scaled.applyAsDouble(span.days());
    double monthDays = toMicroPrecision(months % 1 * DAYS_PER_MONTH);
    double seconds = toMicroPrecision((days % 1 + monthDays - (long) monthDays) * SECONDS_PER_DAY);
    long wholeDays = (long) (seconds / SECONDS_PER_DAY);
    seconds -= (double) wholeDays * SECONDS_PER_DAY;
    double micros =
        Math.rint(scaled.applyAsDouble((double) span.micros()) + seconds * Times.MICROS_PER_SECOND);
    if (!(Math.abs(micros) < 0x1p63 && Math.abs(days) < 0x1p32)) {
      throw FunctionErrors.timeRange("interval");
    }
    return interval((long) months, (long) days + wholeDays + (long) monthDays, (long) micros);
  }

  private static double toMicroPrecision(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  /** How many whole units there are in a mix of them and of a smaller one, rounding to zero. */
  private static long whole(long units, long small, long smallPerUnit) {
    long sum = units + small / smallPerUnit;
    long rest = small % smallPerUnit;
    return sum > 0 && rest < 0 ? sum - 1 : sum < 0 && rest > 0 ? sum + 1 : sum;
  }

  private static Interval justifyHours(Interval span) {
    long days = whole(span.days(), span.micros(), DAY);
    return interval(span.months(), days, span.micros() - (days - span.days()) * DAY);
  }

  private static Interval justifyDays(Interval span) {
    long months = whole(span.months(), span.days(), DAYS_PER_MONTH);
    return interval(months, span.days() - (months - span.months()) * DAYS_PER_MONTH, span.micros());
  }

  private static Interval justify(Interval span) {
    long allDays = span.days() + (long) span.months() * DAYS_PER_MONTH;
    long days = whole(allDays, span.micros(), DAY);
    return interval(
        days / DAYS_PER_MONTH, days % DAYS_PER_MONTH, span.micros() - (days - allDays) * DAY);
  }
}

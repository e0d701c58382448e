package winnow.query.exec.function;

import com.google.common.collect.Sets;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import winnow.base.row.Column;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.SqlState;
import winnow.base.row.Type;
import winnow.base.row.WinnowException;
import winnow.base.value.Times;
import winnow.query.exec.vector.Decimals;
import winnow.query.exec.vector.VectorAppender;
import winnow.query.exec.vector.Vectors;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/** EXTRACT and date_part. */
final class TimeFields {
  static final long JULIAN_EPOCH = 2_440_588;
  private static final long DAY = Times.MICROS_PER_DAY;
  private static final long MINUTE = 60 * Times.MICROS_PER_SECOND;

  private static final Set<Unit> OF_DAYS =
      Sets.union(EnumSet.range(Unit.DAY, Unit.DOY), EnumSet.range(Unit.YEAR, Unit.MILLENNIUM));

  private TimeFields() {}

  enum Unit {
    MICROSECONDS(1, 0, "microsecond us usec usecs"),
    MILLISECONDS(1000, 3, "millisecond ms msec msecs"),
    SECOND(Times.MICROS_PER_SECOND, 6, "seconds s sec secs"),
    MINUTE(60 * Times.MICROS_PER_SECOND, 0, "minutes m min mins"),
    HOUR(3600 * Times.MICROS_PER_SECOND, 0, "hours h hr hrs"),
    DAY(Times.MICROS_PER_DAY, 0, "days d"),
    WEEK(0, 0, "weeks w"),
    MONTH(0, 0, "months mon mons"),
    QUARTER(0, 0, "qtr"),
    DOW(0, 0, ""),
    ISODOW(0, 0, ""),
    DOY(0, 0, ""),
    TIMEZONE(0, 0, ""),
    TIMEZONE_HOUR(0, 0, ""),
    TIMEZONE_MINUTE(0, 0, ""),
    // From here on, the fields grow with time.
    YEAR(0, 0, "years y yr yrs"),
    ISOYEAR(0, 0, ""),
    DECADE(0, 0, "decades dec decs"),
    CENTURY(0, 0, "centuries c cent"),
    MILLENNIUM(0, 0, "millennia mil mils"),
    JULIAN(0, 0, ""),
    EPOCH(0, 6, "");

    /** Its length, if that is fixed. */
    final long micros;

    private final int scale;
    private final String aliases;

    Unit(long micros, int scale, String aliases) {
      this.micros = micros;
      this.scale = scale;
      this.aliases = " " + aliases + " ";
    }

    static Unit parse(String name) {
      for (Unit unit : values()) {
        if (unit.name().equalsIgnoreCase(name)
            || (name.matches("\\w+")
                && unit.aliases.contains(" " + name.toLowerCase(Locale.ROOT) + " "))) {
          return unit;
        }
      }
      throw FunctionErrors.invalid("unit \"" + name + "\" not recognized");
    }

    WinnowException unsupported(Kind kind) {
      return new WinnowException(
          SqlState.NOT_SUPPORTED,
          "unit \"%s\" not supported for type %s"
              .formatted(name().toLowerCase(Locale.ROOT), kind.sqlName()));
    }

    /** The digits after the point in this field of a type. */
    int scale(Kind kind) {
      return kind == Kind.DATE ? 0 : scale;
    }
  }

  static void define(Library library) {
    for (Kind kind : List.of(Kind.DATE, Kind.TIMESTAMP, Kind.TIMESTAMPTZ, Kind.INTERVAL)) {
      library.scaled(
          "extract(text,%s) numeric".formatted(kind),
          arguments ->
              arguments.getFirst() instanceof Expr.Literal(Datum.Bytes name, Type _)
                  ? Unit.parse(name.toString()).scale(kind)
                  : Type.ANY,
          (call, context) ->
              byUnit(
                  call,
                  unit ->
                      (arguments, rows) ->
                          DecimalArithmetic.atScale(
                              extract(unit, kind, arguments[0], context),
                              Decimals.type(unit.scale(kind)),
                              call.type().scale())));
      library.factory(
          "date_part(text,%s) float8".formatted(kind),
          (call, context) ->
              byUnit(
                  call,
                  unit ->
                      (arguments, rows) -> {
                        Kind source = kind == Kind.DATE ? Kind.TIMESTAMP : kind;
                        Column times =
                            kind == Kind.DATE
                                ? Kernel.map(arguments[0], TimeArithmetic::midnight)
                                : arguments[0];
                        double divisor = Math.pow(10, unit.scale(source));
                        return Kernel.map(
                            extract(unit, source, times, context),
                            value -> Double.doubleToRawLongBits((double) value / divisor));
                      }));
    }
  }

  /** A function of a unit's name and a value, given the function of the value for each unit. */
  static Kernel byUnit(Expr.Call call, Function<Unit, Kernel> forUnit) {
    if (call.arguments().getFirst() instanceof Expr.Literal(Datum.Bytes name, Type _)) {
      Kernel kernel = forUnit.apply(Unit.parse(name.toString()));
      return (arguments, rows) -> kernel.apply(new Column[] {arguments[1]}, rows);
    }
    return (arguments, rows) -> {
      VectorAppender out = new VectorAppender(call.type(), rows);
      for (int row = 0; row < rows; row++) {
        if (arguments[0].isNull(row)) {
          out.addNull();
        } else {
          Kernel kernel = forUnit.apply(Unit.parse(Datum.of(arguments[0], row).toString()));
          out.add(kernel.apply(new Column[] {Vectors.slice(arguments[1], row, row + 1)}, 1), 0);
        }
      }
      return out.build();
    };
  }

  /** A field of each value, unscaled. */
  private static Column extract(Unit unit, Kind kind, Column values, CallContext context) {
    if (kind == Kind.INTERVAL) {
      return Row.map(
          new Column[] {values},
          List.of(Type.INTERVAL),
          Type.INT8,
          values.size(),
          context,
          true,
          row -> ofInterval(unit, row.interval(0)));
    }
    boolean[] infinite = null;
    for (int row = 0; row < values.size(); row++) {
      if (!values.isNull(row) && Times.isInfinite(Vectors.longs(values)[row])) {
        if (unit.compareTo(Unit.YEAR) >= 0) {
          throw FunctionErrors.unsupported("the " + unit + " of an infinite date or timestamp");
        }
        infinite = Vectors.mark(infinite, row, values.size());
      }
    }
    Column finite = Vectors.withNulls(values, infinite);
    if (kind != Kind.DATE && (unit == Unit.HOUR || OF_DAYS.contains(unit))) {
      Column local = kind == Kind.TIMESTAMPTZ ? LocalTimes.of(finite, context.zone()) : finite;
      return unit == Unit.HOUR
          ? LocalTimes.hours(local)
          : LocalTimes.byDay(local, day -> ofDay(unit, day));
    }
    return Kernel.map(
        finite,
        value -> kind == Kind.DATE ? ofDay(unit, value) : ofTimestamp(unit, kind, value, context));
  }

  private static long ofTimestamp(Unit unit, Kind kind, long time, CallContext context) {
    long local = kind == Kind.TIMESTAMPTZ ? context.toLocal(time) : time;
    return switch (unit) {
      case EPOCH -> time;
      case MICROSECONDS, MILLISECONDS, SECOND -> Math.floorMod(local, MINUTE);
      case MINUTE -> Math.floorMod(local, 60 * MINUTE) / MINUTE;

      case TIMEZONE, TIMEZONE_HOUR, TIMEZONE_MINUTE -> {
        if (kind != Kind.TIMESTAMPTZ) {
          throw unit.unsupported(kind);
        }
        long seconds = (local - time) / Times.MICROS_PER_SECOND;
        yield unit == Unit.TIMEZONE
            ? seconds
            : unit == Unit.TIMEZONE_HOUR ? seconds / 3600 : seconds / 60 % 60;
      }
      default -> throw unit.unsupported(kind);
    };
  }

  static long ofDay(Unit unit, long day) {
    LocalDate date = LocalDate.ofEpochDay(day);
    return switch (unit) {
      case EPOCH -> day * 86_400;
      case JULIAN -> day + JULIAN_EPOCH;
      case DAY -> date.getDayOfMonth();
      case DOW -> date.getDayOfWeek().getValue() % 7;
      case ISODOW -> date.getDayOfWeek().getValue();
      case DOY -> date.getDayOfYear();
      case WEEK -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case MONTH -> date.getMonthValue();
      case QUARTER -> (date.getMonthValue() + 2) / 3;
      case YEAR -> era(date.getYear(), 1);
      case ISOYEAR -> era(date.get(IsoFields.WEEK_BASED_YEAR), 1);
      case DECADE -> Math.floorDiv(date.getYear(), 10);
      case CENTURY -> era(date.getYear(), 100);
      case MILLENNIUM -> era(date.getYear(), 1000);
      default -> throw unit.unsupported(Kind.DATE);
    };
  }

  /** Spans of years are numbered from 1 and from -1: there is no year 0. */
  private static int era(int year, int span) {
    return Math.floorDiv(year - 1, span) + (year > 0 ? 1 : 0);
  }

  private static long ofInterval(Unit unit, Interval span) {
    return switch (unit) {
      case MICROSECONDS, MILLISECONDS, SECOND -> span.micros() % MINUTE;
      case MINUTE -> span.micros() / MINUTE % 60;
      case HOUR -> span.micros() / (60 * MINUTE);
      case DAY -> span.days();
      case MONTH -> span.months() % 12;
      case QUARTER -> span.months() % 12 / 3 + 1;
      case YEAR -> span.months() / 12;
      case DECADE -> span.months() / 120;
      case CENTURY -> span.months() / 1200;
      case MILLENNIUM -> span.months() / 12_000;
      case EPOCH -> {
        long quarterDays =
            span.months() / 12 * 1461L + 4 * (span.months() % 12 * 30L + span.days());
        try {
          yield Math.addExact(Math.multiplyExact(quarterDays, DAY / 4), span.micros());
        } catch (ArithmeticException overflow) {
          throw FunctionErrors.timeRange("interval");
        }
      }
      default -> throw unit.unsupported(Kind.INTERVAL);
    };
  }
}

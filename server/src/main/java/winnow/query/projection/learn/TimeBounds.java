package winnow.query.projection.learn;

import static winnow.base.value.Times.MICROS_PER_DAY;
import static winnow.base.value.Times.MICROS_PER_SECOND;

import com.google.common.math.LongMath;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Interval;
import winnow.base.row.Kind;
import winnow.base.row.Type;
import winnow.base.value.Times;
import winnow.query.exec.Typing;
import winnow.query.plan.Datum;
import winnow.query.plan.Expr;

/**
 * What the ends of some ranges of a timestamp have in common, from which follows the bucket to keep
 * it by. Times are in microseconds.
 *
 * @param unit the coarsest at whose starts they all lie
 * @param first any one of them
 * @param spacing all lie a multiple of this apart; 0 if there is only one
 * @param leastWidth of the narrowest range
 */
record TimeBounds(Unit unit, long first, long spacing, long leastWidth) {
  /** A range that fits no bucket is cut into at least so many, since its edges are scanned. */
  private static final int BUCKETS_PER_RANGE = 16;

  private static final long MINUTE_MICROS = 60 * MICROS_PER_SECOND;
  private static final long HOUR_MICROS = 60 * MINUTE_MICROS;

  /** Beyond these years a bound stands for no bound, and two could not be subtracted. */
  private static final long FARTHEST = 7000 * 365 * MICROS_PER_DAY;

  enum Unit {
    NONE,
    MINUTE,
    HOUR,
    DAY,
    MONTH
  }

  /** Null unless the terms are a range of a timestamp. */
  static @Nullable TimeBounds of(Expr time, List<Expr> terms, ZoneId zone, long nowMicros) {
    Kind kind = time.type().kind();
    if (kind != Kind.TIMESTAMP && kind != Kind.TIMESTAMPTZ) {
      return null;
    }
    long start = Long.MIN_VALUE;
    long end = Long.MAX_VALUE;
    for (Expr term : terms) {
      if (term instanceof Expr.Call call
          && call.arguments().getLast() instanceof Expr.Literal(Datum.Word(long at), Type type)
          && type.kind() == kind
          && -FARTHEST < at
          && at < FARTHEST) {
        switch (call.function()) {
          case ">=" -> start = Math.max(start, at);
          case ">" -> start = Math.max(start, at + 1);
          case "<" -> end = Math.min(end, at);
          case "<=" -> end = Math.min(end, at + 1);
          default -> {}
        }
      }
    }
    ZoneId local = kind == Kind.TIMESTAMPTZ ? zone : ZoneOffset.UTC;
    if (start == Long.MIN_VALUE) {
      return end == Long.MAX_VALUE ? null : at(end, local, Long.MAX_VALUE);
    }
    return end == Long.MAX_VALUE
        ? at(start, local, Math.abs(nowMicros - start))
        : at(start, local, end - start).plus(at(end, local, Long.MAX_VALUE));
  }

  private static TimeBounds at(long micros, ZoneId zone, long width) {
    long local = micros + Times.offsetSeconds(micros, zone) * MICROS_PER_SECOND;
    Unit unit;
    if (local % MICROS_PER_DAY == 0) {
      boolean isFirst = LocalDate.ofEpochDay(local / MICROS_PER_DAY).getDayOfMonth() == 1;
      unit = isFirst ? Unit.MONTH : Unit.DAY;
    } else {
      unit =
          local % HOUR_MICROS == 0
              ? Unit.HOUR
              : local % MINUTE_MICROS == 0 ? Unit.MINUTE : Unit.NONE;
    }
    return new TimeBounds(unit, micros, 0, width);
  }

  TimeBounds plus(TimeBounds other) {
    return new TimeBounds(
        unit.compareTo(other.unit) < 0 ? unit : other.unit,
        first,
        LongMath.gcd(LongMath.gcd(spacing, other.spacing), Math.abs(first - other.first)),
        Math.min(leastWidth, other.leastWidth));
  }

  /** The coarsest bucket of which the ranges consist, or else one that leaves them small edges. */
  Expr bucketOf(Expr time) {
    if (unit == Unit.MONTH) {
      return truncated("month", time);
    } else if (unit == Unit.DAY) {
      return Typing.cast(time, Type.DATE);
    } else if (unit != Unit.NONE && spacing % MICROS_PER_DAY == 0) {
      // Days of another zone than the session's, or of a market that closes in the afternoon.
      return Typing.call(
          "date_bin",
          List.of(
              new Expr.Literal(new Datum.Span(new Interval(0, 1, 0)), Type.INTERVAL),
              time,
              Expr.Literal.of(Math.floorMod(first, MICROS_PER_DAY), time.type())));
    }
    long most = leastWidth / BUCKETS_PER_RANGE;
    return most >= MICROS_PER_DAY
        ? Typing.cast(time, Type.DATE)
        : truncated(unit == Unit.HOUR || most >= HOUR_MICROS ? "hour" : "minute", time);
  }

  private static Expr truncated(String unit, Expr time) {
    return Typing.call("date_trunc", List.of(Expr.Literal.of(unit), time));
  }
}

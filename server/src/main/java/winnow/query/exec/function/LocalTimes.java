package winnow.query.exec.function;

import com.google.common.math.LongMath;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import winnow.base.row.Column;
import winnow.base.row.LongColumn;
import winnow.base.value.Times;
import winnow.query.exec.vector.Vectors;

/**
 * Converts whole columns of times. Neighbouring rows mostly share their day and their zone's
 * offset.
 */
final class LocalTimes {
  /** Times that jump between more offsets than this are converted one by one. */
  private static final int MAX_SPANS = 16;

  private LocalTimes() {}

  /** Instants as the local times of a zone. */
  static Column of(Column instants, ZoneId zone) {
    if (zone.equals(ZoneOffset.UTC)) {
      return instants;
    }
    long[] in = Vectors.longs(instants);
    boolean[] nulls = Vectors.nulls(instants);
    long[] out = new long[instants.size()];
    long from = 0;
    long until = 0;
    long ahead = 0;
    int spans = 0;
    for (int row = 0; row < out.length; row++) {
      long time = in[row];
      if ((time < from || time >= until) && (nulls == null || !nulls[row])) {
        if (Times.isInfinite(time) || ++spans > MAX_SPANS) {
          out[row] = CallContext.toLocal(time, zone);
          continue;
        }
        Instant second = Instant.ofEpochSecond(Math.floorDiv(time, Times.MICROS_PER_SECOND));
        from =
            micros(zone.getRules().previousTransition(second.plusSeconds(1)), Long.MIN_VALUE + 1);
        until = micros(zone.getRules().nextTransition(second), Long.MAX_VALUE);
        ahead = CallContext.toLocal(time, zone) - time;
      }
      out[row] = time + ahead;
    }
    return new LongColumn(out, nulls, out.length);
  }

  private static long micros(@Nullable ZoneOffsetTransition change, long absent) {
    return change == null
        ? absent
        : LongMath.saturatedMultiply(change.toEpochSecond(), Times.MICROS_PER_SECOND);
  }

  /**
   * A function of the day of each local time, computed once for each run of a day. Infinite times
   * stay.
   */
  static Column byDay(Column times, LongUnaryOperator function) {
    long[] in = Vectors.longs(times);
    boolean[] nulls = Vectors.nulls(times);
    long[] out = new long[times.size()];
    long last = Long.MIN_VALUE;
    long result = 0;
    for (int row = 0; row < out.length; row++) {
      long day = Math.floorDiv(in[row], Times.MICROS_PER_DAY);
      boolean infinite = Times.isInfinite(in[row]);
      if (day != last && !infinite && (nulls == null || !nulls[row])) {
        result = function.applyAsLong(day);
        last = day;
      }
      out[row] = infinite ? in[row] : result;
    }
    return new LongColumn(out, nulls, out.length);
  }

  /** The hour of the day of each local time. */
  static Column hours(Column times) {
    long[] in = Vectors.longs(times);
    long[] out = new long[times.size()];
    for (int row = 0; row < out.length; row++) {
      out[row] = Math.floorMod(in[row], Times.MICROS_PER_DAY) / (3600 * Times.MICROS_PER_SECOND);
    }
    return new LongColumn(out, Vectors.nulls(times), out.length);
  }
}

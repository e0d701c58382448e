package winnow.query.exec.function;

import java.time.ZoneId;
import winnow.base.value.Times;
import winnow.query.plan.Bindings;

/** What functions know of the statement that calls them. */
public record CallContext(Bindings bindings, ZoneId zone) {
  public static final CallContext NONE = new CallContext(Bindings.NONE);

  public CallContext(Bindings bindings) {
    this(bindings, ZoneId.of(bindings.zone()).normalized());
  }

  long toLocal(long utcMicros) {
    return toLocal(utcMicros, zone);
  }

  static long toLocal(long utcMicros, ZoneId zone) {
    return Times.isInfinite(utcMicros)
        ? utcMicros
        : utcMicros + Times.offsetSeconds(utcMicros, zone) * Times.MICROS_PER_SECOND;
  }

  long toUtc(long localMicros) {
    return toUtc(localMicros, zone);
  }

  static long toUtc(long localMicros, ZoneId zone) {
    return Times.isInfinite(localMicros) ? localMicros : Times.toUtc(localMicros, zone);
  }
}

package winnow.query.coordination;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.EnumMap;
import java.util.Map;
import winnow.query.schedule.QueryTimes;

/** Where the time of this coordinator's statements went, and how many took another's answer. */
public final class QueryMeters {
  private final Map<QueryTimes.Phase, Counter> seconds = new EnumMap<>(QueryTimes.Phase.class);
  private final Counter shared;

  public QueryMeters(MeterRegistry meters) {
    for (QueryTimes.Phase phase : QueryTimes.Phase.values()) {
      seconds.put(phase, meters.counter("winnow.query.phase.seconds", "phase", phase.word()));
    }
    shared = meters.counter("winnow.query.shared");
  }

  public void add(QueryTimes times) {
    seconds.forEach((phase, counter) -> counter.increment((double) times.nanos(phase) / 1e9));
  }

  public void noteShared() {
    shared.increment();
  }
}

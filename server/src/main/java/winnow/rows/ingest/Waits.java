package winnow.rows.ingest;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;

/**
 * Where the time to an acknowledgement goes.
 *
 * @param queued from arriving to being sent
 * @param durable from being sent to being on every holder's disk
 * @param numbered from being sent to being acknowledged
 */
record Waits(Timer queued, Timer durable, Timer numbered) {
  static Waits of(MeterRegistry meters) {
    return new Waits(
        meters.timer("winnow.ingest.queued"),
        meters.timer("winnow.ingest.durable"),
        meters.timer("winnow.ingest.numbered"));
  }
}

package winnow.cluster.time;

import com.google.common.collect.Range;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Uptime;
import winnow.base.wire.ClusterLevel;
import winnow.base.wire.Envelope;
import winnow.cluster.ledger.BackgroundFile;
import winnow.cluster.ledger.Timeline;

/**
 * Finds out whether the voters' clocks went back while this voter was stopped. Its file keeps a
 * recent agreed time with the machine's uptime, which goes on until a reboot. For one loop.
 */
final class TimeAcrossStops {
  record Reading(String boot, long uptimeMillis, long clockMillis) {}

  private static final int LEVEL = 3;
  private static final long KEEP_MILLIS = 10_000;

  /** How long the voter may have run after its last reading, with time to write the next. */
  private static final long UNKEPT_MILLIS = KEEP_MILLIS + 2_000;

  private static final Envelope<Reading> FORMAT = new Envelope<>("uptime", 1, Reading.class);

  private final Host host;
  private final BackgroundFile<Reading> file;

  /** The uptime when the host's monotonic clock was at 0. */
  private final Optional<Uptime> start;

  private @Nullable Reading beforeStop;
  private @Nullable Reading kept;

  TimeAcrossStops(Host host) {
    this.host = host;
    file = new BackgroundFile<>(host, "ledger/uptime", FORMAT);
    start = host.uptime().map(now -> new Uptime(now.boot(), now.millis() - host.nowMillis()));
    beforeStop =
        start.flatMap(up -> file.read().filter(r -> r.boot.equals(up.boot()))).orElse(null);
  }

  /**
   * For the first agreed time: those that the clocks may have shown both before the stop and since.
   * They may have gone back at any moment after the last reading.
   */
  Optional<Range<Long>> repeatedUnseen(long clockMillis) {
    Reading before = beforeStop;
    beforeStop = null;
    if (before == null) {
      return Optional.empty();
    }
    long backMillis = -jumpMillis(before, reading(clockMillis));
    long untilMillis = Math.min(clockMillis, before.clockMillis + UNKEPT_MILLIS);
    long fromMillis = before.clockMillis - backMillis;
    return backMillis > Timeline.GRAIN_MILLIS && fromMillis <= untilMillis
        ? Optional.of(Range.closed(fromMillis, untilMillis))
        : Optional.empty();
  }

  /** Only once the ledger has all repeated times, since the old reading may be their last trace. */
  void keep(long clockMillis) {
    if (start.isEmpty() || ClusterLevel.current() < LEVEL || file.isWriting()) {
      return;
    }
    Reading now = reading(clockMillis);
    if (kept == null
        || now.uptimeMillis - kept.uptimeMillis >= KEEP_MILLIS
        || Math.abs(jumpMillis(kept, now)) > Timeline.GRAIN_MILLIS) {
      kept = now;
      var _ = file.keep(now);
    }
  }

  private Reading reading(long clockMillis) {
    Uptime up = start.orElseThrow();
    return new Reading(up.boot(), up.millis() + host.nowMillis(), clockMillis);
  }

  private static long jumpMillis(Reading earlier, Reading later) {
    return (later.clockMillis - earlier.clockMillis) - (later.uptimeMillis - earlier.uptimeMillis);
  }
}

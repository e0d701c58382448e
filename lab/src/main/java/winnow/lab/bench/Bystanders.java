package winnow.lab.bench;

import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import winnow.lab.cluster.Latency;

/** How long calls take while nodes are away, if their own node does not send them away. */
final class Bystanders {
  private static final long NOTABLE_NANOS = 200_000_000;

  private final Map<String, Latency> byKind = new ConcurrentSkipListMap<>();
  private final Map<String, Map<LocalTime, Long>> slowSeconds = new ConcurrentSkipListMap<>();
  private volatile boolean watching;

  void begin() {
    watching = true;
  }

  void record(String kind, long nanos) {
    if (watching) {
      byKind.computeIfAbsent(kind, _ -> new Latency()).record(nanos, 1);
      if (nanos > NOTABLE_NANOS) {
        slowSeconds
            .computeIfAbsent(kind, _ -> new ConcurrentSkipListMap<>())
            .merge(
                LocalTime.now(ZoneOffset.UTC).truncatedTo(ChronoUnit.SECONDS),
                nanos / 1_000_000,
                Math::max);
      }
    }
  }

  void end() {
    watching = false;
    System.out.println("Calls through other nodes meanwhile:");
    byKind.forEach(
        (kind, waits) -> Figures.label("  " + kind).printf("%s (%d)%n", waits, waits.count()));
    slowSeconds.forEach(
        (kind, seconds) -> System.out.println("  Over 200 ms, " + kind + ": " + seconds));
  }
}

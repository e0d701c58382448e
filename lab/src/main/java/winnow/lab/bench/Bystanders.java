package winnow.lab.bench;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import winnow.lab.cluster.Latency;

/** How long calls take during a rolling restart, if their own node does not send them away. */
final class Bystanders {
  private static final long NOTABLE_NANOS = 200_000_000;
  private static final int MOST_SECONDS_NAMED = 12;

  private final Map<String, Latency> byKind = new ConcurrentSkipListMap<>();
  private final Map<Instant, Long> slowSeconds = new ConcurrentSkipListMap<>();
  private volatile boolean watching;

  void begin() {
    watching = true;
  }

  void record(String kind, long nanos) {
    if (watching) {
      byKind.computeIfAbsent(kind, _ -> new Latency()).record(nanos, 1);
      if (nanos > NOTABLE_NANOS) {
        slowSeconds.merge(Instant.now().truncatedTo(ChronoUnit.SECONDS), nanos, Math::max);
      }
    }
  }

  void end() {
    watching = false;
    System.out.println("Calls through other nodes meanwhile:");
    byKind.forEach(
        (kind, waits) -> Figures.label("  " + kind).printf("%s (%d)%n", waits, waits.count()));
    slowSeconds.entrySet().stream()
        .sorted(Map.Entry.<Instant, Long>comparingByValue().reversed())
        .limit(MOST_SECONDS_NAMED)
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            second ->
                System.out.printf(
                    "  %d ms at %s%n", second.getValue() / 1_000_000, second.getKey()));
  }
}

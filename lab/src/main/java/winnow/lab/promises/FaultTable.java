package winnow.lab.promises;

import com.google.common.collect.Streams;
import java.util.List;
import java.util.function.ToDoubleBiFunction;
import org.jspecify.annotations.Nullable;
import winnow.lab.faults.Episode;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.History.Call;
import winnow.lab.promises.History.Probe;
import winnow.lab.promises.History.Read;

/**
 * How each fault was felt on the nodes that it spared: a line for the fault, and one for its
 * undoing.
 *
 * @param stallSeconds the longest standstill of the watermark between two moments
 */
record FaultTable(History history, ToDoubleBiFunction<Long, Long> stallSeconds) {
  private static final String LINE = "%-44s %7s %7s %7s %7s %7s %7s %7s %7s%s%n";
  private static final double SECOND = 1e9;
  private static final double TARGET_SECONDS = 2;
  private static final double ZONE_TARGET_SECONDS = 5;

  private enum Kind {
    WRITE,
    REPORT,
    VIEW,
    LATEST
  }

  @Override
  public String toString() {
    StringBuilder text =
        new StringBuilder(
            LINE.formatted(
                "fault", "at", "for", "stall", "write", "report", "view", "latest", "failed", ""));
    for (Episode episode : history.episodes) {
      text.append(line(episode.toString(), episode, episode.struck(), episode.lifted()));
      text.append(line("  undone", episode, episode.lifted(), episode.healed()));
    }
    return text.toString();
  }

  private String line(String name, Episode episode, long from, long to) {
    List<Call> spared =
        Streams.<Call>concat(
                history.attempts.stream(), history.reads.stream(), history.probes.stream())
            .filter(call -> call.node() != History.ANY_NODE && kind(call) != null)
            .filter(call -> !episode.victims().contains(call.node()))
            .filter(call -> call.ended() > from && call.sent() < to)
            .toList();
    long failed = spared.stream().filter(call -> !call.succeeded()).count();
    double target = episode.fault().strikesZone() ? ZONE_TARGET_SECONDS : TARGET_SECONDS;
    boolean missed =
        episode.fault().isOrdinary()
            && (failed > 0 || spared.stream().anyMatch(call -> seconds(call) > target));
    return LINE.formatted(
        name,
        "%.1f".formatted((from - history.start) / SECOND),
        "%.1f".formatted((to - from) / SECOND),
        "%.2f".formatted(stallSeconds.applyAsDouble(from, to)),
        longest(spared, Kind.WRITE),
        longest(spared, Kind.REPORT),
        longest(spared, Kind.VIEW),
        longest(spared, Kind.LATEST),
        failed,
        missed ? "  MISSED TARGET" : "");
  }

  private String longest(List<Call> calls, Kind kind) {
    return calls.stream()
        .filter(call -> kind(call) == kind)
        .map(FaultTable::seconds)
        .max(Double::compare)
        .map("%.2f"::formatted)
        .orElse("");
  }

  private static double seconds(Call call) {
    return (call.ended() - call.sent()) / SECOND;
  }

  /** None for a bulk COPY, which takes seconds without any fault. */
  private @Nullable Kind kind(Call call) {
    return switch (call) {
      case Attempt attempt ->
          history.writes.get(attempt.write()).form() == Write.Form.BULK ? null : Kind.WRITE;
      case Read read -> read.query() instanceof ViewReads.Groups ? Kind.VIEW : Kind.REPORT;
      case Probe probe when Amendments.readsLatestRows(probe) -> Kind.LATEST;
      default -> null;
    };
  }
}

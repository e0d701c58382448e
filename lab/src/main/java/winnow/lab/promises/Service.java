package winnow.lab.promises;

import com.google.common.collect.Streams;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import winnow.lab.cluster.Client;
import winnow.lab.faults.Episode;
import winnow.lab.promises.Findings.Promise;
import winnow.lab.promises.History.Attempt;
import winnow.lab.promises.History.Call;
import winnow.lab.promises.History.Probe;
import winnow.lab.promises.History.Read;

/** Checks a history against the promises about time and availability, and measures each fault. */
final class Service {
  private static final long SECOND = 1_000_000_000L;
  private static final long READABLE_NANOS = 5 * SECOND;
  private static final long REFUSAL_NANOS = 15 * SECOND;
  private static final double OUTAGE_SECONDS = 15;
  private static final String DAMAGED = "XX001";

  private final History history;
  private final List<Call> calls;
  private final List<Read> live;
  private final List<Attempt> acknowledged;

  Service(History history) {
    this.history = history;
    calls = history.calls();
    live =
        history.reads.stream()
            .filter(Read::isLive)
            .sorted(Comparator.comparingLong(Call::ended))
            .toList();
    acknowledged = history.acknowledged();
  }

  /** {@code knowsFaults} is false when faults come from outside, at times that nobody recorded. */
  void check(IntToLongFunction lastSeq, boolean knowsFaults, Findings findings) {
    for (Call call : Stream.concat(calls.stream(), history.numbers.stream()).toList()) {
      if (!call.succeeded() && !mayFail(call, knowsFaults)) {
        findings.broke(Promise.ERRORS_SAY_WHETHER_TO_RETRY, history.describe(call));
      }
    }
    for (Probe probe : history.probes) {
      if (!probe.isAllowed() && (probe.succeeded() || !mayFail(probe, knowsFaults))) {
        findings.broke(probe.promise(), history.describe(probe) + ", not " + probe.allowed());
      }
    }
    if (knowsFaults) {
      errorsWithNoFault()
          .forEach(
              call -> findings.broke(Promise.NO_ERROR_WITHOUT_A_FAULT, history.describe(call)));
    }
    if (acknowledged.isEmpty() || live.isEmpty()) {
      findings.broke(Promise.A_MAJORITY_SERVES, "nothing was ever written and read");
    }
    Safety.afterHighest(
        acknowledged.stream()
            .filter(
                write ->
                    knowsFaults
                        && history.excusesNoDelay(write.ended(), write.ended() + READABLE_NANOS))
            .toList(),
        write -> lastSeq.applyAsLong(write.write()),
        READABLE_NANOS,
        live,
        (write, read) -> {
          if (read.watermark() <= lastSeq.applyAsLong(write.write())) {
            findings.broke(
                Promise.READABLE_WITHIN_FIVE_SECONDS,
                history.describe(read) + " misses " + history.describe(write));
          }
        });
    for (Episode episode : history.episodes) {
      if (episode.fault().sparesMajority()) {
        checkService(episode, lastSeq, findings);
      } else if (episode.fault().leavesNoMajority()) {
        checkRefusal(episode, findings);
      }
    }
  }

  /**
   * Only the retryable ones, since other rules judge the rest. A client may learn a moment late
   * that a fault has ended its connection.
   */
  private Stream<Call> errorsWithNoFault() {
    Stream<Probe> unexplained = history.probes.stream().filter(probe -> !probe.isAllowed());
    return Streams.<Call>concat(
            calls.stream(),
            history.numbers.stream(),
            history.fresh.stream(),
            history.times.stream(),
            unexplained)
        .filter(call -> !call.succeeded() && Client.isRetryable(call.error().split(" ")[0]))
        .filter(call -> history.isCalm(call.sent() - SECOND, call.ended()));
  }

  private boolean mayFail(Call call, boolean knowsFaults) {
    String state = call.error().split(" ")[0];
    return Client.isRetryable(state)
        || (state.equals(FileCommands.NO_NODE_ANSWERED) && (!knowsFaults || mayAllBeDown(call)))
        || (state.equals(DAMAGED) && (!knowsFaults || !history.isCalm(call.sent(), call.ended())));
  }

  private boolean mayAllBeDown(Call call) {
    return history.episodes.stream()
        .filter(episode -> episode.fault().mayStopAll())
        .anyMatch(episode -> episode.struck() < call.ended() && call.sent() < episode.healed());
  }

  private static boolean isWithin(Call call, Episode episode) {
    return call.sent() > episode.inForce() && call.ended() < episode.lifted();
  }

  private void checkService(Episode episode, IntToLongFunction lastSeq, Findings findings) {
    double stall = stallSeconds(episode.struck(), episode.healed(), nextOutage(episode));
    if (stall > OUTAGE_SECONDS) {
      findings.broke(
          Promise.A_MAJORITY_SERVES,
          "the watermark stood still for %.1f s during %s".formatted(stall, episode));
    }
    long highest =
        live.stream()
            .filter(read -> isWithin(read, episode))
            .mapToLong(Read::watermark)
            .max()
            .orElse(-1);
    if (acknowledged.stream()
        .noneMatch(
            write -> isWithin(write, episode) && lastSeq.applyAsLong(write.write()) < highest)) {
      findings.broke(
          Promise.A_MAJORITY_SERVES,
          "nothing was written and read during "
              + episode
              + ", from "
              + history.when(episode.inForce()));
    }
  }

  /** When a fault next takes the majority away. A stall that has just begun is that fault's. */
  private long nextOutage(Episode after) {
    return history.episodes.stream()
        .filter(episode -> !episode.fault().sparesMajority())
        .mapToLong(Episode::struck)
        .filter(struck -> struck >= after.healed())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private void checkRefusal(Episode episode, Findings findings) {
    for (Call call : calls) {
      boolean needsMajority =
          call instanceof Read read
              ? read.pinned() < 0
              : history.writes.get(((Attempt) call).write()).form().isAcknowledged();
      boolean hung =
          call.node() != History.ANY_NODE
              && call.sent() < episode.lifted() - REFUSAL_NANOS
              && call.ended() > Math.max(call.sent(), episode.inForce()) + REFUSAL_NANOS;
      if (hung || (needsMajority && call.succeeded() && isWithin(call, episode))) {
        findings.broke(Promise.A_MINORITY_REFUSES, history.describe(call) + " during " + episode);
      }
    }
  }

  /** The longest time within a span for which no client saw the watermark rise. */
  private double stallSeconds(long from, long to) {
    return stallSeconds(from, to, Long.MAX_VALUE);
  }

  /** A stall that outlasts the span counts on, but not beyond {@code last}. */
  private double stallSeconds(long from, long to, long last) {
    long highest = -1;
    long rose = from;
    long longest = 0;
    for (Read read : live) {
      if (read.watermark() > highest && rose < to) {
        highest = read.watermark();
        longest = Math.max(longest, Math.min(read.ended(), last) - rose);
        rose = Math.max(rose, read.ended());
      }
    }
    return (double) Math.max(longest, to - rose) / SECOND;
  }

  /** A table of how each fault was felt on the nodes that it spared. */
  String figures(long end) {
    StringBuilder text = new StringBuilder();
    text.append(new FaultTable(history, this::stallSeconds));
    Map<String, Long> errors =
        calls.stream()
            .filter(call -> !call.succeeded())
            .collect(
                Collectors.groupingBy(
                    call -> call.error().split(" ")[0], TreeMap::new, Collectors.counting()));
    long first = live.isEmpty() ? end : live.getFirst().ended();
    Map<Write.Form, Long> indirect =
        history.attempts.stream()
            .filter(attempt -> attempt.node() == History.ANY_NODE && attempt.succeeded())
            .collect(
                Collectors.groupingBy(
                    attempt -> history.writes.get(attempt.write()).form(),
                    TreeMap::new,
                    Collectors.counting()));
    if (!indirect.isEmpty() || !history.probes.isEmpty()) {
      text.append(
          "%,d statements on other tables, %,d fresh reads, %,d as of a time; other writes %s%n"
              .formatted(
                  history.probes.size(),
                  history.fresh.size(),
                  history.times.stream().filter(Call::succeeded).count(),
                  indirect));
    }
    return text
        + "%,d acknowledged writes, %,d reads, errors %s, %d of them with no fault; longest stall %.2f s%n"
            .formatted(
                acknowledged.size(),
                history.reads.size(),
                errors,
                errorsWithNoFault().count(),
                stallSeconds(first, end));
  }
}

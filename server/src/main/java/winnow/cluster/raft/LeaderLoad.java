package winnow.cluster.raft;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Request;
import winnow.base.wire.ClusterLevel;

/**
 * Finds an heir for a large cluster's leader whose cores are too slow for that work. Such a leader
 * does not lag, since its timers go first. It only has no idle time, while another voter has much.
 *
 * <p>Nobody knows beforehand whether the heir will do better. So a voter that has given the lead up
 * is not tried again for an hour, and each such voter doubles the time that a leader stays. If none
 * is fast enough, the lead soon hardly moves. It lives on the ledger's loop.
 */
final class LeaderLoad {
  record AskIdleTime() implements Request<Idleness> {}

  /**
   * @param atMillis by its own clock
   * @param idleMillis negative if it is not known
   * @param tried whether it has lately given up the lead for lack of time
   */
  record Idleness(long atMillis, long idleMillis, boolean tried) {}

  private record Span(Idleness first, Idleness last) {
    long millis() {
      return last.atMillis - first.atMillis;
    }

    long idlePercent() {
      return 100 * (last.idleMillis - first.idleMillis) / Math.max(1, millis());
    }
  }

  /** A new leader is busy with compiling at first. */
  private static final long LEAST_STAY_MILLIS = 45_000;

  private static final int LEVEL = 4;
  private static final long LOOK_MILLIS = 5_000;

  /** Longer than a burst. */
  private static final long PROOF_MILLIS = 20_000;

  private static final long TRIED_MILLIS = 3_600_000;
  private static final int FULL_IDLE_PERCENT = 15;
  private static final int ROOMY_IDLE_PERCENT = 50;

  private final Host host;
  private final Loop loop;
  private final int self;

  /** Each voter's, since this leader last had time to spare. */
  private final Map<Integer, Span> spans = new HashMap<>();

  private volatile long triedUntilMillis = Long.MIN_VALUE;
  private long ledSinceMillis;
  private long lookAtMillis;

  LeaderLoad(Host host, Loop loop, Executor chores, int self) {
    this.host = host;
    this.loop = loop;
    this.self = self;
    host.network()
        .serve(AskIdleTime.class, chores, (_, _) -> CompletableFuture.completedFuture(measure()));
  }

  private Idleness measure() {
    OptionalLong idle = host.idleMillis();
    long now = host.nowMillis();
    return new Idleness(now, idle.orElse(-1), now < triedUntilMillis);
  }

  void beginToLead() {
    ledSinceMillis = host.nowMillis();
    spans.clear();
  }

  /**
   * For each of a leader's beats. An heir is named once, and this node has then been tried.
   *
   * @param voters those who could lead, this one among them
   */
  Optional<Integer> heir(List<Integer> voters, Predicate<Integer> isFit) {
    long now = host.nowMillis();
    if (now < lookAtMillis || !host.patience().isLargeCluster() || ClusterLevel.current() < LEVEL) {
      return Optional.empty();
    }
    lookAtMillis = now + LOOK_MILLIS;
    boolean isFull = spans.containsKey(self) && spans.get(self).millis() > 0;
    (isFull ? voters : List.of(self)).forEach(this::ask);
    long tried = spans.values().stream().filter(span -> span.last.tried).count();
    if (!isFull || now - ledSinceMillis < LEAST_STAY_MILLIS * Math.pow(2, (double) tried)) {
      return Optional.empty();
    }
    Optional<Integer> heir =
        spans.entrySet().stream()
            .filter(voter -> voters.contains(voter.getKey()) && isFit.test(voter.getKey()))
            .filter(voter -> hasRoom(voter.getValue()))
            .max(Comparator.comparingLong(voter -> voter.getValue().idlePercent()))
            .map(Map.Entry::getKey);
    if (heir.isPresent()) {
      triedUntilMillis = now + TRIED_MILLIS;
      beginToLead();
    }
    return heir;
  }

  private static boolean hasRoom(Span span) {
    return !span.last.tried
        && span.millis() >= PROOF_MILLIS
        && span.idlePercent() >= ROOMY_IDLE_PERCENT;
  }

  private void ask(int voter) {
    host.network()
        .call(voter, new AskIdleTime(), LOOK_MILLIS)
        .whenCompleteAsync(
            (told, _) -> {
              if (told == null || told.idleMillis < 0) {
                spans.remove(voter);
              } else {
                note(voter, told);
              }
            },
            loop);
  }

  private void note(int voter, Idleness told) {
    Span known = spans.get(voter);
    if (voter == self
        && (known == null || new Span(known.last, told).idlePercent() >= FULL_IDLE_PERCENT)) {
      spans.clear();
    }
    spans.merge(voter, new Span(told, told), (earlier, _) -> new Span(earlier.first, told));
  }
}

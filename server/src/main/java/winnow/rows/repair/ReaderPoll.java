package winnow.rows.repair;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.RunningReads;

/** What the leader has heard of all nodes' {@link RunningReads}. For one loop. */
final class ReaderPoll {
  private static final long ANSWER_MILLIS = 5_000;

  private final Host host;
  private final Map<Integer, CompletableFuture<RunningReads.Oldest>> asked = new TreeMap<>();

  /** A node's last answer stands while it is up, so that one lost message ends no hold. */
  private final Map<Integer, RunningReads.Oldest> answers = new TreeMap<>();

  private long askedMillis = Long.MIN_VALUE;
  private boolean justHeard;
  private boolean missedSome;

  ReaderPoll(Host host) {
    this.host = host;
  }

  /** Asks all nodes that are up, unless they are being asked or have been since this time. */
  void askUnlessSince(Cluster cluster, long millis) {
    if (asked.isEmpty() && askedMillis < millis) {
      askedMillis = host.nowMillis();
      for (int node : cluster.up()) {
        asked.put(node, host.network().call(node, new RunningReads.AskOldest(), ANSWER_MILLIS));
      }
    }
  }

  /** Takes the answers, once each call has ended. */
  void collect(Cluster cluster) {
    justHeard = !asked.isEmpty() && asked.values().stream().allMatch(CompletableFuture::isDone);
    if (justHeard) {
      asked.values().removeIf(CompletableFuture::isCompletedExceptionally);
      asked.forEach((node, answer) -> answers.put(node, answer.resultNow()));
      missedSome = cluster.unretired().stream().anyMatch(one -> !asked.containsKey(one.id()));
      asked.clear();
      answers.keySet().removeIf(node -> !cluster.isUp(node));
    }
  }

  /** Whether the last {@link #collect} ended a poll that began at this time or later. */
  boolean hasJustHeard(long sinceMillis) {
    return justHeard && askedMillis >= sinceMillis;
  }

  /** Whether a member was down or silent in the last poll that ended. */
  boolean missedSome() {
    return missedSome;
  }

  boolean isReadBelow(long table, long watermark) {
    return answers.values().stream()
        .anyMatch(oldest -> oldest.watermarks().getOrDefault(table, Long.MAX_VALUE) < watermark);
  }
}

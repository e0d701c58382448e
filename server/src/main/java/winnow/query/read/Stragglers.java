package winnow.query.read;

import java.util.Set;
import java.util.function.Consumer;
import winnow.base.host.Patience;

/** Watches one read's attempts, and says when others should be asked. For the reads' loop. */
final class Stragglers {
  private static final long MAX_PROBE_PAUSE_MILLIS = 1000;
  private static final int LAG = 3;
  private static final long LOOKUP_MILLIS = 100;
  private static final long NEW_ROWS_MILLIS = 300;
  private static final long SCAN_MILLIS = 3000;

  /** How long an attempt may take if the others are quick, and if they are slow too. */
  private record Allowance(long millis, long longestMillis) {
    static Allowance of(ScanRequest request, boolean relayed, boolean cold) {
      if (request.isLookup()) {
        return new Allowance(LOOKUP_MILLIS, LAG * LOOKUP_MILLIS);
      }
      // A relay gets the time to leave a straggler of its own behind.
      long newRowsMillis = relayed ? 2 * NEW_ROWS_MILLIS : NEW_ROWS_MILLIS;
      boolean hasty = request.isShortTail() || (cold && !relayed);
      return new Allowance(hasty ? newRowsMillis : SCAN_MILLIS, LAG * SCAN_MILLIS);
    }
  }

  private final ReadService.Shared shared;
  private final Patience patience;
  private final Set<ReadAttempt> awaited;
  private final Consumer<ReadAttempt> lags;
  private final Consumer<ReadAttempt> isSilent;
  private int answers;
  private long slowestMillis;

  /**
   * @param awaited the read's own set, which an attempt leaves when it needs no more watching
   * @param lags is told of a node that is alive, whose rows others should read if they can
   * @param isSilent is told of a node that is given up
   */
  Stragglers(
      ReadService.Shared shared,
      Set<ReadAttempt> awaited,
      Consumer<ReadAttempt> lags,
      Consumer<ReadAttempt> isSilent) {
    this.shared = shared;
    this.patience = shared.host().patience();
    this.awaited = awaited;
    this.lags = lags;
    this.isSilent = isSilent;
  }

  void sent(ReadAttempt attempt, ScanRequest request) {
    Allowance allowance =
        Allowance.of(request, !attempt.relayed.isEmpty(), shared.cold().include(attempt.node));
    attempt.timer = shared.loop().after(Probes.PAUSE_MILLIS, () -> watch(attempt, allowance));
  }

  void answered(ReadAttempt attempt, Page page) {
    measure(attempt, page.stats().cpuMicros() / attempt.toHolders().size());
    answers++;
    shared.cold().answered(attempt.node);
    patience.retries().succeeded();
    slowestMillis = Math.max(slowestMillis, waitedMillis(attempt));
  }

  /** A relay's page tells of each holder only whether it was left behind. */
  void relayed(ReadAttempt relay, int holder, boolean isLeftBehind) {
    shared.holderSpeeds().note(holder, isLeftBehind ? waitedMillis(relay) : 0, 0);
  }

  private void measure(ReadAttempt attempt, long cpuMicros) {
    // Of several that were offered the rows, it is not known which took them.
    if (attempt.takers.size() == 1) {
      (attempt.relayed.isEmpty() ? shared.holderSpeeds() : shared.relaySpeeds())
          .note(attempt.node, waitedMillis(attempt), cpuMicros);
    }
  }

  private long waitedMillis(ReadAttempt attempt) {
    return shared.host().nowMillis() - attempt.sentMillis;
  }

  private void watch(ReadAttempt attempt, Allowance allowance) {
    long waited = waitedMillis(attempt);
    if (awaited.contains(attempt) && lagsBehind(allowance, waited) && mayReplace(attempt)) {
      measure(attempt, 0);
      lags.accept(attempt);
    }
    if (!awaited.contains(attempt)) {
      return;
    }
    if (mostHaveAnswered() && !attempt.hops.stream().allMatch(shared.routes()::seemsUp)) {
      // A probe would go round the silent node, where the request may be stuck.
      probed(attempt, allowance, false);
    } else if (isWorthProbing(attempt)) {
      shared
          .probes()
          .answers(attempt.node, waited)
          .thenAcceptAsync(alive -> probed(attempt, allowance, alive), shared.loop());
    } else {
      probed(attempt, allowance, shared.routes().seemsUp(attempt.node));
    }
  }

  /** A large cluster probes only stragglers, and none while it is strained. */
  private boolean isWorthProbing(ReadAttempt attempt) {
    return !patience.isLargeCluster()
        || (mostHaveAnswered()
            && patience.strainMillis() == 0
            && patience.retries().hasAny()
            && shared.routes().seemsUp(attempt.node));
  }

  private boolean mostHaveAnswered() {
    return awaited.size() - 1 <= answers;
  }

  /** When the read's other holders are about as slow, asking again would only add to their load. */
  private boolean lagsBehind(Allowance allowance, long waitedMillis) {
    return waitedMillis >= allowance.longestMillis
        || (mostHaveAnswered() && waitedMillis >= Math.max(allowance.millis, LAG * slowestMillis));
  }

  /** Asking others for what a node that seems up is slow with draws on the node's budget. */
  private boolean mayReplace(ReadAttempt attempt) {
    return !shared.routes().seemsUp(attempt.node)
        || patience.retries().spend(attempt.toHolders().size());
  }

  private void probed(ReadAttempt attempt, Allowance allowance, boolean alive) {
    if (!awaited.contains(attempt)) {
      return;
    }
    if (alive || !mayReplace(attempt)) {
      long pause =
          Math.clamp(
              waitedMillis(attempt) / 2,
              Probes.PAUSE_MILLIS,
              patience.millis(MAX_PROBE_PAUSE_MILLIS));
      attempt.timer = shared.loop().after(pause, () -> watch(attempt, allowance));
    } else {
      isSilent.accept(attempt);
    }
  }
}

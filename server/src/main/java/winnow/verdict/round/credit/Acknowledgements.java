package winnow.verdict.round.credit;

import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Round;

/**
 * Holds back the acknowledgement of numbered rows until they are readable, so that no load can
 * stretch the time between the two. Safe from any thread.
 */
final class Acknowledgements {
  /** Without a sign of a fault, verdicts are awaited for at least this long. */
  private static final long LEAST_UNEXPLAINED_MILLIS = 60_000;

  /** Shards may be this many times slower than a cold disk, and still be waited for. */
  private static final int MARGIN = 10;

  private final Host host;
  private final Ledger ledger;

  /** By the watermark that they wait for. */
  private final Map<Long, CompletableFuture<Boolean>> waits = new ConcurrentSkipListMap<>();

  Acknowledgements(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
  }

  /** Completes when the rows that end at this number may be acknowledged. It never fails. */
  CompletableFuture<?> await(long endSeq, Terms terms) {
    Order order = ledger.state().order();
    if (endSeq <= order.watermark()) {
      return CompletableFuture.completedFuture(null);
    }
    Round round = roundOf(order, endSeq);
    long rows = (round == null ? endSeq : round.endSeq()) - order.watermark();
    // A round becomes readable whole, and so does the tail, so all their writes share one wait.
    long seq = (round == null ? order.sealed() : round.firstSeq()) + 1;
    long slowestMillis = MARGIN * terms.coldMillis(rows);
    return awaitVerdicts(seq, host.nowMillis() + Math.max(LEAST_UNEXPLAINED_MILLIS, slowestMillis));
  }

  /** Ends all waits for good. */
  void endWaits() {
    waits.forEach((seq, wait) -> end(seq, wait, true));
  }

  /** The rows are stored for good, so a fault that holds up their verdicts must not hide that. */
  private CompletableFuture<Long> awaitVerdicts(long seq, long untilMillis) {
    return awaitAWhile(seq)
        .thenCompose(
            ended ->
                ended || host.nowMillis() >= untilMillis || isAnyNodeDown()
                    ? CompletableFuture.completedFuture(seq)
                    : awaitVerdicts(seq, untilMillis));
  }

  /** Gives true when there is no more to wait for at this number, or false if the time is up. */
  private CompletableFuture<Boolean> awaitAWhile(long seq) {
    CompletableFuture<Boolean> wait = new CompletableFuture<>();
    CompletableFuture<Boolean> shared = waits.putIfAbsent(seq, wait);
    if (shared != null) {
      return shared;
    }
    var _ =
        ledger
            .await(state -> state.watermark() >= seq, Accounts.LEAST_PATIENCE_MILLIS)
            .whenComplete((_, _) -> end(seq, wait, ledger.state().watermark() >= seq));
    return wait;
  }

  private void end(long seq, CompletableFuture<Boolean> wait, boolean forGood) {
    // First, since a caller may wait again at once.
    waits.remove(seq, wait);
    wait.complete(forGood);
  }

  private boolean isAnyNodeDown() {
    return !ledger.state().cluster().missing().isEmpty();
  }

  /** Null if the row before this number is readable, or in the tail. */
  private static @Nullable Round roundOf(Order order, long endSeq) {
    for (Round round : order.uncovered()) {
      if (round.firstSeq() < endSeq && endSeq <= round.endSeq()) {
        return round;
      }
    }
    return null;
  }
}

package winnow.verdict.round.credit;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Order;
import winnow.cluster.ledger.Round;

/**
 * Decides when numbered rows are acknowledged. As a rule that is once they have their verdicts,
 * since no load can then keep them unreadable. Only a small cluster whose verdicts are on time
 * answers sooner, and only for a few rows. Safe from any thread.
 */
final class Acknowledgements {
  /** Without a sign of a fault, verdicts are awaited for at least this long. */
  private static final long LEAST_UNEXPLAINED_MILLIS = 60_000;

  private final Host host;
  private final Ledger ledger;
  private final JudgedMark judged;
  private final PromptRows prompt;
  private final RecentVerdicts recent;

  Acknowledgements(Host host, Ledger ledger, JudgedMark judged) {
    this.host = host;
    this.ledger = ledger;
    this.judged = judged;
    prompt = new PromptRows(host);
    recent = new RecentVerdicts(host, ledger);
  }

  void noteWriter(long feed) {
    recent.noteWriter(feed);
  }

  /** Completes when the rows that end at this number may be acknowledged. It never fails. */
  CompletableFuture<?> await(long endSeq, Terms terms) {
    Order order = ledger.state().order();
    Round round = roundOf(order, endSeq);
    // The leader lets no tail grow beyond the early rows.
    long rows = (round == null ? endSeq : round.endSeq()) - order.watermark();
    if (mayAnswerEarly(endSeq, rows, terms) || judged.hasReached(endSeq)) {
      return CompletableFuture.completedFuture(null);
    }
    // A round becomes readable whole, and so does the tail, so all their writes share one wait.
    long seq = (round == null ? order.sealed() : round.firstSeq()) + 1;
    long slowestMillis = PromptRows.MARGIN * terms.coldMillis(rows);
    return awaitVerdicts(seq, host.nowMillis() + Math.max(LEAST_UNEXPLAINED_MILLIS, slowestMillis));
  }

  private boolean mayAnswerEarly(long endSeq, long unjudgedRows, Terms terms) {
    // A large cluster's round waits for the slowest of many nodes, which no writer can foresee.
    if (terms.pace().large()) {
      return false;
    }
    long watermark = ledger.state().watermark();
    return switch (recent.follow(endSeq)) {
      case LATE -> false;
      case ON_TIME -> unjudgedRows <= prompt.earlyAt(watermark, terms);
      // Nothing else would keep this node at work while that feed waited.
      case LONE_FEED_OF_NEW_KEYS -> unjudgedRows <= prompt.at(watermark, terms);
    };
  }

  /** The rows are stored for good, so a fault that holds up their verdicts must not hide that. */
  private CompletableFuture<Long> awaitVerdicts(long seq, long untilMillis) {
    return judged
        .await(seq, Accounts.LEAST_PATIENCE_MILLIS)
        .thenCompose(
            ended ->
                ended || host.nowMillis() >= untilMillis || isAnyNodeDown()
                    ? CompletableFuture.completedFuture(seq)
                    : awaitVerdicts(seq, untilMillis));
  }

  private boolean isAnyNodeDown() {
    Cluster cluster = ledger.state().cluster();
    return cluster.members().keySet().stream()
        .anyMatch(node -> !cluster.isUp(node) && !cluster.isRetired(node));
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

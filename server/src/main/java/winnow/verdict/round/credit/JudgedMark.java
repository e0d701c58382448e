package winnow.verdict.round.credit;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import winnow.base.host.Message;
import winnow.cluster.ledger.Ledger;

/**
 * How far the leader has all verdicts. The watermark follows with its next entry, whatever the keys
 * were, so an acknowledgement need not wait for that entry's fsync too. No read may go by it. Safe
 * from any thread.
 */
public final class JudgedMark {
  /** From the leader: no row below this number awaits a verdict. It may be lost. */
  public record JudgedUpTo(long seq) implements Message {}

  private final Ledger ledger;
  private final ConcurrentSkipListMap<Long, CompletableFuture<Long>> waiting =
      new ConcurrentSkipListMap<>();
  private volatile long heardSeq;

  JudgedMark(Ledger ledger) {
    this.ledger = ledger;
  }

  void hear(JudgedUpTo news) {
    heardSeq = news.seq;
    waiting.headMap(news.seq, true).forEach((seq, reached) -> reached.complete(seq));
  }

  /** Ends all waits as if their time were up. */
  void endWaits() {
    waiting.forEach((seq, reached) -> reached.complete(seq));
  }

  boolean hasReached(long seq) {
    return seq <= Math.max(heardSeq, ledger.state().watermark());
  }

  /** Completes when it has reached this number, or the time is up. */
  CompletableFuture<?> await(long seq, long timeoutMillis) {
    CompletableFuture<Long> reached = new CompletableFuture<>();
    CompletableFuture<Long> shared = waiting.putIfAbsent(seq, reached);
    if (shared != null) {
      return shared;
    }
    var _ = reached.thenRun(() -> waiting.remove(seq));
    var _ =
        ledger
            .await(state -> state.watermark() >= seq, timeoutMillis)
            .whenComplete((_, _) -> reached.complete(seq));
    if (hasReached(seq)) {
      reached.complete(seq);
    }
    return reached;
  }
}

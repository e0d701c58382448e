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
  private final ConcurrentSkipListMap<Long, CompletableFuture<Boolean>> waiting =
      new ConcurrentSkipListMap<>();
  private volatile long heardSeq;

  JudgedMark(Ledger ledger) {
    this.ledger = ledger;
  }

  void hear(JudgedUpTo news) {
    heardSeq = news.seq;
    waiting.headMap(news.seq, true).forEach(this::end);
  }

  /** Ends all waits for good. */
  void endWaits() {
    waiting.forEach(this::end);
  }

  boolean hasReached(long seq) {
    return seq <= Math.max(heardSeq, ledger.state().watermark());
  }

  /** Gives true when there is no more to wait for at this number, or false if the time is up. */
  CompletableFuture<Boolean> await(long seq, long timeoutMillis) {
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    CompletableFuture<Boolean> shared = waiting.putIfAbsent(seq, ended);
    if (shared != null) {
      return shared;
    }
    var _ =
        ledger
            .await(state -> state.watermark() >= seq, timeoutMillis)
            .whenComplete((_, _) -> answer(seq, ended, hasReached(seq)));
    if (hasReached(seq)) {
      end(seq, ended);
    }
    return ended;
  }

  private void end(long seq, CompletableFuture<Boolean> wait) {
    answer(seq, wait, true);
  }

  private void answer(long seq, CompletableFuture<Boolean> wait, boolean ended) {
    // First, since a caller may wait again at once.
    waiting.remove(seq, wait);
    wait.complete(ended);
  }
}

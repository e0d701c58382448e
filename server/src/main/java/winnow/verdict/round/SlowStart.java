package winnow.verdict.round;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.cluster.ledger.Ledger;

/**
 * Limits how many old keys of one large transaction await their verdicts. Every other feed's rows
 * are judged behind them, and nobody knows beforehand whether they must be read from disk. So the
 * first rows all count as old, and later ones by the share that lately lost. New keys then go at
 * full speed, and old keys as fast as their verdicts stay prompt.
 *
 * <p>One thread at a time may use it.
 */
public final class SlowStart {
  /** The limit stays between a tenth of the {@link Backlog}'s and three times it. */
  private static final int LEAST_SHARE = 10;

  private static final int MOST_TIMES = 3;

  /** Old keys come in clumps, so a piece with none does not clear the next. */
  private static final double FADING = 0.8;

  /** A piece of a transaction, and what became of it. */
  private record Sent(long rows, boolean atLeastLimit, CompletableFuture<Outcome> outcome) {}

  private record Outcome(long lost, long millis) {}

  private final Host host;
  private final Ledger ledger;
  private final long leastKeys;
  private final long mostKeys;
  private final ArrayDeque<Sent> unjudged = new ArrayDeque<>();
  private long unjudgedRows;
  private long limitKeys;
  private boolean learned;
  private double oldShare;

  /** What verdicts take under the least limit, which on a large or distant cluster is long. */
  private long baseMillis;

  public SlowStart(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    long backlogRows = new Backlog(host.settings(), ledger).limitRows();
    this.leastKeys = Math.max(1, backlogRows / LEAST_SHARE);
    this.mostKeys = Math.max(1, backlogRows * MOST_TIMES);
    this.limitKeys = leastKeys;
  }

  /** Gives the most rows for the next piece, once it may be sent. It never fails. */
  public CompletableFuture<Long> room() {
    while (!unjudged.isEmpty() && unjudged.getFirst().outcome.isDone()) {
      learn(unjudged.remove());
    }
    // With no old keys the quotient is infinite, and the cast gives the largest long.
    long limitRows = learned ? (long) (limitKeys / oldShare) : limitKeys;
    long room = limitRows - unjudgedRows;
    if (room >= Math.min(unjudgedRows, leastKeys)) {
      return CompletableFuture.completedFuture(room);
    }
    return unjudged.getFirst().outcome.thenCompose(_ -> room());
  }

  /** Notes a piece that was just handed to the writer. Rows of unknown fate count as old. */
  public void sent(long rows, CompletableFuture<Long> acknowledgement) {
    long sentMillis = host.nowMillis();
    CompletableFuture<Outcome> outcome =
        acknowledgement
            .thenCompose(
                endSeq ->
                    ledger
                        .await(state -> state.watermark() >= endSeq, Replays.PATIENCE_MILLIS)
                        .thenApply(_ -> Replays.lost(ledger, rows, endSeq).orElse(rows)))
            .exceptionally(_ -> rows)
            .thenApply(lost -> new Outcome(lost, host.nowMillis() - sentMillis));
    unjudged.add(new Sent(rows, limitKeys == leastKeys, outcome));
    unjudgedRows += rows;
  }

  private void learn(Sent piece) {
    Outcome outcome = piece.outcome.join();
    unjudgedRows -= piece.rows;
    learned = true;
    oldShare = Math.max(oldShare * FADING, (double) outcome.lost / Math.max(1, piece.rows));
    baseMillis = piece.atLeastLimit ? outcome.millis : baseMillis;
    limitKeys =
        outcome.millis < baseMillis + host.patience().millis(Replays.LATE_MILLIS)
            ? Math.min(mostKeys, limitKeys + outcome.lost / 2)
            : Math.max(leastKeys, limitKeys / 2);
  }
}

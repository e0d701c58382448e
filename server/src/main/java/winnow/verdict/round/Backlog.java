package winnow.verdict.round;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Round;

/**
 * Holds an acknowledgement back until its rows would soon be readable even if every key before them
 * had to be read from a cold disk. The sequencer can then number far more than that, which
 * throughput needs, and a statement may be of any size.
 */
public final class Backlog {
  /** Longer than cold shards need for the limit's rows. */
  private static final long COLD_MILLIS = 5_000;

  private static final long LEAST_PATIENCE_MILLIS = 10_000;
  private static final long MOST_PATIENCE_MILLIS = 60_000;

  private record Limit(Cluster cluster, long rows) {}

  private final Ledger ledger;
  private final long keysPerNode;
  private volatile Limit limit;

  public Backlog(Settings settings, Ledger ledger) {
    this.ledger = ledger;
    this.keysPerNode = settings.getLong(Setting.ORDER_BACKLOG_KEYS);
    this.limit =
        new Limit(ledger.state().cluster(), rowsFor(ledger.state().cluster(), keysPerNode));
  }

  /** How many rows give each node this many keys to judge. */
  static long rowsFor(Cluster cluster, long keysPerNode) {
    return keysPerNode * Math.max(1, cluster.active().size()) / cluster.copies();
  }

  /** Gives back the end of some numbered rows once they may be acknowledged. It never fails. */
  public CompletableFuture<Long> hold(long endSeq) {
    long needed = endOfRound(endSeq) - limitRows();
    // If the rows ahead take longer than cold shards would need, a fault holds them up.
    long coldMillis =
        COLD_MILLIS * (needed - ledger.state().watermark()) / Math.max(1, limitRows());
    long patienceMillis = Math.clamp(coldMillis, LEAST_PATIENCE_MILLIS, MOST_PATIENCE_MILLIS);
    return ledger
        .await(state -> state.watermark() >= needed, patienceMillis)
        .handle((_, _) -> endSeq);
  }

  /** A round becomes readable whole. */
  private long endOfRound(long endSeq) {
    for (Round round : ledger.state().order().uncovered().reversed()) {
      if (round.firstSeq() < endSeq) {
        return round.endSeq();
      }
    }
    return endSeq;
  }

  long limitRows() {
    Cluster cluster = ledger.state().cluster();
    Limit known = limit;
    if (known.cluster != cluster) {
      known = new Limit(cluster, rowsFor(cluster, keysPerNode));
      limit = known;
    }
    return known.rows;
  }
}

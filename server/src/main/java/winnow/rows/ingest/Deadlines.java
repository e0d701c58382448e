package winnow.rows.ingest;

import winnow.base.host.Host;
import winnow.base.host.Network;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Order;

/**
 * Tells a cluster that cannot take rows from one that is only overloaded. A write that fails is
 * sent again, which is more work, so one that waits its turn is left to wait.
 */
final class Deadlines {
  /** However busy the ledger is with others, a table's turn must come in this many timeouts. */
  private static final int MOST_TIMEOUTS = 15;

  /** A holder syncs each extent by itself, and only a few at a time. */
  private static final int FEW_EXTENTS = 16;

  private final Host host;
  private final Ledger ledger;
  private final long timeoutMillis;
  private Order order;
  private long movedMillis;
  private long ledMillis;
  private long backlogMovedMillis = Long.MIN_VALUE;
  private int appendingExtents;

  Deadlines(Host host, Ledger ledger, long timeoutMillis) {
    this.host = host;
    this.ledger = ledger;
    this.timeoutMillis = timeoutMillis;
    order = ledger.state().order();
    movedMillis = host.nowMillis();
    ledMillis = movedMillis;
  }

  /** Called every second, and more often while writes wait. */
  void observe() {
    Order latest = ledger.state().order();
    if (latest.numbered() != order.numbered() || latest.watermark() != order.watermark()) {
      movedMillis = host.nowMillis();
    }
    order = latest;
    if (ledger.leader() != Network.NOBODY) {
      ledMillis = host.nowMillis();
    }
  }

  /** Counts extents that have begun, or ceased, to wait for their holders. */
  void countAppending(int extents) {
    appendingExtents += extents;
  }

  /** Whether an append that is sent now may queue behind many of this writer's own. */
  boolean isCrowded() {
    return appendingExtents > FEW_EXTENTS;
  }

  /** An append that is first stored only after long shows that its holders work through a queue. */
  void noteStored(long sentMillis) {
    long now = host.nowMillis();
    if (now - sentMillis >= timeoutMillis / 2) {
      backlogMovedMillis = now;
    }
  }

  /** Whether what has waited since then, in whichever queue, has had no leader for too long. */
  boolean hasLackedLeader(long sinceMillis) {
    return lacksLeader() && host.nowMillis() - sinceMillis > timeoutMillis;
  }

  /** Whether this node has known no leader for a whole timeout. */
  boolean lacksLeader() {
    return host.nowMillis() - ledMillis > timeoutMillis;
  }

  /** Whether to stop waiting for committed rows, of which none has been numbered since then. */
  boolean hasStalled(long sinceMillis) {
    long now = host.nowMillis();
    return now - Math.max(sinceMillis, ledMillis) > timeoutMillis
        // A feed of cold keys may rest for about one timeout.
        || now - Math.max(sinceMillis, movedMillis) > host.patience().millis(timeoutMillis * 3 / 2)
        || now - sinceMillis > MOST_TIMEOUTS * timeoutMillis;
  }

  /**
   * Whether a table's writes should fail.
   *
   * @param sinceMillis when it last had rows numbered, or began to wait
   * @param durable whether its oldest rows lack only their numbers
   * @param placeable whether enough nodes can store rows
   */
  boolean hasPassed(long sinceMillis, boolean durable, boolean placeable) {
    long now = host.nowMillis();
    if (now - sinceMillis <= timeoutMillis) {
      return false;
    }
    boolean queued = backlogMovedMillis >= now - timeoutMillis;
    boolean waitsItsTurn = durable || (placeable && (queued || host.patience().isLargeCluster()));
    long lastMoveMillis = Math.max(sinceMillis, Math.max(movedMillis, backlogMovedMillis));
    return !waitsItsTurn
        || now - ledMillis > timeoutMillis
        || now - lastMoveMillis > host.patience().millis(timeoutMillis)
        || now - sinceMillis > MOST_TIMEOUTS * timeoutMillis;
  }
}

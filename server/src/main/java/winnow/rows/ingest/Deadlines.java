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

  private final Host host;
  private final Ledger ledger;
  private final long timeoutMillis;
  private Order order;
  private long movedMillis;
  private long ledMillis;

  Deadlines(Host host, Ledger ledger, long timeoutMillis) {
    this.host = host;
    this.ledger = ledger;
    this.timeoutMillis = timeoutMillis;
    order = ledger.state().order();
    movedMillis = host.nowMillis();
    ledMillis = movedMillis;
  }

  /** Called often while writes wait. */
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
    boolean waitsItsTurn = durable || (placeable && host.patience().isLargeCluster());
    return !waitsItsTurn
        || now - ledMillis > timeoutMillis
        || now - Math.max(sinceMillis, movedMillis) > host.patience().millis(timeoutMillis)
        || now - sinceMillis > MOST_TIMEOUTS * timeoutMillis;
  }
}

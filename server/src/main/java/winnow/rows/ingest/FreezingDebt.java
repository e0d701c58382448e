package winnow.rows.ingest;

import java.util.HashMap;
import java.util.Map;
import winnow.cluster.ledger.Extent;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;
import winnow.verdict.round.credit.Pace;

/**
 * How far freezing has fallen behind on one node. Reports scan unfrozen rows one by one, so feeds
 * may run up some debt while a disk is slow, and a flood, which would never repay it, none.
 */
final class FreezingDebt {
  private static final long LOOK_MILLIS = 200;
  static final long OVERDUE_MILLIS = 1_500;

  /** Freezing rests for up to 16 s when an outage begins, so that the feeds can catch up. */
  private static final long OUTAGE_OVERDUE_MILLIS = 18_000;

  /** An extent that has waited this long is held up by a fault, which fewer rows would not mend. */
  static final long STUCK_MILLIS = 30_000;

  /** Feeds are favoured while a node holds fewer closed rows than this. */
  static final long MOST_ROWS = 24 << 20;

  private final int self;
  private Map<Long, Long> closedMillis = Map.of();
  private long lookedMillis = Long.MIN_VALUE / 2;
  private long numbered;
  private boolean overdue;
  private boolean mayGrow;

  FreezingDebt(int self) {
    this.self = self;
  }

  /** Whether a full-sized extent that this node wrote should have been frozen by now. */
  boolean isOverdue() {
    return overdue;
  }

  /** Whether rows are arriving, and this node's freezing may wait for them. */
  boolean mayGrow() {
    return mayGrow;
  }

  void look(LedgerState state, long nowMillis) {
    if (nowMillis - lookedMillis < LOOK_MILLIS) {
      return;
    }
    lookedMillis = nowMillis;
    Map<Long, Long> written = new HashMap<>();
    long heldRows = 0;
    for (Extent extent : state.extents().unfrozen().values()) {
      if (extent.closed() && extent.rows() >= Limits.SMALL_ROWS) {
        heldRows += extent.holders().contains(self) ? extent.rows() : 0;
        // One that has lost a holder may be left unfrozen for a while, so that feeds catch up.
        if (extent.writer() == self
            && extent.isCovered(state.watermark())
            && extent.holders().stream().allMatch(state.cluster()::isUp)) {
          written.put(extent.id(), closedMillis.getOrDefault(extent.id(), nowMillis));
        }
      }
    }
    closedMillis = written;
    boolean outage = Pace.isLarge(state.cluster()) && Routes.hasOutage(state.cluster());
    long overdueMillis = outage ? OUTAGE_OVERDUE_MILLIS : OVERDUE_MILLIS;
    overdue =
        written.values().stream()
            .map(since -> nowMillis - since)
            .anyMatch(age -> age >= overdueMillis && age < STUCK_MILLIS);
    mayGrow = heldRows < MOST_ROWS && state.order().numbered() > numbered;
    numbered = state.order().numbered();
  }
}

package winnow.door.session.transaction;

import winnow.base.host.Network;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Remembers that a session has just waited in vain for a leader. The statements that its client had
 * queued have waited as long, so they are refused at once, and not one wait after another.
 */
public final class KnownOutage {
  private static final long LONG_MILLIS = 2_000;

  private final WriteServices node;
  private volatile long untilMillis = Long.MIN_VALUE;

  public KnownOutage(WriteServices node) {
    this.node = node;
  }

  /** Notes that the ledger has refused a read. */
  void noteRefusal() {
    untilMillis = lacksLeader() ? node.host().nowMillis() + LONG_MILLIS : Long.MIN_VALUE;
  }

  /**
   * Notes the end of a write, from any thread. Its outcome tells nothing, since rows that were
   * numbered before the outage are acknowledged late.
   */
  void noteWriteSince(long startMillis) {
    if (node.host().nowMillis() - startMillis >= LONG_MILLIS) {
      noteRefusal();
    }
  }

  /** Says that the client has no statement queued, so that its next gets a wait of its own. */
  public void forget() {
    untilMillis = Long.MIN_VALUE;
  }

  /** For a connection that has one session after another. */
  public void takeOver(KnownOutage earlier) {
    untilMillis = earlier.untilMillis;
  }

  /** Call it before anything is sent, since its error says that nothing was stored. */
  void refuseWhileItLasts() {
    if (node.host().nowMillis() < untilMillis && lacksLeader()) {
      noteRefusal();
      throw new WinnowException(
          SqlState.UNAVAILABLE,
          "this node still cannot reach a majority of the ledger's voters",
          "Try again, or try another node.");
    }
  }

  private boolean lacksLeader() {
    return node.ledger().leader() == Network.NOBODY;
  }
}

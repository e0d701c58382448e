package winnow.verdict.round;

import winnow.base.host.Loop;
import winnow.base.row.Table;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.OrderCommand;

/** Puts into the ledger what an outvoted answer has left in doubt, however long that takes. */
public final class Distrust {
  private static final long RETRY_MILLIS = 500;

  private Distrust() {}

  /**
   * The leader does this at the vote, in case the copy dies. The copy does it again once it has
   * stopped answering.
   */
  public static void raiseOnSupersessions(Ledger ledger, Loop loop) {
    if (ledger.state().catalog().tables().values().stream().anyMatch(Table::isVersioned)) {
      raise(ledger, loop, new OrderCommand.DoubtSupersessions());
    }
  }

  static void raise(Ledger ledger, Loop loop, OrderCommand doubt) {
    ledger
        .propose(doubt)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                loop.after(RETRY_MILLIS, () -> raise(ledger, loop, doubt));
              }
            });
  }
}

package winnow.cluster.ledger;

import winnow.base.row.WinnowException;

/**
 * Brings about a moment in which no large transaction is showing, which loads that overlap would
 * otherwise never leave. While it is asked for, new ones wait before they send their rows. Nothing
 * but progress depends on it.
 */
public final class LoadPause {
  public static final String PROPERTY = "loads/pause";
  private static final long STALL_MILLIS = 4_000;

  private LoadPause() {}

  /** Blocks until the ledger has the request. */
  public static void ask(Ledger ledger) {
    if (!isAsked(ledger.state())) {
      WinnowException.await(ledger.propose(new CatalogCommand.SetProperty(PROPERTY, "")));
    }
  }

  /** Blocks until any pause that is asked for has been, or the loads have stopped moving. */
  public static void await(Ledger ledger) {
    while (isAsked(ledger.state())) {
      LedgerState before = ledger.state();
      LedgerState after =
          WinnowException.await(
              ledger
                  .await(
                      later -> isPaused(later) || later.watermark() > before.watermark(),
                      STALL_MILLIS)
                  .exceptionally(_ -> before));
      if (isPaused(after) || after.index() == before.index()) {
        var _ = ledger.propose(new CatalogCommand.SetProperty(PROPERTY, null));
        return;
      }
    }
  }

  private static boolean isAsked(LedgerState state) {
    return state.catalog().properties().containsKey(PROPERTY);
  }

  private static boolean isPaused(LedgerState state) {
    return state.order().tail().isEmpty() && Backlog.showing(state, _ -> true).isEmpty();
  }
}

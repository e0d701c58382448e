package winnow.cluster.ledger;

import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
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
    WinnowException.await(propose(ledger));
  }

  public static CompletableFuture<?> propose(Ledger ledger) {
    return isAsked(ledger.state())
        ? CompletableFuture.completedFuture(true)
        : ledger.propose(request(""));
  }

  /**
   * Asks for a pause that lasts until {@link #release}, for a change that takes time to send. In
   * case its sender dies, it ends once no load has been showing for so long.
   */
  static void hold(Ledger ledger, long millis) {
    WinnowException.await(ledger.propose(request(Long.toString(STALL_MILLIS + millis))));
  }

  /** Leaves a plain request, which a backup may be waiting on. */
  static void release(Ledger ledger) {
    var _ = ledger.propose(request(""));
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
      if (isPaused(after) ? outlastsHold(ledger, after) : after.index() == before.index()) {
        var _ = ledger.propose(request(null));
        return;
      }
    }
  }

  /** False if the request has changed, or a load has begun to show, before its time was over. */
  private static boolean outlastsHold(Ledger ledger, LedgerState paused) {
    String millis = paused.catalog().properties().getOrDefault(PROPERTY, "");
    Predicate<LedgerState> changed =
        later -> isShowing(later) || !millis.equals(later.catalog().properties().get(PROPERTY));
    return millis.isEmpty()
        || WinnowException.await(
            ledger.await(changed, Long.parseLong(millis)).handle((_, late) -> late != null));
  }

  private static Command request(@Nullable String value) {
    return new CatalogCommand.SetProperty(PROPERTY, value);
  }

  private static boolean isAsked(LedgerState state) {
    return state.catalog().properties().containsKey(PROPERTY);
  }

  private static boolean isPaused(LedgerState state) {
    return state.order().tail().isEmpty() && !isShowing(state);
  }

  private static boolean isShowing(LedgerState state) {
    return !Backlog.showing(state, _ -> true).isEmpty();
  }
}

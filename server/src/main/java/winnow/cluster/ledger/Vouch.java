package winnow.cluster.ledger;

import java.util.concurrent.CompletableFuture;
import winnow.base.host.Host;
import winnow.base.host.Request;

/**
 * Asks a holder to read its copy through and vouch for it. Once it has applied {@code index} it
 * knows that it is a holder, and so will not delete the copy.
 */
public record Vouch(Holding holding, long index) implements Request<Boolean> {
  public static final long TIMEOUT_MILLIS = 10_000;

  /**
   * Whether the holder's copy is sound. Fails if it does not answer.
   *
   * @param segmentMillis how much longer a placement group may take for each of its segments
   */
  public CompletableFuture<Boolean> ask(
      Host host, LedgerState state, int holder, long segmentMillis) {
    return ask(host, state, holder, segmentMillis, 0);
  }

  /** The same, for a holder that may first spend so long on other questions. */
  CompletableFuture<Boolean> ask(
      Host host, LedgerState state, int holder, long segmentMillis, long queuedMillis) {
    PlacementGroup placementGroup =
        state.extents().archiveOf(holding.table()).placementGroups().get(holding.extent());
    long timeoutMillis =
        TIMEOUT_MILLIS
            + queuedMillis
            + (placementGroup == null ? 0 : segmentMillis * placementGroup.sums().segments());
    return host.network().call(holder, this, host.patience().millis(timeoutMillis));
  }
}

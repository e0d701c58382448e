package winnow.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.MemberCommand;

/**
 * Takes away this node's mark of restarting once it has caught up. The mark is set by an earlier
 * process as it stops, or by the leader when the node comes back from being down.
 */
public final class RestartMark {
  private static final long PAUSE_MILLIS = 500;

  /** A node that is still behind by then is left to the rules for slow machines. */
  private static final long CATCH_UP_MILLIS = 120_000;

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final LongFunction<CompletableFuture<Census.Stock>> stock;
  private CompletableFuture<?> step = CompletableFuture.completedFuture(null);
  private boolean watching;
  private boolean stopping;

  private RestartMark(
      Host host, Ledger ledger, LongFunction<CompletableFuture<Census.Stock>> stock) {
    this.host = host;
    this.ledger = ledger;
    this.stock = stock;
    loop = host.loop("restart");
  }

  /** Call it once the node serves. */
  public static RestartMark start(
      Host host, Ledger ledger, LongFunction<CompletableFuture<Census.Stock>> stock) {
    RestartMark mark = new RestartMark(host, ledger, stock);
    ledger
        .replica()
        .subscribeToClusterAndCatalog(
            Runnable::run,
            state -> {
              if (mark.isIn(state)) {
                mark.loop.execute(mark::watch);
              }
            });
    return mark;
  }

  /** Sets the mark for the rest of this process's life. Fails if the others cannot take over. */
  CompletableFuture<Long> set() {
    return loop.submit(
            () -> {
              stopping = true;
              return step.handle((_, _) -> true);
            })
        .thenCompose(earlier -> earlier)
        .thenCompose(_ -> propose(true));
  }

  private boolean isIn(LedgerState state) {
    return state.cluster().isRestarting(ledger.self()) && state.cluster().isUp(ledger.self());
  }

  private void watch() {
    if (!watching) {
      watching = true;
      lookLater(host.nowMillis());
    }
  }

  private void lookLater(long sinceMillis) {
    long watermark = ledger.state().watermark();
    loop.after(PAUSE_MILLIS, () -> look(sinceMillis, watermark));
  }

  /** Its shards have caught up if they are past the watermark of the look before. */
  private void look(long sinceMillis, long watermark) {
    LedgerState state = ledger.state();
    watching = isIn(state) && !stopping;
    if (!watching) {
      return;
    }
    lookLater(sinceMillis);
    if (step.isDone()) {
      boolean votes = state.cluster().voters().contains(ledger.self());
      boolean overdue = host.nowMillis() - sinceMillis > CATCH_UP_MILLIS;
      step =
          stock
              .apply(watermark)
              .thenCompose(
                  own ->
                      overdue || own.hasCaughtUp(votes)
                          ? propose(false)
                          : CompletableFuture.completedFuture(0L));
    }
  }

  private CompletableFuture<Long> propose(boolean restarting) {
    return ledger.propose(new MemberCommand.SetRestarting(ledger.self(), restarting));
  }
}

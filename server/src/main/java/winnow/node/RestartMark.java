package winnow.node;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.MemberCommand;

/**
 * Keeps the ledger told whether this node is restarting. It goes on looking, because an earlier
 * process's mark may be committed late.
 */
final class RestartMark {
  private static final long PAUSE_MILLIS = 500;

  /** A node that is still behind by then is left to the rules for slow machines. */
  private static final long CATCH_UP_MILLIS = 120_000;

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Supplier<CompletableFuture<Census.Stock>> stock;
  private final long startMillis;
  private CompletableFuture<?> step = CompletableFuture.completedFuture(null);
  private boolean stopping;

  RestartMark(Host host, Ledger ledger, Supplier<CompletableFuture<Census.Stock>> stock) {
    this.host = host;
    this.ledger = ledger;
    this.stock = stock;
    startMillis = host.nowMillis();
    loop = host.loop("restart");
    loop.every(PAUSE_MILLIS, this::look);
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

  private void look() {
    if (!stopping && step.isDone() && ledger.state().cluster().isRestarting(ledger.self())) {
      boolean votes = ledger.state().cluster().voters().contains(ledger.self());
      boolean overdue = host.nowMillis() - startMillis > CATCH_UP_MILLIS;
      step =
          stock
              .get()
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

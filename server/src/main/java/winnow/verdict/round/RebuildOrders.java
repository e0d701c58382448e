package winnow.verdict.round;

import java.util.HashSet;
import java.util.Set;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Message;
import winnow.cluster.ledger.Ledger;

/**
 * Tells outvoted copies to rebuild, until they confirm it or their node is retired. Every voter
 * does so, since the leader that found the fault may die first. For one loop.
 */
final class RebuildOrders {
  record Unconfirmed(int node, Outvoted order) implements Message {}

  private static final long CALL_MILLIS = 1000;
  private static final long RETRY_MILLIS = 500;

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final Set<Unconfirmed> unconfirmed = new HashSet<>();

  RebuildOrders(Host host, Ledger ledger, Loop loop) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    host.network().listen(Unconfirmed.class, loop, (_, given) -> pursue(given));
  }

  void give(Report.Verdict wrong) {
    var given =
        new Unconfirmed(
            wrong.node(), new Outvoted(wrong.round(), wrong.hashFrom(), wrong.hashTo()));
    pursue(given);
    for (int voter : ledger.state().cluster().voters()) {
      if (voter != ledger.self()) {
        host.network().send(voter, given);
      }
    }
  }

  private void pursue(Unconfirmed given) {
    if (unconfirmed.add(given)) {
      send(given);
    }
  }

  /** Whether the verdict may still come from the index that was outvoted. */
  boolean distrusts(Report.Verdict verdict) {
    for (Unconfirmed given : unconfirmed) {
      if (given.node == verdict.node() && given.order.hashFrom() == verdict.hashFrom()) {
        return true;
      }
    }
    return false;
  }

  private void send(Unconfirmed given) {
    host.network()
        .call(given.node, given.order, host.patience().millis(CALL_MILLIS))
        .exceptionally(_ -> false)
        .thenAcceptAsync(
            confirmed -> {
              if (confirmed || ledger.state().cluster().isRetired(given.node)) {
                unconfirmed.remove(given);
              } else {
                loop.after(RETRY_MILLIS, () -> send(given));
              }
            },
            loop);
  }
}

package winnow.query.read;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;

/**
 * The nodes that have joined or come back, and have not given this one a page since. A new process
 * takes seconds over its first scan, while it loads the code. Safe from any thread.
 */
final class ColdHolders {
  private final Set<Integer> cold = ConcurrentHashMap.newKeySet();

  ColdHolders(Ledger ledger) {
    ledger.replica().subscribeToClusterAndCatalog(Runnable::run, this::observe);
  }

  private void observe(LedgerState state) {
    for (Member member : state.cluster().unretired()) {
      if (member.restarting() || member.phase() == Member.Phase.JOINING) {
        cold.add(member.id());
      }
    }
  }

  boolean include(int node) {
    return cold.contains(node);
  }

  void answered(int node) {
    cold.remove(node);
  }
}

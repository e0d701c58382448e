package winnow.verdict.shard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Network;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.overlay.Routes;
import winnow.verdict.round.Reports;

/**
 * What the parts of one node's judging share.
 *
 * @param loop directs the shards, and never waits for the disk
 * @param smallWork judges few keys for all shards, since waking a thread for each would cost more
 */
record ShardContext(
    Host host,
    Ledger ledger,
    Routes routes,
    Reports reports,
    Tuning tuning,
    DiskRoom room,
    Loop loop,
    Loop smallWork) {
  int self() {
    return ledger.self();
  }

  Network network() {
    return host.network();
  }

  long now() {
    return host.nowMillis();
  }

  boolean seemsUp(LedgerState state, int node) {
    return node == self() || Routes.seemsUp(state.cluster(), network(), node);
  }

  /**
   * The nodes in the order in which to ask them: this one first, and those that lag or seem down
   * last.
   */
  List<Integer> byPromise(LedgerState state, List<Integer> nodes) {
    return byPromise(state, nodes, self());
  }

  /** The order that another node would choose, if the same nodes seem up to it. */
  List<Integer> byPromise(LedgerState state, List<Integer> nodes, int asker) {
    List<Integer> near = new ArrayList<>(nodes.size());
    List<Integer> far = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      int node = nodes.get((i + asker) % nodes.size());
      (seemsUp(state, node) ? near : far).add(node);
    }
    near.sort(
        Comparator.comparing((Integer node) -> node != asker).thenComparing(state.cluster()::lags));
    near.addAll(far);
    return near;
  }
}

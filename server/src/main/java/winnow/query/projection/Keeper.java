package winnow.query.projection;

import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.query.exec.Workspace;
import winnow.query.read.ReadService;

/**
 * What all parts of a node's keeper use.
 *
 * @param loop has all of their state, and computes nothing
 * @param runRows how many rows of a table a long step makes one run of, at least. The other sizes
 *     of a keeper's work follow from it.
 */
record Keeper(
    Host host,
    Ledger ledger,
    Loop loop,
    ReadService reads,
    Workspace workspace,
    KeeperWork work,
    RunFolder folder,
    long runRows) {
  long nowMillis() {
    return host.nowMillis();
  }
}

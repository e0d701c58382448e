package winnow.rows.ingest;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import winnow.base.host.Host;
import winnow.base.host.Message;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.overlay.LinkKeeper;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;
import winnow.rows.store.HolderPlacement;

/**
 * Keeps links open to the holders that a node's rows would go to, where those are not its
 * neighbours: all of a spared node's, and those that would stand in for any one zone. Otherwise
 * many nodes would shake hands just as the load begins, or as it waits for a fault to pass.
 */
public final class HolderLinks {
  private static final long PASS_MILLIS = 10_000;

  private HolderLinks() {}

  public static void start(Host host, Ledger ledger) {
    Routes routes = new Routes(host, ledger);
    host.loop("ingest-links")
        .every(
            PASS_MILLIS,
            () -> {
              if (!routes.isDirect()) {
                for (int holder : likelyHolders(ledger, routes)) {
                  var _ = LinkKeeper.knock(host, holder, Message.Lane.INGEST);
                }
              }
            });
  }

  private static Set<Integer> likelyHolders(Ledger ledger, Routes routes) {
    Seating seating = routes.seating();
    HolderPlacement placement = new HolderPlacement(seating.cluster());
    int self = ledger.self();
    List<Integer> usual = placement.forWriter(self, routes::seemsUp);
    Set<Integer> holders = new TreeSet<>(usual);
    // While a zone is lost, links for the loss of another would only hold up the feeds.
    boolean outage = Routes.hasOutage(seating.cluster());
    for (int lost : usual) {
      if (!outage && !seating.shareZone(self, lost)) {
        holders.addAll(
            placement.forWriter(
                self, node -> routes.seemsUp(node) && !seating.shareZone(node, lost)));
      }
    }
    holders.removeIf(node -> seating.areNeighbours(self, node));
    return holders;
  }
}

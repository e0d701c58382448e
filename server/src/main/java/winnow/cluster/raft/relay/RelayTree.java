package winnow.cluster.raft.relay;

import java.util.List;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.overlay.Routes;
import winnow.cluster.overlay.Seating;

/**
 * Whom each node would rather follow. In a small cluster that is the leader. In a large one the
 * voters and the relays of the {@link Seating} follow the leader, and the others their row's relay.
 */
public final class RelayTree {
  private final Cluster cluster;
  private final Seating seating;
  private final boolean flat;

  public RelayTree(Cluster cluster, Settings settings) {
    this.cluster = cluster;
    seating = Seating.of(cluster);
    flat = seating.size() <= Routes.directMembers(settings);
  }

  Cluster cluster() {
    return cluster;
  }

  public int parentOf(int node, int leader) {
    return followsLeader(node) ? leader : seating.relayOf(node);
  }

  boolean followsLeader(int node) {
    return flat || seating.relayOf(node) == node;
  }

  /** Whom a node that does not follow the leader turns to while its relay fails. */
  List<Integer> standIns(int node) {
    return Routes.standInsForRelay(seating, node);
  }

  /** The members that are up and whose relay this is. */
  List<Integer> charges(int relay) {
    return flat
        ? List.of()
        : seating.row(seating.rowOf(relay)).stream()
            .filter(node -> node != relay && cluster.isUp(node) && seating.relayOf(node) == relay)
            .toList();
  }

  List<Integer> childrenOfLeader(int leader) {
    return cluster.up().stream()
        .filter(id -> id != leader && parentOf(id, leader) == leader)
        .toList();
  }
}

package winnow.lab.faults;

import java.io.IOException;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import winnow.lab.cluster.Pause;

/** The faults that strike a whole zone. */
record ZoneFaults(Rig rig, Consumer<String> log) {
  private static final int LEAST_ZONES = 3;

  /** Time for a writer to give up on each node that it cannot reach, and for a feed to visit it. */
  private static final long STRANDED_MILLIS = 15_000;

  /** Whether the members are spread so that the cluster promises to outlive any one zone. */
  boolean isPossible(Fault fault) throws SQLException {
    List<Integer> members = rig.members();
    Collection<Collection<Integer>> zones = rig.byZone(members).asMap().values();
    return zones.size() >= LEAST_ZONES
        && zones.stream().allMatch(zone -> members.size() - zone.size() > rig.tolerance())
        && zones.stream().anyMatch(zone -> suits(fault, zone));
  }

  /** The zone of the first of these nodes whose zone suits the fault, with that node first. */
  List<Integer> choose(Fault fault, List<Integer> nodes) throws SQLException {
    return rig.byZone(nodes).asMap().values().stream()
        .filter(zone -> suits(fault, zone))
        .map(List::copyOf)
        .findFirst()
        .orElseThrow();
  }

  private static boolean suits(Fault fault, Collection<Integer> zone) {
    return fault != Fault.STRAND || zone.size() > 1;
  }

  /** Lowers F until the zone has F + 1 nodes, so that it could hold all copies of a row. */
  void makeRoomForAllCopies(List<Integer> zone) throws SQLException {
    rig.tolerate(Math.min(rig.tolerance(), zone.size() - 1));
    rig.awaitRepair();
  }

  /** Cuts the zone's first node off from the other zones, and lets its feeds go on. */
  void strandFirst(List<Integer> zone) {
    int node = zone.getFirst();
    log.accept("  " + node + " loses the other zones, with F = " + rig.tolerance());
    for (int peer : rig.members()) {
      if (!zone.contains(peer)) {
        rig.network.block(node, peer);
        rig.network.block(peer, node);
      }
    }
    Pause.millis(STRANDED_MILLIS);
  }

  void destroy(List<Integer> zone) throws IOException {
    rig.kill(zone);
    for (int node : zone) {
      rig.wipe(node);
    }
  }
}

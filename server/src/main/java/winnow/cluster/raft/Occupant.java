package winnow.cluster.raft;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Network;
import winnow.base.host.Request;
import winnow.cluster.ledger.Cluster;

/**
 * Whichever node is at an address, as it answers from its first moment.
 *
 * @param link its own name for that address
 * @param index of the entry as of which {@code cluster} holds
 */
record Occupant(long identity, String link, boolean joined, long index, Cluster cluster) {
  record Ask() implements Request<Occupant> {}

  static void serve(
      Network network, NodeIdentity atStart, String link, CompletableFuture<Roster> joined) {
    network.serve(
        Ask.class,
        Runnable::run,
        (_, _) -> CompletableFuture.completedFuture(of(atStart, link, joined.getNow(null))));
  }

  private static Occupant of(NodeIdentity atStart, String link, @Nullable Roster roster) {
    if (roster == null) {
      return new Occupant(
          atStart.identity(), link, atStart.hasJoined(), atStart.index(), atStart.cluster());
    }
    MemberAdmission.Welcome known = roster.welcome(roster.self());
    return new Occupant(atStart.identity(), link, true, known.index(), known.cluster());
  }
}

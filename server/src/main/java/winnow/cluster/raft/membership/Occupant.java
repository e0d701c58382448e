package winnow.cluster.raft.membership;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Request;
import winnow.cluster.ledger.Cluster;

/**
 * Whichever node is at an address, as it answers from its first moment.
 *
 * @param process a number that it drew at its start
 * @param link its own name for that address
 * @param index of the entry as of which {@code cluster} holds
 */
public record Occupant(
    long identity, long process, String link, boolean joined, long index, Cluster cluster) {
  public record Ask() implements Request<Occupant> {}

  public static void serve(
      Host host, NodeIdentity atStart, String link, CompletableFuture<Roster> joined) {
    long process = host.random().nextLong();
    host.network()
        .serve(
            Ask.class,
            Runnable::run,
            (_, _) ->
                CompletableFuture.completedFuture(of(atStart, process, link, joined.getNow(null))));
  }

  private static Occupant of(
      NodeIdentity atStart, long process, String link, @Nullable Roster roster) {
    long identity = atStart.identity();
    if (roster == null) {
      return new Occupant(
          identity, process, link, atStart.hasJoined(), atStart.index(), atStart.cluster());
    }
    Welcome known = roster.welcome(roster.self());
    return new Occupant(identity, process, link, true, known.index(), known.cluster());
  }
}

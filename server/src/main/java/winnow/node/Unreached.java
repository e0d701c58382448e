package winnow.node;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import winnow.base.host.Host;
import winnow.cluster.ledger.Cluster;

/** Finds the members that are up, but that this node cannot reach. */
public final class Unreached {
  public static final long TRY_MILLIS = 1000;

  private Unreached() {}

  /**
   * The voters are tried, since followers may never need each other until their leader stops. For
   * the rest it goes by recent calls, so that a large cluster does not open every link.
   */
  public static CompletableFuture<List<Integer>> find(Host host, Cluster cluster) {
    Set<Integer> silent = new ConcurrentSkipListSet<>();
    long millis = host.patience().millis(TRY_MILLIS);
    CompletableFuture<?>[] tries =
        cluster.voters().stream()
            .filter(cluster::isUp)
            .map(
                voter ->
                    host.network()
                        .call(voter, new Lookout.AreYouUp(), millis)
                        .exceptionally(_ -> silent.add(voter)))
            .toArray(CompletableFuture<?>[]::new);
    return CompletableFuture.allOf(tries)
        .thenApply(
            _ ->
                cluster.up().stream()
                    .filter(member -> silent.contains(member) || host.network().suspects(member))
                    .toList());
  }
}

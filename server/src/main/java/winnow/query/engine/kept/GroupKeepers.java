package winnow.query.engine.kept;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import winnow.base.host.Network;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.View;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.overlay.Seating;

/**
 * Which nodes keep an aggregate. Its hash picks them, so one that fails or joins moves only its
 * own.
 */
public final class GroupKeepers {
  public static final int COPIES = 2;
  private static final long MEASURE_MILLIS = 3000;

  private GroupKeepers() {}

  /** The members that are in line to keep it, from the first on. */
  public static Stream<Integer> inLine(Cluster cluster, long hash) {
    return cluster.active().stream().map(Member::id).sorted(Seating.of(cluster).keepersFirst(hash));
  }

  /** Those that should keep it now. */
  public static List<Integer> of(Cluster cluster, long hash) {
    return inLine(cluster, hash).filter(cluster::isUp).limit(COPIES).toList();
  }

  /** The copies of a state's views, on those of their keepers that answer. */
  public static Stream<GroupMessages.ViewCopy> measure(Network network, LedgerState state) {
    ObjectSet<View> views = state.catalog().views();
    List<CompletableFuture<GroupMessages.Measured>> answers =
        views.all().stream()
            .filter(View::materialized)
            .flatMap(view -> of(state.cluster(), view.id()).stream())
            .distinct()
            .map(
                node ->
                    network
                        .call(node, new GroupMessages.Measure(), MEASURE_MILLIS)
                        .exceptionally(_ -> new GroupMessages.Measured(List.of())))
            .toList();
    return answers.stream()
        .flatMap(answer -> WinnowException.await(answer).copies().stream())
        .filter(copy -> views.get(copy.view()) != null);
  }
}

package winnow.query.engine.learn;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.DiskRoom;
import winnow.base.host.Host;
import winnow.cluster.ledger.LearntProjection;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.query.engine.kept.GroupKeepers;

/**
 * Has the cluster forget the learnt projections that this node keeps, once its disk has no room for
 * the files of queries. That is well before it refuses rows.
 */
final class DiskWatch {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWatch.class);

  private final Host host;
  private final Ledger ledger;
  private final long keptBytes;
  private CompletableFuture<Long> forgetting = CompletableFuture.completedFuture(0L);

  DiskWatch(Host host, Ledger ledger) {
    this.host = host;
    this.ledger = ledger;
    keptBytes = DiskRoom.keptFromQueries(host.disk(), host.settings());
  }

  /** None if the disk cannot tell. */
  static long freeBytes(Host host) {
    try {
      return host.disk().freeBytes();
    } catch (UncheckedIOException _) {
      return 0;
    }
  }

  void tick() {
    LedgerState state = ledger.state();
    if (state.learnt().isEmpty() || !forgetting.isDone() || freeBytes(host) >= keptBytes) {
      return;
    }
    List<Long> own =
        state.learnt().values().stream()
            .filter(
                learnt ->
                    IntStream.range(0, learnt.slices())
                        .mapToObj(slice -> GroupKeepers.of(state.cluster(), learnt.table(), slice))
                        .anyMatch(keepers -> keepers.contains(ledger.self())))
            .map(LearntProjection::id)
            .toList();
    if (!own.isEmpty()) {
      LOG.info("Forgetting projections {}: this node's disk is nearly full", own);
      forgetting = ledger.propose(new ProjectionCommand.Forget(own));
    }
  }
}

package winnow.query.engine.learn;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import winnow.base.row.SqlState;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.query.engine.kept.KeptLayout;
import winnow.query.engine.kept.ViewLayouts;

/**
 * Chooses the slices of materialized views, on the leader. More slices mean that the groups are
 * made anew, so a view gets them only while it cannot be read anyway: before it is made, or when
 * its keepers have no room for it. For one loop.
 */
final class ViewSlicing {
  private static final Set<String> NO_ROOM =
      Set.of(SqlState.DISK_FULL.code(), SqlState.OUT_OF_MEMORY.code());

  /** A lack of room that lasts so long is not a passing one. */
  private static final long CRAMPED_MILLIS = 600_000;

  private static final int GROWTH = 4;

  private final Ledger ledger;
  private final Sampler sampler;
  private final TableRates rates;

  /** For each view that it has seen, when it last had room or was given more. */
  private Map<Long, Long> roomyMillis = Map.of();

  ViewSlicing(Ledger ledger, Sampler sampler, TableRates rates) {
    this.ledger = ledger;
    this.sampler = sampler;
    this.rates = rates;
  }

  void review(List<ViewLayouts.Entry> views, Review review, long now) {
    Map<Long, Long> next = new HashMap<>();
    for (ViewLayouts.Entry view : views) {
      ProjectionCopies copies = review.copiesOf(view.id(), now);
      if (copies.copies().isEmpty() || Candidate.leadingKey(view.layout().shown().keys()) == null) {
        continue;
      }
      Long last = roomyMillis.get(view.id());
      next.put(view.id(), last != null && NO_ROOM.contains(copies.error()) ? last : now);
      if (last == null && !copies.isMade()) {
        sliceByEstimate(view, now);
      } else if (now - next.getOrDefault(view.id(), now) > CRAMPED_MILLIS
          && view.slices() < ledger.state().cluster().active().size() / LearningBudget.COPIES) {
        next.put(view.id(), now);
        slice(view, Math.min(LearningBudget.MOST_SLICES, GROWTH * view.slices()));
      }
    }
    roomyMillis = next;
  }

  private void sliceByEstimate(ViewLayouts.Entry view, long now) {
    KeptLayout layout = view.layout();
    double rate = rates.rowsPerSecond(layout.shown().table(), now);
    Candidate same = new Candidate(layout.shown(), 0, layout.zone().getId());
    CompletableFuture.supplyAsync(() -> sampler.estimate(same, null), Thread::startVirtualThread)
        .thenAccept(
            estimate -> {
              if (estimate != null) {
                slice(view, LearningBudget.slicesFor(estimate.bytes(), estimate.coresAt(rate)));
              }
            });
  }

  private void slice(ViewLayouts.Entry view, int slices) {
    if (slices > view.slices()) {
      ledger.propose(new ProjectionCommand.SliceView(view.id(), slices));
    }
  }
}

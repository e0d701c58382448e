package winnow.query.projection.learn;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.ProjectionCommand;
import winnow.cluster.ledger.catalog.ObjectSet;
import winnow.cluster.ledger.catalog.View;
import winnow.query.projection.KeptLayout;
import winnow.query.projection.Projections;

/**
 * Chooses the slices of materialized views, on the leader. More slices mean that the groups are
 * made anew, so a view gets them only while it is new or cannot be read anyway: before it is made,
 * or when its keepers have no room for it. For one loop.
 */
final class ViewSlicing {
  private static final Set<String> NO_ROOM =
      Set.of(SqlState.DISK_FULL.code(), SqlState.OUT_OF_MEMORY.code());

  /** A sample that fails so is read again, up to so many times. */
  private static final Set<SqlState> PASSING = Set.of(SqlState.UNAVAILABLE, SqlState.OUT_OF_MEMORY);

  private static final int MOST_RETRIES = 8;

  /** A lack of room that lasts so long is not a passing one. */
  private static final long CRAMPED_MILLIS = 600_000;

  private static final int GROWTH = 4;

  private final Ledger ledger;
  private final LearningBudget budget;
  private final Sampler sampler;
  private final TableRates rates;

  /** For each view that it has seen, when it last had room or was given more. */
  private Map<Long, Long> roomyMillis = Map.of();

  /** Those that were there before this node led, and may have been in use for long. */
  private final ObjectSet<View> older;

  /** Those whose samples have been read, or are being read. */
  private final Set<Long> sampled = ConcurrentHashMap.newKeySet();

  private final Multiset<Long> retried = ConcurrentHashMultiset.create();

  ViewSlicing(Ledger ledger, LearningBudget budget, Sampler sampler, TableRates rates) {
    this.budget = budget;
    this.ledger = ledger;
    this.sampler = sampler;
    this.rates = rates;
    older = ledger.state().catalog().views();
  }

  void review(List<Projections.Entry> views, Review review, long now) {
    Map<Long, Long> next = new HashMap<>();
    for (Projections.Entry view : views) {
      ProjectionCopies copies = review.copiesOf(view.id(), now);
      if (copies.copies().isEmpty() || Candidate.leadingKey(view.layout().shown().keys()) == null) {
        continue;
      }
      Long last = roomyMillis.get(view.id());
      next.put(view.id(), last != null && NO_ROOM.contains(copies.error()) ? last : now);
      if ((!copies.isMade() || older.get(view.id()) == null) && sampled.add(view.id())) {
        sliceByEstimate(view, copies.isMade(), now);
      } else if (now - next.getOrDefault(view.id(), now) > CRAMPED_MILLIS
          && view.slices() < ledger.state().cluster().active().size() / LearningBudget.COPIES) {
        next.put(view.id(), now);
        slice(view, Math.min(LearningBudget.MOST_SLICES, GROWTH * view.slices()));
      }
    }
    roomyMillis = next;
    Set<Long> present = views.stream().map(Projections.Entry::id).collect(Collectors.toSet());
    sampled.retainAll(present);
    retried.retainAll(present);
  }

  /** One that was made so soon is given more only for its size. */
  private void sliceByEstimate(Projections.Entry view, boolean isMade, long now) {
    KeptLayout layout = view.layout();
    double rate = isMade ? 0 : rates.rowsPerSecond(layout.shown().table(), now);
    Candidate same = new Candidate(layout.shown(), 0, layout.zone().getId());
    CompletableFuture.supplyAsync(
            () -> sampler.estimate(same, List.of()), Thread::startVirtualThread)
        .whenComplete(
            (estimate, failure) -> {
              if (failure != null
                  && PASSING.contains(WinnowException.of(failure).state())
                  && retried.add(view.id(), 1) < MOST_RETRIES) {
                sampled.remove(view.id());
              } else if (estimate != null) {
                slice(
                    view,
                    budget.slicesFor(
                        layout.shown().mode(),
                        estimate.likelyBytes(),
                        estimate.coresAt(rate),
                        ledger.state().cluster()));
              }
            });
  }

  private void slice(Projections.Entry view, int slices) {
    if (slices > view.slices()) {
      ledger.propose(new ProjectionCommand.SliceView(view.id(), slices));
    }
  }
}

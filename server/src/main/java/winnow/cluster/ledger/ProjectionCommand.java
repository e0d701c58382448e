package winnow.cluster.ledger;

import java.util.List;
import java.util.Set;
import org.pcollections.TreePMap;
import winnow.cluster.ledger.catalog.Indexes;

/**
 * Changes to what the cluster has decided about projections. One that comes late or twice can cost
 * only time, so none has a premise.
 */
public sealed interface ProjectionCommand extends Command {
  /** Every node holds them all, so there are never more. */
  int MOST = 256;

  /**
   * Does nothing if the table is gone, the same is kept in as many slices, or there is no room for
   * more.
   */
  record Learn(LearntProjection projection) implements ProjectionCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      boolean isNew =
          state.learnt().values().stream()
              .noneMatch(
                  other ->
                      other.definition().equals(projection.definition())
                          && other.slices() >= projection.slices());
      return isNew
              && state.catalog().table(projection.table()) != null
              && state.learnt().size() < MOST
          ? state.withLearnt(state.learnt().plus(state.index(), projection.withId(state.index())))
          : state;
    }
  }

  /** Gives a materialized view or an index more slices. What was noted of dropped ones goes. */
  record SliceView(long view, int slices) implements ProjectionCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      TreePMap<Long, Integer> all =
          state.viewSlices().plus(view, Math.max(slices, state.viewSlices().getOrDefault(view, 1)));
      Set<Long> indexes = Indexes.ids(state.catalog());
      return state.withViewSlices(
          all.minusAll(
              all.keySet().stream()
                  .filter(id -> state.catalog().views().get(id) == null && !indexes.contains(id))
                  .toList()));
    }
  }

  record Forget(List<Long> ids) implements ProjectionCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return state.withLearnt(state.learnt().minusAll(ids));
    }
  }
}

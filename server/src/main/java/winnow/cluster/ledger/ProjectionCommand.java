package winnow.cluster.ledger;

import java.util.List;

/**
 * Changes to the {@link LearntProjection learnt projections}. One that comes late or twice can cost
 * only time, so none has a premise.
 */
public sealed interface ProjectionCommand extends Command {
  /** Every node holds them all, so there are never more. */
  int MOST = 256;

  /** Does nothing if the table is gone, the same is kept already, or there is no room for more. */
  record Learn(LearntProjection projection) implements ProjectionCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      boolean isNew =
          state.learnt().values().stream()
              .noneMatch(other -> other.definition().equals(projection.definition()));
      return isNew
              && state.catalog().table(projection.table()) != null
              && state.learnt().size() < MOST
          ? state.withLearnt(state.learnt().plus(state.index(), projection.withId(state.index())))
          : state;
    }
  }

  record Forget(List<Long> ids) implements ProjectionCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return state.withLearnt(state.learnt().minusAll(ids));
    }
  }
}

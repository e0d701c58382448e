package winnow.cluster.ledger;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.OldCatalog;
import winnow.cluster.ledger.catalog.OldRows;

/** The steps of an upgrade. */
public sealed interface ReleaseCommand extends Command {
  /** A member runs this release, which may be earlier than its last. */
  record Announce(int member, Release release) implements ReleaseCommand {
    @Override
    public LedgerState apply(LedgerState state) {
      return state.with(state.releases().with(member, release));
    }
  }

  /**
   * Raises the level to that of the latest release among the members. Is rejected unless all have
   * it, whether they are up or down.
   *
   * @param leastLevel that of its proposer, whose announcement may still be on its way
   */
  record FinalizeUpgrade(int leastLevel) implements ReleaseCommand {
    private static final int MOST_NAMED = 20;

    @Override
    public LedgerState apply(LedgerState state) {
      Releases known = state.releases();
      Cluster cluster = state.cluster();
      List<Integer> members = cluster.unretired().stream().map(Member::id).toList();
      int level =
          members.stream()
              .mapToInt(id -> known.of(id).level())
              .reduce(Math.max(known.level(), leastLevel), Math::max);
      List<Integer> behind =
          members.stream().filter(id -> known.of(id).level() < level).limit(MOST_NAMED).toList();
      if (level > known.level() && !behind.isEmpty()) {
        throw new WinnowException(
            SqlState.WRONG_STATE,
            "not all nodes run a release of level " + level + ": " + behind + " do not",
            "Upgrade or retire them. sys.nodes shows each node's release.");
      }
      LedgerState raised = state.with(known.at(level));
      if (known.level() >= OldRows.LEVEL
          || level < OldRows.LEVEL
          || OldRowsEvidence.awaitsRestore(raised)) {
        return raised;
      }
      // Level 1 has noted no span for the large transactions that are still showing.
      long numbered = state.order().numbered();
      for (Remainder showing : state.order().backlog().values()) {
        raised = Backlog.begun(raised, showing, numbered - 1);
      }
      return OldRowsEvidence.noted(
          OldRowsEvidence.inferred(state, numbered),
          raised.with(TableSources.allInDoubt(OldCatalog.converted(raised.catalog()))));
    }
  }
}

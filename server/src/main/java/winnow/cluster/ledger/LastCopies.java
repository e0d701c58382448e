package winnow.cluster.ledger;

import java.util.List;
import java.util.stream.Stream;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Keeps a member from being retired while rows exist nowhere else. Its disk may only be unmounted,
 * and a retired member's folder is never read again.
 */
final class LastCopies {
  private LastCopies() {}

  /** Throws if an extent has a holder in this state, and none among those members. */
  static void require(LedgerState state, Cluster after) {
    // Segments are walked only to name one.
    Stream<List<Integer>> sets =
        Stream.concat(
            state.extents().holderSets().stream().map(HolderSet::holders),
            state.extents().unfrozen().values().stream().map(Extent::holders));
    if (sets.allMatch(holders -> anyLeft(after, holders) || !anyLeft(state.cluster(), holders))) {
      return;
    }
    Holding.forEach(
        state,
        holding -> {
          List<Integer> holders = holding.holders();
          if (holding.rows() > 0 && !anyLeft(after, holders) && anyLeft(state.cluster(), holders)) {
            throw new WinnowException(
                SqlState.WRONG_STATE,
                "this would retire the last of the nodes %s that hold extent %d"
                    .formatted(holders, holding.extent()),
                "Start that node with its own folder. If that is lost, drop the extent's table first.");
          }
        });
  }

  private static boolean anyLeft(Cluster cluster, List<Integer> holders) {
    for (int holder : holders) {
      Member member = cluster.member(holder);
      if (member != null && member.phase() != Member.Phase.RETIRED) {
        return true;
      }
    }
    return false;
  }
}

package winnow.cluster.ledger;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** The checks of commands that say where rows are. */
final class HolderRules {
  private HolderRules() {}

  static void requireEnough(LedgerState state, List<Integer> holders) {
    long present =
        holders.stream()
            .distinct()
            .map(state.cluster()::member)
            .filter(member -> member != null && member.phase() != Member.Phase.RETIRED)
            .count();
    require(present == holders.size(), "a holder is not a member");
    require(present > state.cluster().tolerance(), "too few holders");
  }

  static void require(boolean condition, String reason) {
    if (!condition) {
      throw new WinnowException(SqlState.WRONG_STATE, reason);
    }
  }
}

package winnow.ledger;

import java.util.List;
import winnow.row.SqlState;
import winnow.row.WinnowException;

/**
 * Keeps a member from being retired while rows exist nowhere else. Its disk may only be unmounted,
 * and a retired member's folder is never read again.
 */
public final class LastCopies {
  private LastCopies() {}

  /**
   * Returns the command, unless it would retire an extent's last holder. The proposer asks, and not
   * the command itself, since entries that older versions accepted must replay alike.
   */
  public static <C extends Command> C spare(LedgerState state, C command) {
    Cluster after = command.apply(state).cluster();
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
    return command;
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

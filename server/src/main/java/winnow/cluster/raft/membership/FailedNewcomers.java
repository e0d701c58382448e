package winnow.cluster.raft.membership;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Member;
import winnow.cluster.ledger.MemberCommand.RetireNewcomer;

/**
 * Tells one leader which newcomers have stayed down for so long that it retires them. Until then
 * they delay whatever asks every member that may serve, such as an upgrade.
 */
public final class FailedNewcomers {
  /** Time for a reboot, since a retired member's folder must be emptied. */
  private static final int VOTERS_ABSENCES = 30;

  private final long patienceMillis;
  private final Map<Integer, Long> downSinceMillis = new HashMap<>();

  /**
   * @param awayMillis how long a voter may be silent
   */
  public FailedNewcomers(long awayMillis) {
    patienceMillis = VOTERS_ABSENCES * awayMillis;
  }

  /**
   * A sole voter retires none. Its images would then no longer wait for that address, even where
   * {@code --join} names it, and a node that comes there later may go on without them.
   */
  public List<RetireNewcomer> overdue(LedgerState state, long nowMillis) {
    List<Integer> down = state.cluster().failedNewcomers().stream().map(Member::id).toList();
    downSinceMillis.keySet().retainAll(down);
    down.forEach(id -> downSinceMillis.putIfAbsent(id, nowMillis));
    return down.stream()
        .filter(id -> nowMillis - downSinceMillis.getOrDefault(id, nowMillis) >= patienceMillis)
        .filter(_ -> state.cluster().voters().size() > 1)
        .filter(_ -> state.releases().level() >= RetireNewcomer.LEVEL)
        .map(RetireNewcomer::new)
        .toList();
  }
}

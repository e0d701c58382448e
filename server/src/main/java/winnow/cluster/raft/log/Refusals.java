package winnow.cluster.raft.log;

import java.util.List;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Why the ledger does not serve a call. */
public final class Refusals {
  /** How long a read or a proposal waits for a majority. */
  public static final long PATIENCE_MILLIS = 4000;

  private Refusals() {}

  public static WinnowException noMajority() {
    return new WinnowException(
        SqlState.UNAVAILABLE,
        "this node cannot reach a majority of the ledger's voters",
        "Try again, or try another node.");
  }

  public static WinnowException retired(int member) {
    return new WinnowException(
        SqlState.UNAVAILABLE,
        "member " + member + " has been retired, and only votes until another node can",
        "Try another node. This one exits once the cluster has a node to replace it.");
  }

  public static WinnowException lostEntries(List<Integer> witnesses) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED,
        "the ledger has lost committed entries: the leader lacks some that members "
            + witnesses
            + " have applied",
        "Too many voters came back with older disks. Stop all nodes and put the newest disks back."
            + " To accept the loss instead, empty those members' folders and start them again.");
  }
}

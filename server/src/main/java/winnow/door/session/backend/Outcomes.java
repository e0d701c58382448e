package winnow.door.session.backend;

import java.util.Set;
import java.util.function.LongSupplier;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.catalog.Conflicts;

/** Keeps the errors which say that nothing was stored from a client for whom that may be untrue. */
public final class Outcomes {
  /** A proposal that ends with one of these may still be committed. */
  public static final Set<SqlState> UNANSWERED = Set.of(SqlState.UNAVAILABLE, SqlState.CANCELED);

  private Outcomes() {}

  /** Runs something that proposes to the ledger, and waits for the answer. */
  public static long ofProposing(String what, LongSupplier work) {
    try {
      return work.getAsLong();
    } catch (WinnowException failure) {
      throw UNANSWERED.contains(failure.state())
          ? unknown(what + " may or may not have taken effect", failure)
          : failure;
    }
  }

  /** The error of a transaction some of which is committed already. */
  public static WinnowException afterPart(String committed, WinnowException failure) {
    boolean deniesEffect =
        UNANSWERED.contains(failure.state()) || failure.state().equals(Conflicts.CONFLICT);
    return new WinnowException(
        deniesEffect ? SqlState.OUTCOME_UNKNOWN : failure.state(),
        committed + ", and the rest failed: " + failure.getMessage(),
        failure.hint(),
        failure);
  }

  private static WinnowException unknown(String what, WinnowException cause) {
    return new WinnowException(
        SqlState.OUTCOME_UNKNOWN, what + ": " + cause.getMessage(), cause.hint(), cause);
  }
}

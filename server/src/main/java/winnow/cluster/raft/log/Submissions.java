package winnow.cluster.raft.log;

import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * What became of one proposer's recent submissions. It makes a repeat harmless, and tells a
 * proposer the outcome even if it skipped the entry by way of a snapshot.
 *
 * @param lastIndex of its latest entry
 */
public record Submissions(long lastIndex, long oldestPending, TreePMap<Long, Outcome> outcomes) {
  public record Outcome(long index, @Nullable Rejection rejection) {}

  public record Rejection(SqlState state, String message, @Nullable String hint) {
    static Rejection of(WinnowException error) {
      return new Rejection(error.state(), error.getMessage(), error.hint());
    }

    public WinnowException toError() {
      return new WinnowException(state, message, hint);
    }
  }

  public static final Submissions NEW = new Submissions(-1, 0, TreePMap.empty());

  boolean isSettled(long number) {
    return number < oldestPending || outcomes.containsKey(number);
  }

  Submissions with(Proposal.Submission submission, Outcome outcome) {
    long oldest = Math.max(oldestPending, submission.oldestPending());
    TreePMap<Long, Outcome> kept = outcomes.plus(submission.number(), outcome);
    return new Submissions(outcome.index(), oldest, kept.tailMap(oldest, true));
  }
}

package winnow.cluster.raft.restart;

import winnow.cluster.raft.log.LogEnd;

/**
 * The most that a restarted voter may have promised and then forgotten: a vote in any term up to
 * {@code term}, and entries up to {@code end}. It behaves as if it remembered both. The term goes
 * into its Raft metadata, with its vote spent.
 */
public record RecoveryPoint(long term, LogEnd end) {
  /** Whether this voter may back a candidate, itself included. */
  public boolean permits(LogEnd candidate) {
    return candidate.reaches(end);
  }
}

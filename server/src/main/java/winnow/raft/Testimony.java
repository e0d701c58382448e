package winnow.raft;

import winnow.host.Request;

/**
 * What one node tells a voter that has restarted, or has lost the leader.
 *
 * @param committed an index that it knows to have been committed
 * @param leaderless whether it runs Ratis and hears no leader
 */
record Testimony(Standing standing, long committed, boolean leaderless) {
  record Ask() implements Request<Testimony> {}
}

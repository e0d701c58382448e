package winnow.cluster.raft.restart;

import java.util.Map;
import winnow.base.host.Request;
import winnow.cluster.raft.log.Incarnation;
import winnow.cluster.raft.log.LogStatus;

/**
 * What one node tells a voter that has restarted, or has lost the leader.
 *
 * @param incarnation the latest that it knows of its own member
 * @param known the latest that it knows of each member, no earlier than its status
 * @param committed an index that it knows to have been committed
 * @param leads whether it is the leader of its term
 * @param leaderless whether it runs Ratis and hears no leader
 * @param hopeless whether, since it lost the leader, it last found no majority that could elect it
 */
public record LogClaim(
    LogStatus status,
    Incarnation incarnation,
    Map<Integer, Incarnation> known,
    long committed,
    boolean leads,
    boolean leaderless,
    boolean hopeless) {
  public record Ask() implements Request<LogClaim> {}
}

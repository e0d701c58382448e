package winnow.cluster.raft.membership;

import winnow.base.host.Request;
import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Member;

/**
 * Asks for a member id, or tells where a member now is.
 *
 * @param voting whether it runs Raft, and so may not take back its place without a survey
 * @param level the highest at which its release can run; 0 from 0.6.0
 */
public record Hello(boolean joined, boolean voting, long identity, Member.Place place, int level)
    implements Request<Welcome> {
  public Hello(boolean joined, boolean voting, long identity, Member.Place place) {
    this(joined, voting, identity, place, ClusterLevel.highest());
  }
}

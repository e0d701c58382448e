package winnow.cluster.overlay;

import winnow.base.wire.ClusterLevel;
import winnow.cluster.ledger.Cluster;

/**
 * How many voters may stay away when all restart. With 2(F + k) + 1 voters, each committed entry is
 * on F + k + 1. So one that answers still has it, if k are silent and F have forgotten it.
 */
public final class SpareVoters {
  private static final int LEVEL = 4;
  private static final int MOST = 2;

  /** Each voter costs the leader a call for each entry, which a smaller cluster would feel. */
  private static final int LEAST_USUAL_VOTERS = 9;

  private SpareVoters() {}

  /** The k that these members allow, if the voters are also to outlive any one zone. */
  public static int of(Cluster cluster) {
    int usual = Math.max(cluster.leastVoters(), LEAST_USUAL_VOTERS);
    int pairs = Math.min(MOST, (cluster.active().size() - usual) / 2);
    if (pairs <= 0 || cluster.tolerance() == 0 || ClusterLevel.current() < LEVEL) {
      return 0;
    }
    return Math.min(pairs, ZoneRule.of(cluster).mostLostVotes() - cluster.tolerance());
  }

  public static int wantedVoters(Cluster cluster) {
    return cluster.leastVoters() + 2 * of(cluster);
  }
}

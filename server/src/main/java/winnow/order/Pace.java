package winnow.order;

import winnow.ledger.Cluster;

/** The rhythm of rounds, which follows the cluster's size. */
public final class Pace {
  private static final int SHORTEST_MILLIS = 2;
  private static final int LONGEST_MILLIS = 200;

  private Pace() {}

  /** The least time between two of the leader's entries. */
  public static long millis(Cluster cluster) {
    return Math.clamp(cluster.active().size() / 2, SHORTEST_MILLIS, LONGEST_MILLIS);
  }
}

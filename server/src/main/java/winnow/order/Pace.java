package winnow.order;

import java.util.List;
import winnow.ledger.Cluster;
import winnow.ledger.Round;

/** The rhythm of rounds, which follows the cluster's size. */
public final class Pace {
  private static final int SHORTEST_MILLIS = 2;
  private static final int LONGEST_MILLIS = 200;
  private static final int LOADED_MILLIS = 16;
  private static final int ROWS_PER_MILLI = 500;
  private static final int MILLIS_PER_SLICE = 2;

  private Pace() {}

  /** The least time between two of the leader's entries. */
  public static long millis(Cluster cluster) {
    return Math.clamp(cluster.active().size() / 2, SHORTEST_MILLIS, LONGEST_MILLIS);
  }

  /**
   * The time to the next entry. A round has a fixed cost on every node, so many rows or many
   * writers share longer rounds, while a lone client keeps short ones.
   */
  static long underLoad(long leastMillis, List<Round> uncovered) {
    if (uncovered.isEmpty()) {
      return leastMillis;
    }
    Round last = uncovered.getLast();
    long extra = last.rows() / ROWS_PER_MILLI + MILLIS_PER_SLICE * (last.slices().size() - 1L);
    return Math.max(leastMillis, Math.min(LOADED_MILLIS, leastMillis + extra));
  }
}

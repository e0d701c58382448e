package winnow.verdict.round.credit;

import java.util.List;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;
import winnow.cluster.ledger.Round;

/**
 * The rhythm of rounds, which follows the cluster's size.
 *
 * @param cutMillis between two of a small cluster's entries, or 0 if each must wait for a round
 * @param leastMillis between two rounds
 * @param mostMillis between them, however many writers there are
 * @param large whether a round's messages cost more than its rows. Such a cluster must make fewer
 *     rounds when it is short of processor time, and not queue them.
 */
public record Pace(long cutMillis, long leastMillis, long mostMillis, boolean large) {
  private static final int LARGEST_SMALL_CLUSTER = 16;

  private static final int SHORTEST_MILLIS = 2;
  private static final int LONGEST_MILLIS = 200;
  private static final int LOADED_MILLIS = 16;
  private static final int MILLIS_PER_SLICE = 2;
  private static final int LARGE_SLICE_ROWS = 16_384;

  /** The least time between two rounds, by default. */
  public static long millis(Cluster cluster) {
    return Math.clamp(cluster.active().size() / 2, SHORTEST_MILLIS, LONGEST_MILLIS);
  }

  public static boolean isLarge(Cluster cluster) {
    return cluster.active().size() > LARGEST_SMALL_CLUSTER;
  }

  public static Pace of(Cluster cluster, Settings settings) {
    int nodes = cluster.active().size();
    long leastMillis = settings.getLong(Setting.ORDER_PACE_MILLIS, millis(cluster));
    return new Pace(
        settings.getLong(Setting.ORDER_CUT_MILLIS, 1),
        leastMillis,
        Math.max(leastMillis, Math.clamp(2L * nodes, LOADED_MILLIS, LONGEST_MILLIS)),
        isLarge(cluster));
  }

  /**
   * The time to the next round, when rows wait for it. A round has a fixed cost on every node, so
   * many writers share longer rounds, while a lone client keeps short ones. A large slice repays
   * that cost itself.
   */
  public long millisAfter(List<Round> uncovered) {
    if (uncovered.isEmpty()) {
      return leastMillis;
    }
    long small =
        uncovered.getLast().slices().stream().filter(one -> one.rows() < LARGE_SLICE_ROWS).count();
    return millisAfterSlices(small);
  }

  /** The same after a round of so many small slices. */
  public long millisAfterSlices(long slices) {
    return Math.clamp(leastMillis + MILLIS_PER_SLICE * (slices - 1), leastMillis, mostMillis);
  }
}

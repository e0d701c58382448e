package winnow.verdict.round.credit;

import winnow.base.host.Host;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Cluster;

/**
 * The terms of credit in one cluster.
 *
 * @param aimMillis how long rows should await their verdicts, at most
 * @param leastRows the cluster's credit before the shards have shown anything, and its floor
 * @param mostRows the ceiling of any credit
 * @param coldRows as many as the shards judge in {@link #COLD_MILLIS} if they read each from disk
 */
record Terms(
    Cluster cluster, Pace pace, long aimMillis, long leastRows, long mostRows, long coldRows) {
  /** The promised time from acknowledged to readable. */
  static final long COLD_MILLIS = 5_000;

  /** A round has half of them. At a bit a row, its losers fill half of the largest entry. */
  private static final long MAX_ROWS = 32 << 20;

  private static final int MAX_WIDENING = 4;

  /** The aim in a small cluster, beside two rounds. */
  private static final long SMALL_MILLIS = 200;

  /**
   * A large cluster's rounds wait for the slowest of hundreds, and are dear when they are small.
   */
  private static final long LARGE_MILLIS = 1_500;

  /**
   * A large cluster starts with a key for this much of a node's heap, within these fractions of the
   * usual keys. Whole machines then take the full load cold, and nodes that share one start low.
   */
  private static final int HEAP_BYTES_PER_KEY = 32 << 10;

  private static final int MOST_NARROWING = 20;
  private static final int LEAST_NARROWING = 5;

  /** A feed starts with credit for this fraction of {@link #coldRows}. */
  private static final int FEED_NARROWING = 10;

  static Terms of(Cluster cluster, Host host) {
    return of(cluster, host.settings(), host.memoryBytes());
  }

  static Terms of(Cluster cluster, Settings settings, long heapBytes) {
    Pace pace = Pace.of(cluster, settings);
    long usualKeys = settings.getLong(Setting.ORDER_WINDOW_ROWS);
    long leastKeys =
        pace.large()
            ? Math.clamp(
                heapBytes / HEAP_BYTES_PER_KEY,
                Math.ceilDiv(usualKeys, MOST_NARROWING),
                Math.ceilDiv(usualKeys, LEAST_NARROWING))
            : usualKeys;
    return new Terms(
        cluster,
        pace,
        pace.large() ? LARGE_MILLIS : SMALL_MILLIS + 2 * pace.mostMillis(),
        rowsFor(cluster, leastKeys),
        rowsFor(cluster, MAX_WIDENING * usualKeys),
        rowsFor(cluster, settings.getLong(Setting.ORDER_BACKLOG_KEYS)));
  }

  /** These terms, unless the cluster has changed. */
  Terms renew(Cluster latest, Host host) {
    return latest == cluster ? this : of(latest, host);
  }

  /** How long the shards take for this many rows if they read each from disk. */
  long coldMillis(long rows) {
    return COLD_MILLIS * rows / coldRows;
  }

  /** A feed's credit before it has shown anything, and its floor. */
  long leastOldRows() {
    return Math.min(mostRows, Math.ceilDiv(coldRows, FEED_NARROWING));
  }

  /** How many rows give each node this many keys to judge. */
  private static long rowsFor(Cluster cluster, long keysPerNode) {
    long rows = keysPerNode * Math.max(1, cluster.active().size()) / cluster.copies();
    return Math.clamp(rows, 1, MAX_ROWS);
  }
}

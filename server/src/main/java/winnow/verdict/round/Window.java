package winnow.verdict.round;

import java.util.ArrayDeque;
import winnow.cluster.ledger.Cluster;

/**
 * How many rows may await their verdicts. A few large statements would fill a fixed window and
 * leave fast shards idle, so it widens to what they have just shown that they judge in a fifth of a
 * second, plus two rounds, which on a large cluster take longer than that.
 */
final class Window {
  /** At a bit a row, the losers of a whole window fill half of the largest ledger entry. */
  private static final long MAX_ROWS = 16 << 20;

  private static final int MAX_WIDENING = 4;
  private static final long RECENT_MILLIS = 200;

  private record Mark(long watermark, long atMillis) {}

  private final long keysPerNode;
  private final ArrayDeque<Mark> recent = new ArrayDeque<>();
  private long leastRows;
  private long recentMillis;

  Window(long keysPerNode) {
    this.keysPerNode = keysPerNode;
  }

  void resize(Cluster cluster, Pace pace) {
    recentMillis = RECENT_MILLIS + 2 * pace.mostMillis();
    leastRows = Backlog.rowsFor(cluster, keysPerNode);
  }

  long rows(long watermark, long nowMillis) {
    recent.add(new Mark(watermark, nowMillis));
    while (nowMillis - recent.getFirst().atMillis > recentMillis) {
      recent.remove();
    }
    long judged = watermark - recent.getFirst().watermark;
    return Math.min(MAX_ROWS, Math.clamp(judged, leastRows, MAX_WIDENING * leastRows));
  }
}

package winnow.verdict.round;

import java.util.ArrayDeque;
import winnow.cluster.ledger.Cluster;

/**
 * How many rows may await their verdicts: as many as the shards have just shown that they judge in
 * a set time. So it widens while verdicts come sooner than that, and narrows while they come later,
 * and overload makes rows wait for their numbers instead of for their verdicts.
 */
final class Window {
  /** At a bit a row, the losers of a whole window fill half of the largest ledger entry. */
  private static final long MAX_ROWS = 16 << 20;

  private static final int MAX_WIDENING = 4;

  /** The time in a small cluster, beside two rounds. */
  private static final long SMALL_MILLIS = 200;

  /**
   * A large cluster's rounds wait for the slowest of hundreds, and are dear when they are small.
   */
  private static final long LARGE_MILLIS = 1500;

  /** How far below its usual width a large cluster's window starts, and may fall. */
  private static final int LARGE_NARROWING = 20;

  private record Mark(long watermark, long atMillis) {}

  private final long keysPerNode;
  private final ArrayDeque<Mark> recent = new ArrayDeque<>();
  private long leastRows;
  private long mostRows;
  private long aimMillis;

  Window(long keysPerNode) {
    this.keysPerNode = keysPerNode;
  }

  void resize(Cluster cluster, Pace pace) {
    long usualRows = Backlog.rowsFor(cluster, keysPerNode);
    aimMillis = pace.large() ? LARGE_MILLIS : SMALL_MILLIS + 2 * pace.mostMillis();
    leastRows = pace.large() ? Math.ceilDiv(usualRows, LARGE_NARROWING) : usualRows;
    mostRows = MAX_WIDENING * usualRows;
  }

  long rows(long watermark, long nowMillis) {
    // The watermark moves in steps, so the rate is taken over twice the time, and from one before.
    Mark from = recent.isEmpty() ? new Mark(watermark, nowMillis) : recent.remove();
    while (!recent.isEmpty() && nowMillis - recent.getFirst().atMillis >= 2 * aimMillis) {
      from = recent.remove();
    }
    recent.addFirst(from);
    recent.add(new Mark(watermark, nowMillis));
    long judged =
        (watermark - from.watermark) * aimMillis / Math.max(aimMillis, nowMillis - from.atMillis);
    return Math.min(MAX_ROWS, Math.clamp(judged, leastRows, mostRows));
  }
}

package winnow.base.host;

/**
 * Finds that other programs fill the cores, since {@link LongWorkers} give way to those too. One
 * that then holds a lock, or is awaited by the JVM, stops the whole node for seconds, and with it
 * the thread that would bring it back. The node's own load is no such danger, since it stops too.
 */
final class BusyNeighbours {
  private static final long LEAST_REST_MILLIS = 4_000;
  private static final long MOST_REST_MILLIS = 3_600_000;

  /** A node that fills its cores by itself uses more of them than this. */
  private static final double LEAST_OWN_PART = 0.5;

  /** Each try risks a stop, so they soon become rare. */
  private static final int REST_GROWTH = 4;

  private long restMillis;
  private long restUntilMillis = Long.MIN_VALUE / 2;

  /**
   * The workers have given way until they fell behind, while the node used so much of its cores.
   */
  void starved(double usedPart, long nowMillis) {
    if (usedPart < LEAST_OWN_PART) {
      boolean again = nowMillis - restUntilMillis < restMillis;
      restMillis = again ? Math.min(MOST_REST_MILLIS, REST_GROWTH * restMillis) : LEAST_REST_MILLIS;
      restUntilMillis = nowMillis + restMillis;
    }
  }

  boolean mayBeThere(long nowMillis) {
    return nowMillis < restUntilMillis;
  }
}

package winnow.verdict.round;

/**
 * Holds the next previewed round for the <em>eager</em> feeds of the last, which send again as soon
 * as they are acknowledged. A round that began at once would just miss them, and each of their
 * statements would wait for two or three. For the sequencer's loop.
 */
final class EagerWait {
  /** More of them keep the rounds full by themselves, and the last of a crowd comes late. */
  private static final int MOST_FEEDS = 32;

  /** The wait is at most so many times what a round takes. */
  private static final int MOST_ROUNDS = 2;

  private static final long MOST_MILLIS = 100;

  /** The weight of the last round in {@link #roundMillis}. */
  private static final double NEWS = 0.25;

  private double roundMillis;
  private boolean crowded;
  private int awaited;
  private long untilMillis;

  /** Whether the cluster's delay alone sets the rate of so many eager writes in a round. */
  static boolean awaits(int eager) {
    return eager > 0 && eager <= MOST_FEEDS;
  }

  /** A round with so many eager writes took this long from its preview to its commit. */
  void committed(int eager, long tookMillis, long nowMillis) {
    roundMillis += NEWS * (Math.min(tookMillis, MOST_MILLIS) - roundMillis);
    crowded = eager > MOST_FEEDS;
    awaited = crowded ? 0 : eager;
    untilMillis = nowMillis + Math.min(MOST_MILLIS, (long) Math.ceil(MOST_ROUNDS * roundMillis));
  }

  void offered(int eager) {
    awaited = Math.max(0, awaited - eager);
  }

  boolean isCrowded() {
    return crowded;
  }

  void end() {
    awaited = 0;
  }

  /** The earliest time for the next round. */
  long dueMillis() {
    return awaited > 0 ? untilMillis : Long.MIN_VALUE;
  }
}

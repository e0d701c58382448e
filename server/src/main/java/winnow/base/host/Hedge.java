package winnow.base.host;

/**
 * How long a small request waits for one copy before the next is asked too. The wait settles where
 * about one request in ten outlasts it, so a pause of one node is hidden, and general slowness adds
 * little work. Safe from any thread, though an update may be lost.
 */
public final class Hedge {
  private static final double LEAST_MILLIS = 10;
  private static final double MOST_MILLIS = 200;
  private static final double LONGER = 1.3;
  private static final double SHORTER = 0.97;
  private static final int MAX_DOUBLINGS = 2;

  private volatile double millis = LEAST_MILLIS;

  /** The wait after this many copies have been asked. */
  public long millisAfter(int asked) {
    return (long) millis << Math.clamp(asked - 1, 0, MAX_DOUBLINGS);
  }

  /** Notes how long a request took, from its first call to its first answer. */
  public void note(long tookMillis) {
    double before = millis;
    millis =
        Math.clamp(before * (tookMillis >= before ? LONGER : SHORTER), LEAST_MILLIS, MOST_MILLIS);
  }
}

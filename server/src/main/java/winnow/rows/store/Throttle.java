package winnow.rows.store;

/** A rate of bytes that several downloads share. Safe from any thread. */
public final class Throttle {
  private final double millisPerByte;
  private double freeAtMillis;

  public Throttle(long bytesPerSecond) {
    millisPerByte = 1000.0 / Math.max(1, bytesPerSecond);
  }

  /** Counts bytes that have arrived, and says how long to wait before asking for more. */
  synchronized long pauseAfter(long bytes, long askedAtMillis, long nowMillis) {
    freeAtMillis = Math.max(freeAtMillis, (double) askedAtMillis) + (double) bytes * millisPerByte;
    return Math.max(0, (long) freeAtMillis - nowMillis);
  }
}

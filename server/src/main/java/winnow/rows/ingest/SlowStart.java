package winnow.rows.ingest;

import winnow.base.host.Host;

/**
 * Keeps a writer's appends in proportion to what its holders have lately stored. A large cluster's
 * rounds need nearly every node, and their keys wait behind appends. So writers that all begin with
 * a large statement would stop the watermark until the slowest holder had stored them all. A steady
 * feed meets this limit only if its appends take over 3 s.
 */
final class SlowStart {
  /** About one block of narrow rows. */
  private static final long LEAST_BYTES = 32_000;

  /** What was stored so long ago counts half. */
  private static final double HALF_LIFE_MILLIS = 5_000;

  private final Host host;
  private double storedBytes;
  private long atMillis;

  SlowStart(Host host) {
    this.host = host;
    atMillis = host.nowMillis();
  }

  /** Notes an append that all its holders have. */
  void stored(long bytes) {
    storedBytes = faded() + bytes;
    atMillis = host.nowMillis();
  }

  /** How many bytes one extent may have on their way. */
  long mostBytes() {
    return host.patience().isLargeCluster()
        ? Math.max(LEAST_BYTES, (long) faded() / 2)
        : Long.MAX_VALUE;
  }

  private double faded() {
    return storedBytes * Math.pow(0.5, (host.nowMillis() - atMillis) / HALF_LIFE_MILLIS);
  }
}

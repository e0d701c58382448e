package winnow.cluster.lag;

import java.io.UncheckedIOException;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.Host;

/**
 * Times a small write, its sync and a read of it past the page cache, again and again. It is the
 * same work on every node, and goes on while the node is given no rows and no scans, which the time
 * of those would not.
 */
final class DiskProbe {
  private static final String FILE = "sync-probe";
  private static final long GAP_MILLIS = 500;
  private static final int PAGE_BYTES = 4096;
  private static final long IDLE = Long.MAX_VALUE;

  private final Host host;
  private volatile long begunMillis = IDLE;
  private volatile long lesserMillis;
  private long lastMillis;

  private DiskProbe(Host host) {
    this.host = host;
  }

  static DiskProbe start(Host host) {
    DiskProbe probe = new DiskProbe(host);
    host.loop("lag-disk").every(GAP_MILLIS, probe::measure);
    return probe;
  }

  /** The lesser of the last two, or the age of one that is taking longer. Safe from any thread. */
  long millis() {
    long now = host.nowMillis();
    return Math.max(lesserMillis, now - Math.min(now, begunMillis));
  }

  private void measure() {
    begunMillis = host.nowMillis();
    try (DiskFile file =
        host.disk().exists(FILE)
            ? host.disk().open(FILE)
            : host.disk().create(FILE, DiskClaim.UNLIMITED)) {
      file.write(0, new byte[1], 0, 1);
      file.sync();
      file.evict(0, PAGE_BYTES);
      file.read(0, new byte[1], 0, 1);
    } catch (UncheckedIOException _) {
      // A disk that fails is not slow. The store notices that by its own writes.
    }
    long tookMillis = host.nowMillis() - begunMillis;
    lesserMillis = Math.min(lastMillis, tookMillis);
    lastMillis = tookMillis;
    begunMillis = IDLE;
  }
}

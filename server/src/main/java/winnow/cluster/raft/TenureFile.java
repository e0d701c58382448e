package winnow.cluster.raft;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.WinnowException;
import winnow.base.wire.Envelope;

/**
 * Keeps {@link Tenures} in {@code ledger/tenures}, since all who know one may restart together. A
 * node that cannot write or read the file goes on, and counts as one whose disk was restored. For
 * the voter's loop, which never waits for the writing.
 */
final class TenureFile {
  record Kept(Map<Integer, Tenure> tenures) {}

  private static final Logger LOG = LoggerFactory.getLogger(TenureFile.class);
  private static final Envelope<Kept> FORMAT = new Envelope<>("tenures", 1, Kept.class);
  private static final String FILE = "ledger/tenures";

  private final Disk disk;
  private final Loop writer;
  private final Tenures tenures;
  private Map<Integer, Tenure> latest;
  private CompletableFuture<Boolean> written = CompletableFuture.completedFuture(true);

  /** Tells {@code tenures} what the file has. */
  TenureFile(Host host, Tenures tenures) {
    this.disk = host.disk();
    this.writer = host.loop("ledger-tenures");
    this.tenures = tenures;
    tenures.learn(read(disk));
    latest = tenures.all();
  }

  static Map<Integer, Tenure> read(Disk disk) {
    try {
      return disk.exists(FILE) ? FORMAT.open(disk.readAll(FILE)).tenures() : Map.of();
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("{} cannot be read: {}", FILE, failure.getMessage());
      return Map.of();
    }
  }

  /** Whether all that is known now could be written. If not, the next call tries again. */
  CompletableFuture<Boolean> keep() {
    Map<Integer, Tenure> known = tenures.all();
    boolean failed = !written.getNow(true);
    if (failed || !known.equals(latest)) {
      latest = known;
      written = CompletableFuture.supplyAsync(() -> write(known, failed), writer);
    }
    return written;
  }

  private boolean write(Map<Integer, Tenure> known, boolean failedBefore) {
    try {
      disk.replace(FILE, FORMAT.seal(new Kept(known)));
      return true;
    } catch (UncheckedIOException failure) {
      if (!failedBefore) {
        LOG.warn("{} cannot be written: {}", FILE, failure.getMessage());
      }
      return false;
    }
  }
}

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
  private CompletableFuture<?> written = CompletableFuture.completedFuture(true);

  /** Tells {@code tenures} what the file has. */
  TenureFile(Host host, Tenures tenures) {
    this.disk = host.disk();
    this.writer = host.loop("ledger-tenures");
    this.tenures = tenures;
    try {
      if (disk.exists(FILE)) {
        tenures.learn(FORMAT.open(disk.readAll(FILE)).tenures());
      }
    } catch (WinnowException | UncheckedIOException failure) {
      LOG.warn("{} cannot be read: {}", FILE, failure.getMessage());
    }
    latest = tenures.all();
  }

  /** Ends once all that is known now has been written, or could not be. */
  CompletableFuture<?> keep() {
    Map<Integer, Tenure> known = tenures.all();
    if (!known.equals(latest)) {
      latest = known;
      written = CompletableFuture.runAsync(() -> write(known), writer);
    }
    return written;
  }

  private void write(Map<Integer, Tenure> known) {
    try {
      disk.replace(FILE, FORMAT.seal(new Kept(known)));
    } catch (UncheckedIOException failure) {
      LOG.warn("{} cannot be written: {}", FILE, failure.getMessage());
    }
  }
}

package winnow.rows.repair;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.store.ExtentFiles;
import winnow.rows.store.FileId;

/** Slowly reads every file again, so that damage is mended while other copies are still good. */
final class Scrubber {
  private static final int REST_PER_WORK = 10;

  /** Opening a tiny file costs about what reading this much does. */
  private static final long LEAST_BYTES = 128 << 10;

  private final Host host;
  private final Ledger ledger;
  private final ExtentFiles extentFiles;
  private final Loop loop;
  private final long bytesPerSecond;
  private final long pauseMillis;
  private final Deque<FileId> left = new ArrayDeque<>();
  private @Nullable FileId segment;
  private long passStartMillis;

  /** The part of the rest after this pass that was taken between its files. */
  private long restedMillis;

  private Scrubber(Host host, Ledger ledger, ExtentFiles extentFiles) {
    this.host = host;
    this.ledger = ledger;
    this.extentFiles = extentFiles;
    this.loop = host.loop("scrub");
    this.bytesPerSecond = Math.max(1, host.settings().getLong(Setting.SCRUB_BYTES_PER_SECOND));
    this.pauseMillis = host.settings().getLong(Setting.SCRUB_PAUSE_MILLIS);
  }

  static void start(Host host, Ledger ledger, ExtentFiles extentFiles) {
    Scrubber scrubber = new Scrubber(host, ledger, extentFiles);
    scrubber.loop.after(scrubber.pauseMillis, scrubber::beginPass);
  }

  private void beginPass() {
    passStartMillis = host.nowMillis();
    restedMillis = 0;
    left.addAll(extentFiles.logs());
    next();
  }

  private void next() {
    if (left.isEmpty()) {
      segment = extentFiles.segmentAfter(segment);
    }
    FileId file = left.isEmpty() ? segment : left.remove();
    if (file == null) {
      long rest =
          REST_PER_WORK * (host.nowMillis() - passStartMillis - restedMillis) - restedMillis;
      loop.after(Math.max(pauseMillis, rest), this::beginPass);
      return;
    }
    LedgerState state = ledger.state();
    Holding holding = Holding.find(state, file.table(), file.extent());
    boolean listed =
        holding == null ? ArchiveWatch.isArchived(state, file) : FileId.of(holding).equals(file);
    long startMillis = host.nowMillis();
    long bytes = listed ? extentFiles.scrub(file, holding == null ? 0 : holding.rows()) : 0;
    long paceMillis = 1000 * Math.max(bytes, LEAST_BYTES) / bytesPerSecond;
    // A file takes longer when the disk or the processor is busy, and then others get more of them.
    long restMillis = Math.max(0, REST_PER_WORK * (host.nowMillis() - startMillis) - paceMillis);
    restedMillis += restMillis;
    loop.after(paceMillis + restMillis, this::next);
  }
}

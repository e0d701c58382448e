package winnow.rows.repair;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import winnow.base.host.Host;
import winnow.cluster.ledger.Holding;
import winnow.cluster.ledger.LedgerState;
import winnow.rows.store.FileId;
import winnow.rows.store.LocalStore;

/**
 * Deletes the files that the ledger no longer expects of this node, and notices those that have
 * vanished.
 */
final class Janitor {
  private static final long GRACE_MILLIS = 30_000;
  private static final int SWEEPS_PER_LISTING = 5;

  private final Host host;
  private final int self;
  private final LocalStore store;
  private final Map<FileId, Long> sparedUntilMillis = new HashMap<>();
  private long sweeps;

  Janitor(Host host, int self, LocalStore store) {
    this.host = host;
    this.self = self;
    this.store = store;
  }

  /** Keeps a file that is being fetched, which the ledger does not list here yet. */
  void spare(FileId file) {
    sparedUntilMillis.put(file, Long.MAX_VALUE);
  }

  /** After a failure, the entry that lists the file may still be committed. */
  void release(FileId file, boolean listed) {
    sparedUntilMillis.put(file, host.nowMillis() + (listed ? 0 : GRACE_MILLIS));
  }

  /**
   * @param state the newest one, which must include every entry committed before this process
   *     started: an older one may not know that a copy was moved here
   */
  void sweep(LedgerState state) {
    sparedUntilMillis.values().removeIf(until -> until <= host.nowMillis());
    try {
      store.shelf().trimSpares();
      for (FileId file : store.shelf().files()) {
        if (!sparedUntilMillis.containsKey(file) && !isNeeded(state, file)) {
          store.shelf().delete(file);
        }
      }
      if (sweeps++ % SWEEPS_PER_LISTING == 0) {
        store.shelf().findMissing();
      }
    } catch (UncheckedIOException failure) {
      store.health().failed(failure);
    }
  }

  private boolean isNeeded(LedgerState state, FileId file) {
    Holding holding = Holding.find(state, file.table(), file.extent());
    if (holding == null) {
      return file.extent() > state.index();
    }
    boolean holder = holding.holders().contains(self);
    if (!holding.isSegment()) {
      // Any segment of an unfrozen extent may be the one that a Freeze entry is about to name.
      return holder || file.segment();
    }
    FileId segment = FileId.of(holding);
    return holder
        && (file.equals(segment) || (!file.segment() && !store.shelf().hasSound(segment, 0)));
  }
}

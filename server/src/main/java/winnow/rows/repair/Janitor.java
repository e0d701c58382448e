package winnow.rows.repair;

import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskRoom.Use;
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
  static final long GRACE_MILLIS = 30_000;
  private static final int MIN_SWEEPS_PER_LISTING = 5;

  /** Listings grow rarer as they grow longer, so that a sweep costs the same at any age. */
  private static final int FILES_LISTED_PER_SWEEP = 200;

  private final Host host;
  private final int self;
  private final LocalStore store;
  private final ArchiveWatch archives;
  private final Consumer<FileId> onArrival;
  private final Map<FileId, Long> sparedUntilMillis = new HashMap<>();

  /** The files that are not known to be segments which the ledger lists here. */
  private final Set<FileId> watched = new LinkedHashSet<>();

  private long sweepsUntilListing;

  Janitor(
      Host host, int self, LocalStore store, ArchiveWatch archives, Consumer<FileId> onArrival) {
    this.host = host;
    this.self = self;
    this.store = store;
    this.archives = archives;
    this.onArrival = onArrival;
  }

  /** Keeps a file that is being fetched, which the ledger does not list here yet. */
  void spare(FileId file) {
    sparedUntilMillis.put(file, Long.MAX_VALUE);
  }

  /** After a failure, the entry that lists the file may still be committed. */
  void release(FileId file, boolean listed) {
    sparedUntilMillis.put(file, host.nowMillis() + (listed ? 0 : GRACE_MILLIS));
  }

  /** Says that what the ledger expects of a file may have changed. */
  void watch(FileId file) {
    watched.add(file);
  }

  /**
   * @param state the newest one, which must include every entry committed before this process
   *     started: an older one may not know that a copy was moved here
   */
  void sweep(LedgerState state) {
    sparedUntilMillis.values().removeIf(until -> until <= host.nowMillis());
    try {
      store.extentFiles().trimSpares(!store.health().room().allows(Use.COPY));
      watched.removeIf(file -> settle(state, file));
      store
          .extentFiles()
          .takeArrivals(
              file -> {
                onArrival.accept(file);
                if (!settle(state, file)) {
                  watched.add(file);
                }
              });
      if (sweepsUntilListing-- == 0) {
        store.extentFiles().findMissing();
        sweepsUntilListing =
            Math.max(
                MIN_SWEEPS_PER_LISTING - 1, store.extentFiles().count() / FILES_LISTED_PER_SWEEP);
      }
    } catch (UncheckedIOException failure) {
      store.health().failed(failure);
    }
  }

  /** Deletes a file that is not needed, and says whether it needs no more watching. */
  private boolean settle(LedgerState state, FileId file) {
    if (sparedUntilMillis.containsKey(file) || store.dropped().find(file.table()) != null) {
      return false;
    }
    if (ArchiveWatch.isArchived(state, file)) {
      archives.doubt(file.table());
      return true;
    }
    Holding holding = Holding.find(state, file.table(), file.extent());
    if (!isNeeded(state, file, holding)) {
      store.extentFiles().delete(file);
      return true;
    }
    boolean listed = holding != null && holding.isSegment() && file.segment();
    if (listed) {
      store.extentFiles().noteListed(file);
    }
    return listed;
  }

  private boolean isNeeded(LedgerState state, FileId file, @Nullable Holding holding) {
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
        && (file.equals(segment) || (!file.segment() && !store.extentFiles().hasSound(segment, 0)));
  }
}

package winnow.door.bucket;

import io.micrometer.core.instrument.Gauge;
import java.time.Duration;
import java.util.HashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.SqlState;
import winnow.base.row.Table;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.LedgerState;
import winnow.cluster.ledger.Storage;
import winnow.cluster.ledger.StorageCommand;
import winnow.rows.freeze.SegmentWorkers;
import winnow.rows.store.Buckets;
import winnow.rows.store.LocalStore;

/** Has the leader try for a checkpoint at each interval, and tell the ledger when it fails. */
public final class Checkpointer {
  private static final Logger LOG = LoggerFactory.getLogger(Checkpointer.class);
  private static final long LOOK_MILLIS = 1_000;
  private static final long RETRY_MILLIS = 5_000;

  /** A checkpoint may be this many intervals old, and at least a minute, before an alarm. */
  private static final int LATE_INTERVALS = 3;

  private static final long LEAST_LATE_MILLIS = 60_000;

  /** This node's time as the leader, with one storage. */
  private final class Spell {
    final long storage;
    final PieceUploads.Context uploads =
        new PieceUploads.Context(host, ledger, loop, holder, new HashMap<>(), this::noteSetback);
    long dueMillis = host.nowMillis();
    long succeededMillis = host.nowMillis();
    boolean busy;
    boolean hasHadSetback;
    CompletableFuture<?> cooling = CompletableFuture.completedFuture(true);

    Spell(long storage) {
      this.storage = storage;
    }

    /** Asking each holder of a silent store in turn takes minutes, so the first failure shows. */
    private void noteSetback(WinnowException failure) {
      Storage current = ledger.state().storage();
      if (!hasHadSetback
          && current != null
          && current.id() == storage
          && current.trouble() == null) {
        hasHadSetback = true;
        report(current, failure, host.nowMillis() - succeededMillis);
      }
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final Buckets buckets;
  private final ToLongFunction<Table> pastKeepLocal;
  private final Supplier<CompletableFuture<?>> settleTimes;
  private final Loop loop;
  private final PieceHolder holder;
  private final long intervalMillis;
  private @Nullable Spell spell;

  private Checkpointer(
      Host host,
      Ledger ledger,
      LocalStore store,
      SegmentWorkers workers,
      Buckets buckets,
      ToLongFunction<Table> pastKeepLocal,
      Supplier<CompletableFuture<?>> settleTimes) {
    this.pastKeepLocal = pastKeepLocal;
    this.host = host;
    this.ledger = ledger;
    this.buckets = buckets;
    this.settleTimes = settleTimes;
    loop = host.loop("checkpoints");
    holder = new PieceHolder(host, ledger, store, workers, buckets, loop);
    intervalMillis = host.settings().getLong(Setting.STORAGE_CHECKPOINT_MILLIS);
  }

  /**
   * Starts this node's part as a leader and as a holder.
   *
   * @param pastKeepLocal gives a watermark below which a table's rows may go cold
   * @param settleTimes fixes the watermark of every time up to now
   */
  public static void start(
      Host host,
      Ledger ledger,
      LocalStore store,
      SegmentWorkers workers,
      Buckets buckets,
      ToLongFunction<Table> pastKeepLocal,
      Supplier<CompletableFuture<?>> settleTimes) {
    store.readColdRowsFrom(host, buckets);
    Checkpointer checkpointer =
        new Checkpointer(host, ledger, store, workers, buckets, pastKeepLocal, settleTimes);
    checkpointer.holder.serve();
    checkpointer.loop.every(
        Math.clamp(checkpointer.intervalMillis / 4, 1, LOOK_MILLIS), checkpointer::look);
    Gauge.builder("winnow.storage.checkpoint.age.seconds", checkpointer::ageSeconds)
        .register(host.meters());
  }

  /** What an operator has to know if the backup has fallen behind. */
  public static Optional<String> alarm(Host host, LedgerState state) {
    Storage storage = state.storage();
    if (storage == null) {
      return Optional.empty();
    }
    long age = storage.ageMillis(host.wallMillis());
    Storage.Trouble trouble = storage.trouble();
    if (age <= lateMillis(host) && (trouble == null || !trouble.lasting())) {
      return Optional.empty();
    }
    return Optional.of(
        "the bucket has had no checkpoint of this cluster for %s s%s"
            .formatted(
                Duration.ofMillis(age).toSeconds(), trouble == null ? "" : ": " + trouble.text()));
  }

  private static long lateMillis(Host host) {
    return Math.max(
        LEAST_LATE_MILLIS,
        LATE_INTERVALS * host.settings().getLong(Setting.STORAGE_CHECKPOINT_MILLIS));
  }

  private double ageSeconds() {
    Storage storage = ledger.state().storage();
    return storage == null ? 0 : storage.ageMillis(host.wallMillis()) / 1000.0;
  }

  private void look() {
    Storage storage = ledger.state().storage();
    if (storage == null || !ledger.leads()) {
      spell = null;
      return;
    }
    Spell now = spell != null && spell.storage == storage.id() ? spell : new Spell(storage.id());
    spell = now;
    if (now.busy || host.nowMillis() < now.dueMillis) {
      return;
    }
    now.busy = true;
    now.hasHadSetback = false;
    now.dueMillis = host.nowMillis() + intervalMillis;
    Callbacks.on(
        loop,
        buckets
            .open(storage)
            .thenCompose(
                bucket -> new CheckpointTry(now.uploads, storage, bucket).run(settleTimes)),
        recorded -> {
          now.busy = false;
          now.succeededMillis = host.nowMillis();
          now.uploads.savedSegments().clear();
          if (now.cooling.isDone()) {
            now.cooling = new Cooling(now.uploads, storage.id(), recorded).run(pastKeepLocal);
          }
        },
        failure -> {
          now.busy = false;
          now.dueMillis = host.nowMillis() + Math.min(intervalMillis, RETRY_MILLIS);
          if (now.equals(spell)) {
            report(storage, failure, host.nowMillis() - now.succeededMillis);
          }
        });
  }

  /** The time is the leader's own count, so that wrong clocks cannot hide an outage. */
  private void report(Storage storage, WinnowException failure, long failingMillis) {
    boolean isLoss = failure.state().equals(BucketScrub.LOST);
    var trouble =
        new Storage.Trouble(
            failure.getMessage() + (failure.hint() == null ? "" : ". " + failure.hint()),
            isLoss
                || failure.state().equals(SqlState.WRONG_STATE)
                || failingMillis > lateMillis(host),
            isLoss);
    if (storage.takes(trouble)) {
      LOG.warn(
          "A checkpoint has to wait: {}",
          trouble.text(),
          failure.state().equals(SqlState.INTERNAL) ? failure : null);
      var _ =
          ledger.propose(
              new StorageCommand.NoteTrouble(storage.id(), storage.last().number(), trouble));
    }
  }
}

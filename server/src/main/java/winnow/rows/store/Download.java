package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;

/**
 * One file on its way to this node. A log goes on from the next source where the last one failed,
 * so copies that are damaged in different blocks still yield a whole one. A segment starts again.
 * It fails with {@code DATA_CORRUPTED} only if the copy of every source is damaged or missing.
 */
final class Download {
  private static final long TIMEOUT_MILLIS = 5_000;

  /** The rate falls to one part in this many while feeds wait at either end, or for slow rounds. */
  private static final int YIELDING_FACTOR = 8;

  /**
   * @param asItIs whether the best of all copies of a segment is kept, even if it is damaged
   */
  record Order(
      FileId file, int rows, List<Integer> sources, Throttle throttle, Use use, boolean asItIs) {}

  /** A whole download of a damaged segment. */
  private record Remains(Draft draft, long values, long bytes) {
    boolean isBetterThan(Remains other) {
      return values != other.values ? values > other.values : bytes > other.bytes;
    }
  }

  private final Host host;
  private final Ledger ledger;
  private final Loop loop;
  private final ExtentFiles extentFiles;
  private final LogOrigins origins;
  private final DiskHealth health;
  private final Order order;
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private @Nullable Draft draft;
  private @Nullable ExtentLog log;
  private @Nullable Remains best;
  private @Nullable WinnowException passingFailure;
  private long position;
  private long segmentBytes;
  private long askedAtMillis;
  private int source;
  private int failuresInARow;

  Download(
      Host host,
      Ledger ledger,
      Loop loop,
      ExtentFiles extentFiles,
      LogOrigins origins,
      DiskHealth health,
      Order order) {
    this.host = host;
    this.ledger = ledger;
    this.loop = loop;
    this.extentFiles = extentFiles;
    this.origins = origins;
    this.health = health;
    this.order = order;
  }

  CompletableFuture<Boolean> start() {
    loop.execute(this::pull);
    return done;
  }

  private void pull() {
    askedAtMillis = host.nowMillis();
    long logBytes = log == null ? 0 : log.sizeBytes();
    Transfers.Pull pull = new Transfers.Pull(order.file, position, order.rows, logBytes);
    Callbacks.on(
        loop,
        host.network()
            .call(order.sources.get(source), pull, host.patience().millis(TIMEOUT_MILLIS)),
        chunk -> attempt(() -> receive(chunk)),
        this::tryNextSource);
  }

  private void receive(Transfers.Chunk chunk) {
    if (order.file.segment() && position > 0 && chunk.end() != segmentBytes) {
      throw new WinnowException(SqlState.UNAVAILABLE, "the source's copy has become a stub");
    }
    segmentBytes = chunk.end();
    long length = chunk.parts().stream().mapToLong(part -> part.length).sum();
    Draft target = store(chunk.parts());
    boolean yields = chunk.busy() || health.delaysFeeds() || host.patience().strainMillis() > 0;
    long charged = yields ? YIELDING_FACTOR * length : length;
    long pause = order.throttle.pauseAfter(charged, askedAtMillis, host.nowMillis());
    if (position < chunk.end()) {
      loop.after(pause, this::pull);
      return;
    }
    if (order.asItIs) {
      keepIfBest(target);
      loop.after(pause, this::salvageFromNextSource);
      return;
    }
    long stubEnd = order.file.segment() ? SharedFile.verifySegment(target.reopen(), order.file) : 0;
    if (extentFiles.isFreed(order.file, stubEnd)) {
      install(target, stubEnd, pause);
    } else {
      // The source may know of an expiry before this node does.
      Callbacks.on(
          loop,
          ledger.read(),
          _ -> attempt(() -> install(target, stubEnd, pause)),
          this::tryNextSource);
    }
  }

  private void install(Draft whole, long stubEnd, long pauseMillis) {
    extentFiles.requireFreed(order.file, stubEnd);
    if (!order.file.segment()) {
      origins.note(order.file.extent());
    }
    extentFiles.install(whole, order.file);
    discard();
    loop.after(pauseMillis, () -> done.complete(true));
  }

  private void attempt(Runnable step) {
    try {
      step.run();
    } catch (UncheckedIOException failure) {
      health.failed(failure);
      fail(WinnowException.of(failure));
    } catch (WinnowException failure) {
      // No other source helps a disk that has refused a write, perhaps in the middle of a block.
      if (failure.state().equals(SqlState.IO_ERROR)) {
        fail(failure);
      } else {
        tryNextSource(failure);
      }
    }
  }

  private Draft store(List<byte[]> parts) {
    if (draft == null) {
      draft = extentFiles.draft(health.claim(order.use));
      log = order.file.segment() ? null : ExtentLog.create(order.file.extent(), draft);
    }
    if (log == null) {
      for (byte[] part : parts) {
        draft.write(position, part, 0, part.length);
        position += part.length;
      }
    } else {
      log.append(parts);
      if (log.rows() == position) {
        throw new WinnowException(SqlState.DATA_CORRUPTED, "the source's log does not go on");
      }
      position = log.rows();
      failuresInARow = 0;
      passingFailure = null;
    }
    return draft;
  }

  private void keepIfBest(Draft whole) {
    Remains copy =
        new Remains(whole, SharedFile.readableValues(whole.reopen(), order.file), position);
    if (best == null || copy.isBetterThan(best)) {
      discardBest();
      best = copy;
      draft = null;
    }
  }

  private void salvageFromNextSource() {
    discard();
    if (++source < order.sources.size()) {
      pull();
    } else if (best == null) {
      fail(new WinnowException(SqlState.DATA_CORRUPTED, "no holder has " + order.file.path()));
    } else {
      try {
        extentFiles.install(best.draft, order.file);
        extentFiles.markDamaged(order.file, "no holder had a sound copy");
        discardBest();
        done.complete(true);
      } catch (UncheckedIOException failure) {
        health.failed(failure);
        fail(WinnowException.of(failure));
      }
    }
  }

  private void tryNextSource(WinnowException failure) {
    boolean passing = !failure.state().equals(SqlState.DATA_CORRUPTED);
    if (order.asItIs) {
      if (passing) {
        fail(failure);
      } else {
        salvageFromNextSource();
      }
      return;
    }
    if (passing) {
      passingFailure = failure;
    }
    if (++failuresInARow >= order.sources.size()) {
      fail(Objects.requireNonNullElse(passingFailure, failure));
      return;
    }
    source = (source + 1) % order.sources.size();
    if (order.file.segment()) {
      discard();
    }
    pull();
  }

  private void fail(WinnowException failure) {
    discard();
    discardBest();
    done.completeExceptionally(failure);
  }

  private void discardBest() {
    if (best != null) {
      best.draft.close();
    }
    best = null;
  }

  private void discard() {
    if (draft != null) {
      draft.close();
    }
    draft = null;
    log = null;
    position = 0;
  }
}

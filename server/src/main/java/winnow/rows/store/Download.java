package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * One file on its way to this node. A log goes on from the next source where the last one failed,
 * so copies that are damaged in different blocks still yield a whole one. A segment starts again.
 * It fails with {@code DATA_CORRUPTED} only if the copy of every source is damaged or missing.
 */
final class Download {
  private static final long TIMEOUT_MILLIS = 5_000;

  /** The rate falls to one part in this many while feeds wait at either end. */
  private static final int YIELDING_FACTOR = 8;

  /**
   * @param asItIs whether a segment is kept even if it is damaged
   */
  record Order(FileId file, int rows, List<Integer> sources, Throttle throttle, boolean asItIs) {}

  private final Host host;
  private final Loop loop;
  private final Shelf shelf;
  private final LogOrigins origins;
  private final DiskHealth health;
  private final Order order;
  private final CompletableFuture<Boolean> done = new CompletableFuture<>();
  private @Nullable Draft draft;
  private @Nullable ExtentLog log;
  private @Nullable WinnowException passingFailure;
  private long position;
  private long askedAtMillis;
  private int source;
  private int failuresInARow;

  Download(Host host, Loop loop, Shelf shelf, LogOrigins origins, DiskHealth health, Order order) {
    this.host = host;
    this.loop = loop;
    this.shelf = shelf;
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
        this::receive,
        this::tryNextSource);
  }

  private void receive(Transfers.Chunk chunk) {
    try {
      long length = chunk.parts().stream().mapToLong(part -> part.length).sum();
      Draft target = store(chunk.parts(), length);
      long charged = chunk.busy() || health.delaysFeeds() ? YIELDING_FACTOR * length : length;
      long pause = order.throttle.pauseAfter(charged, askedAtMillis, host.nowMillis());
      if (position < chunk.end()) {
        loop.after(pause, this::pull);
        return;
      }
      if (!order.file.segment()) {
        origins.note(order.file.extent());
      } else if (!order.asItIs) {
        SharedFile.verifySegment(target.reopen(), order.file);
      }
      shelf.install(target, order.file);
      if (order.asItIs) {
        shelf.markDamaged(order.file, "no holder had a sound copy");
      }
      discard();
      loop.after(pause, () -> done.complete(true));
    } catch (UncheckedIOException failure) {
      health.failed(failure);
      fail(WinnowException.of(failure));
    } catch (WinnowException failure) {
      tryNextSource(failure);
    }
  }

  private Draft store(List<byte[]> parts, long length) {
    health.reserve(length);
    if (draft == null) {
      draft = shelf.draft();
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
    }
    return draft;
  }

  private void tryNextSource(WinnowException failure) {
    if (!failure.state().equals(SqlState.DATA_CORRUPTED)) {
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
    done.completeExceptionally(failure);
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

package winnow.rows.store;

import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import winnow.base.host.Callbacks;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.Storage;

/**
 * Reads ranges of cold segments from the bucket, within a node's limits on requests and heap. Small
 * ones go first, so that look-ups wait for no scan. For one loop.
 */
final class RangeFetcher {
  private static final int MOST_REQUESTS = 64;
  private static final int MOST_WITH_LARGE = 32;
  static final int SMALL_BYTES = 2 * CachedObject.PAGE_BYTES;

  /** Their buffers take this part of the heap, out of what its shares leave. */
  private static final int HEAP_PARTS = 128;

  /** By then, whoever asked has given up. */
  private static final long STALE_MILLIS = 20_000;

  private record Wanted(
      FileId segment,
      long position,
      int length,
      long askedMillis,
      Consumer<byte[]> arrived,
      Consumer<WinnowException> failed) {}

  private final Host host;
  private final Ledger ledger;
  private final Buckets buckets;
  private final Loop loop;
  private final Runnable onBytes;
  private final Queue<Wanted> small = new ArrayDeque<>();
  private final Queue<Wanted> large = new ArrayDeque<>();
  private int requests;
  private long requestedBytes;

  /**
   * @param onBytes runs, on any thread, when a part of a range has come
   */
  RangeFetcher(Host host, Ledger ledger, Buckets buckets, Loop loop, Runnable onBytes) {
    this.onBytes = onBytes;
    this.host = host;
    this.ledger = ledger;
    this.buckets = buckets;
    this.loop = loop;
  }

  static WinnowException damaged(FileId segment) {
    return new WinnowException(
        SqlState.DATA_CORRUPTED,
        "the object " + segment.path() + " is missing or damaged in the bucket",
        "It has cold rows. Put it back, as from an earlier version or a replica.");
  }

  /** One of the two runs on the loop. Only a missing or short object is DATA_CORRUPTED. */
  void fetch(
      FileId segment,
      long position,
      int length,
      Consumer<byte[]> arrived,
      Consumer<WinnowException> failed) {
    (length <= SMALL_BYTES ? small : large)
        .add(new Wanted(segment, position, length, host.nowMillis(), arrived, failed));
    sendSome();
  }

  private void sendSome() {
    long mostBytes = host.memoryBytes() / HEAP_PARTS;
    while (!small.isEmpty() && requests < MOST_REQUESTS && requestedBytes <= mostBytes) {
      send(small.remove());
    }
    while (!large.isEmpty() && requests < MOST_WITH_LARGE && requestedBytes <= mostBytes * 3 / 4) {
      send(large.remove());
    }
  }

  private void send(Wanted wanted) {
    requests++;
    requestedBytes += wanted.length;
    Callbacks.on(
        loop,
        read(wanted),
        found -> {
          if (found.isPresent() && found.get().length == wanted.length) {
            wanted.arrived.accept(found.get());
          } else {
            wanted.failed.accept(damaged(wanted.segment));
          }
          ended(wanted);
        },
        failure -> {
          wanted.failed.accept(new WinnowException(SqlState.UNAVAILABLE, failure.getMessage()));
          ended(wanted);
        });
  }

  private CompletableFuture<Optional<byte[]>> read(Wanted wanted) {
    Storage storage = ledger.state().storage();
    if (storage == null || host.nowMillis() - wanted.askedMillis > STALE_MILLIS) {
      return CompletableFuture.failedFuture(
          new WinnowException(
              SqlState.UNAVAILABLE, storage == null ? "no storage is set" : "the store is behind"));
    }
    host.meters().counter("winnow.storage.cold.requests").increment();
    return buckets
        .open(storage.coldSource())
        .thenCompose(
            bucket -> bucket.read(wanted.segment.path(), wanted.position, wanted.length, onBytes));
  }

  private void ended(Wanted wanted) {
    requests--;
    requestedBytes -= wanted.length;
    sendSome();
  }
}

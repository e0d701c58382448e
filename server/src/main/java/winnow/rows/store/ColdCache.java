package winnow.rows.store;

import io.micrometer.core.instrument.Gauge;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.base.host.Setting;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Ledger;
import winnow.cluster.ledger.catalog.Catalog;

/**
 * The pages of cold segments that this node has on its disk, up to a cap. The segments that were
 * used longest ago go first, and a start empties it. Safe from any thread.
 */
final class ColdCache {
  private static final int PAGES_PER_REQUEST = 16;
  private static final long MOST_WAVE_BYTES = 16 << 20;
  private static final long TIDY_MILLIS = 2_000;

  /** It begins with the first cold read. */
  private record Running(Loop loop, RangeFetcher fetcher) {}

  private final Host host;
  private final Ledger ledger;
  private final Buckets buckets;
  private final ExtentFiles extentFiles;
  private final DiskHealth health;
  private final long capBytes;
  private final Map<FileId, CachedObject> objects = new LinkedHashMap<>(16, 0.75f, true);

  /** The first may pass the cap, or reads that each hold a part of it would wait for each other. */
  private final SequencedSet<Object> readers = new LinkedHashSet<>();

  private @Nullable Running running;
  private volatile long usedBytes;
  private volatile long silentSinceMillis = Long.MAX_VALUE;
  private int requests;

  ColdCache(Host host, Ledger ledger, Buckets buckets, ExtentFiles extentFiles, DiskHealth health) {
    this.host = host;
    this.ledger = ledger;
    this.buckets = buckets;
    this.extentFiles = extentFiles;
    this.health = health;
    capBytes = host.settings().getLong(Setting.STORAGE_CACHE_BYTES);
    Gauge.builder("winnow.storage.cache.bytes", () -> usedBytes).register(host.meters());
  }

  long nowMillis() {
    return host.nowMillis();
  }

  Loop loop() {
    return running().loop;
  }

  /** For how long this node has had requests out, and no bytes from the store. */
  long silenceMillis() {
    long now = host.nowMillis();
    return now - Math.min(now, silentSinceMillis);
  }

  /** How much a read may ask for before it waits. */
  long waveBytes() {
    return Math.clamp(capBytes / 8, CachedObject.PAGE_BYTES, MOST_WAVE_BYTES);
  }

  /** Whether some rows below a number can still be read. */
  boolean isLive(long table, long endSeq) {
    Catalog catalog = ledger.state().catalog();
    return catalog.table(table) != null && endSeq > catalog.floorOf(table).freed();
  }

  /** Keeps a segment's pages until the reader {@link #leave leaves}. */
  synchronized CachedObject pin(Object reader, FileId id, long sizeBytes, long endSeq) {
    readers.add(reader);
    CachedObject object = objects.computeIfAbsent(id, _ -> new CachedObject(id, sizeBytes, endSeq));
    object.pins++;
    return object;
  }

  synchronized void leave(Object reader, Collection<CachedObject> pinned) {
    readers.remove(reader);
    pinned.forEach(this::unpin);
  }

  /**
   * Begins to fetch those of some pages that are neither here nor coming, if there is room for
   * them.
   *
   * @param awaited gets the requests that bring them
   * @return how many bytes it has asked for
   */
  synchronized long fetch(
      Object reader, CachedObject object, BitSet pages, Set<CompletableFuture<?>> awaited) {
    BitSet missing = new BitSet();
    for (int page : pages.stream().toArray()) {
      CompletableFuture<?> request = object.coming.get(page);
      if (request != null) {
        awaited.add(request);
      } else if (!object.has(page)) {
        missing.set(page);
      }
    }
    long bytes =
        missing.stream().mapToLong(page -> object.startOf(page + 1) - object.startOf(page)).sum();
    // Scans leave some room, so that look-ups do not wait for them.
    long mostBytes = bytes <= RangeFetcher.SMALL_BYTES ? capBytes : capBytes - waveBytes();
    evict(_ -> true, () -> usedBytes + bytes > mostBytes);
    if (usedBytes + bytes > mostBytes && !reader.equals(readers.getFirst())) {
      return 0;
    }
    for (int first = missing.nextSetBit(0), end; first >= 0; first = missing.nextSetBit(end)) {
      end = Math.min(missing.nextClearBit(first), first + PAGES_PER_REQUEST);
      awaited.add(request(object, first, end));
    }
    return bytes;
  }

  private CompletableFuture<?> request(CachedObject object, int first, int end) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    int length = (int) (object.startOf(end) - object.startOf(first));
    for (int page = first; page < end; page++) {
      object.coming.put(page, done);
    }
    object.pins++;
    charge(object, length);
    if (requests++ == 0) {
      silentSinceMillis = host.nowMillis();
    }
    Running parts = running();
    parts.loop.execute(
        () ->
            parts.fetcher.fetch(
                object.id,
                object.startOf(first),
                length,
                bytes -> settle(object, done, length, keep(object, first, bytes)),
                failure -> settle(object, done, length, failure)));
    return done;
  }

  private void noteBytes() {
    silentSinceMillis = host.nowMillis();
  }

  /** Gives the reason if the disk does not take them. */
  private @Nullable WinnowException keep(CachedObject object, int firstPage, byte[] bytes) {
    noteBytes();
    host.meters().counter("winnow.storage.cold.bytes").increment(bytes.length);
    try {
      object.add(firstPage, bytes, () -> extentFiles.draft(health.claim(Use.COPY)));
      return null;
    } catch (WinnowException | UncheckedIOException failure) {
      evict(_ -> true, () -> true);
      return WinnowException.of(failure);
    }
  }

  private void settle(
      CachedObject object,
      CompletableFuture<Boolean> request,
      int length,
      @Nullable WinnowException failure) {
    synchronized (this) {
      object.coming.values().removeIf(request::equals);
      if (--requests == 0) {
        silentSinceMillis = Long.MAX_VALUE;
      }
      charge(object, failure == null ? 0 : -length);
      unpin(object);
    }
    if (failure == null) {
      request.complete(true);
    } else {
      request.completeExceptionally(failure);
    }
  }

  private synchronized void charge(CachedObject object, long bytes) {
    object.chargedBytes += bytes;
    usedBytes = usedBytes + bytes;
  }

  private void unpin(CachedObject object) {
    if (--object.pins == 0 && !object.isWorthKeeping()) {
      objects.remove(object.id);
      discard(object);
    }
  }

  private synchronized void evict(Predicate<CachedObject> mayGo, BooleanSupplier goesOn) {
    for (Iterator<CachedObject> all = objects.values().iterator();
        all.hasNext() && goesOn.getAsBoolean(); ) {
      CachedObject object = all.next();
      if (object.pins == 0 && mayGo.test(object)) {
        all.remove();
        discard(object);
      }
    }
  }

  private void discard(CachedObject object) {
    charge(object, -object.chargedBytes);
    loop().execute(object::discard);
  }

  private synchronized Running running() {
    if (running == null) {
      Loop loop = host.loop("cold-cache");
      loop.every(TIDY_MILLIS, this::tidy);
      running = new Running(loop, new RangeFetcher(host, ledger, buckets, loop, this::noteBytes));
    }
    return running;
  }

  private void tidy() {
    boolean isFull = !health.room().allows(Use.COPY);
    evict(
        object -> isFull || usedBytes > capBytes || !isLive(object.id.table(), object.endSeq),
        () -> true);
  }
}

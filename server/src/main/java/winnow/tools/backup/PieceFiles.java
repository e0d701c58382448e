package winnow.tools.backup;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import winnow.base.bucket.ObjectStore;
import winnow.base.host.DiskFile;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.door.bucket.HashedObjects;
import winnow.door.bucket.SavedItem.Piece;
import winnow.rows.segment.Segment;

/**
 * Opens a bucket's pieces as segments, which check each byte as they do on a node's disk. They are
 * read by ranges, through one cache. Safe from any thread.
 */
final class PieceFiles {
  private static final int PAGE_BYTES = 512 << 10;
  private static final long MOST_CACHED_BYTES = 1L << 30;
  private static final int AT_ONCE = 16;

  private record Page(String object, long position, int length) {}

  /** A failure is a value, or the cache would log it. */
  private record Fetched(byte[] bytes, Optional<WinnowException> failure) {}

  private final AsyncLoadingCache<Page, Fetched> pages;

  PieceFiles(ObjectStore store) {
    pages =
        Caffeine.newBuilder()
            .maximumWeight(Math.min(MOST_CACHED_BYTES, Runtime.getRuntime().maxMemory() / 4))
            .weigher((Page page, Fetched _) -> page.length)
            .buildAsync((page, _) -> fetch(store, page));
  }

  private static CompletableFuture<Fetched> fetch(ObjectStore store, Page page) {
    return store
        .read(page.object, page.position, page.length)
        .thenApply(
            found ->
                found
                    .filter(bytes -> bytes.length == page.length)
                    .map(bytes -> new Fetched(bytes, Optional.empty()))
                    .orElseThrow(() -> HashedObjects.missingOrDamaged(page.object)))
        .exceptionally(
            failure -> new Fetched(new byte[0], Optional.of(WinnowException.of(failure))));
  }

  /** It holds nothing that would have to be closed. */
  Segment open(Piece piece) {
    Segment segment = reading(piece, () -> Segment.openUnmapped(new PagedFile(piece)));
    if (segment.checksum() != piece.checksum()) {
      throw HashedObjects.missingOrDamaged(piece.name());
    }
    return segment;
  }

  /** Opens several at once, and gives each to an action on a thread of its own. */
  void forEach(List<Piece> pieces, BiConsumer<Piece, Segment> action) {
    pieces.stream()
        .gather(
            Gatherers.mapConcurrent(
                AT_ONCE,
                piece ->
                    reading(
                        piece,
                        () -> {
                          action.accept(piece, open(piece));
                          return true;
                        })))
        .forEach(_ -> {});
  }

  /** Runs a read, and names the object if that meets damage. */
  <T> T reading(Piece piece, Supplier<T> read) {
    try {
      return read.get();
    } catch (WinnowException failure) {
      throw failure.state().equals(SqlState.DATA_CORRUPTED)
          ? HashedObjects.missingOrDamaged(piece.name())
          : failure;
    }
  }

  /** An outage leaves it as a coded error, which a segment does not take for damage. */
  private final class PagedFile implements DiskFile {
    private final String object;
    private final long size;

    PagedFile(Piece piece) {
      object = piece.name();
      size = piece.bytes();
    }

    @Override
    public long size() {
      return size;
    }

    @Override
    public void read(long position, ByteBuffer into) {
      for (long at = position; into.hasRemaining(); ) {
        long start = at - at % PAGE_BYTES;
        Page page = new Page(object, start, (int) Math.min(PAGE_BYTES, size - start));
        Fetched fetched = WinnowException.await(pages.get(page));
        if (fetched.failure.isPresent()) {
          throw fetched.failure.get();
        }
        int count = (int) Math.min(into.remaining(), start + page.length - at);
        into.put(fetched.bytes, (int) (at - start), count);
        at += count;
      }
    }

    @Override
    public void write(long position, ByteBuffer from) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void sync() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void truncate(long shorter) {
      throw new UnsupportedOperationException();
    }

    @Override
    public MemorySegment map() {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }
}

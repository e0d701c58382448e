package winnow.rows.store;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The pages of one cold segment that have been fetched, in a draft, in the order in which they
 * came. No byte of it is written twice, so readers need no lock.
 */
final class CachedObject {
  static final int PAGE_BYTES = 64 << 10;

  final FileId id;
  final long sizeBytes;
  final long endSeq;

  // Guarded by the cache.
  final Map<Integer, CompletableFuture<?>> coming = new HashMap<>();
  long chargedBytes;
  int pins;

  /** Where the draft has each page. */
  private final Map<Integer, Long> positions = new ConcurrentHashMap<>();

  private volatile @Nullable Draft draft;
  private volatile boolean hasWaste;
  private long draftBytes;

  CachedObject(FileId id, long sizeBytes, long endSeq) {
    this.id = id;
    this.sizeBytes = sizeBytes;
    this.endSeq = endSeq;
  }

  static int pageOf(long position) {
    return (int) (position / PAGE_BYTES);
  }

  /** The page after those that hold the bytes before a position. */
  static int pageAfter(long end) {
    return (int) Math.ceilDiv(end, PAGE_BYTES);
  }

  long startOf(int page) {
    return Math.min(sizeBytes, (long) page * PAGE_BYTES);
  }

  boolean has(int page) {
    return positions.containsKey(page);
  }

  /** False if a page is missing. */
  boolean read(long position, byte[] into, int length) {
    for (int done = 0, count; done < length; done += count) {
      Long start = positions.get(pageOf(position + done));
      if (start == null) {
        return false;
      }
      int skipped = (int) ((position + done) % PAGE_BYTES);
      count = Math.min(length - done, PAGE_BYTES - skipped);
      requireNonNull(draft).read(start + skipped, into, done, count);
    }
    return true;
  }

  /** For the cache's loop. */
  void add(int firstPage, byte[] pages, Supplier<Draft> drafts) {
    Draft known = draft;
    Draft file = known == null ? drafts.get() : known;
    draft = file;
    file.writeLazily(draftBytes, ByteBuffer.wrap(pages));
    for (int at = 0; at < pages.length; at += PAGE_BYTES) {
      positions.put(firstPage + pageOf(at), draftBytes + at);
    }
    draftBytes += pages.length;
  }

  void forget(long start, long end) {
    hasWaste = true;
    for (int page = pageOf(start); page < pageAfter(end); page++) {
      positions.remove(page);
    }
  }

  boolean isWorthKeeping() {
    return !hasWaste && !positions.isEmpty();
  }

  /** For the cache's loop, once nobody reads it. */
  void discard() {
    Draft file = draft;
    if (file != null) {
      file.close();
    }
  }
}

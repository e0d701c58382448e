package winnow.rows.store;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Bounds the heap that open segments take, and their number, since each may have a mapping. */
final class OpenSegments {
  private final int limit;
  private final long maxBytes;

  /** With the heap that each takes, in the order in which they are asked to close. */
  private final SequencedMap<SharedFile, Long> open = new LinkedHashMap<>();

  private long bytes;

  OpenSegments(int limit, long maxBytes) {
    this.limit = limit;
    this.maxBytes = maxBytes;
  }

  /** Notes that a segment is open, and what it takes now. */
  synchronized void weigh(SharedFile segment, long heapBytes) {
    Long before = open.put(segment, heapBytes);
    bytes += heapBytes - (before == null ? 0 : before);
  }

  synchronized void closed(SharedFile segment) {
    Long before = open.remove(segment);
    bytes -= before == null ? 0 : before;
  }

  /** Closing can be slow, so it is left to {@link #trim} unless that falls far behind. */
  void makeRoom() {
    trimTo(2L * limit, maxBytes);
  }

  void trim() {
    trimTo(limit, maxBytes / 4 * 3);
  }

  /** A segment that is in use stays, and one that was used lately gets another turn. */
  private void trimTo(long size, long sizeBytes) {
    for (int turns = 2 * count(); turns > 0; turns--) {
      SharedFile oldest;
      synchronized (this) {
        if (open.size() <= size && bytes <= sizeBytes) {
          return;
        }
        oldest = open.firstEntry().getKey();
        open.putLast(oldest, open.firstEntry().getValue());
      }
      oldest.rest();
    }
  }

  private synchronized int count() {
    return open.size();
  }
}

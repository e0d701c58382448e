package winnow.rows.store;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Bounds the segments that are open, each of which takes heap and perhaps a mapping. */
final class OpenSegments {
  private final int limit;

  /** In the order in which they are asked to close. */
  private final SequencedSet<SharedFile> open = new LinkedHashSet<>();

  OpenSegments(int limit) {
    this.limit = limit;
  }

  synchronized void opened(SharedFile segment) {
    open.add(segment);
  }

  synchronized void closed(SharedFile segment) {
    open.remove(segment);
  }

  /** Closing can be slow, so it is left to {@link #trim} unless that falls far behind. */
  void makeRoom() {
    trimTo(2L * limit);
  }

  void trim() {
    trimTo(limit);
  }

  /** A segment that is in use stays, and one that was used lately gets another turn. */
  private void trimTo(long size) {
    for (int turns = 2 * count(); turns > 0; turns--) {
      SharedFile oldest;
      synchronized (this) {
        if (open.size() <= size) {
          return;
        }
        oldest = open.getFirst();
        open.addLast(oldest);
      }
      oldest.rest();
    }
  }

  private synchronized int count() {
    return open.size();
  }
}

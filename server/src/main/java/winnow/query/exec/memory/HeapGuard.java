package winnow.query.exec.memory;

import java.util.concurrent.locks.ReentrantLock;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The last defence, against sizes that were misjudged: while the heap itself is nearly full,
 * queries stand still for a collection. If that does not help, the one that asked is refused, which
 * is likeliest to be the one that allocates most.
 */
final class HeapGuard {
  private static final double CROWDED = 0.88;
  private static final double RELIEVED = 0.82;
  private static final ReentrantLock COLLECTING = new ReentrantLock();

  private HeapGuard() {}

  static void requireRoom(long bytes) {
    if (!passes(CROWDED, bytes) && !COLLECTING.isLocked()) {
      return;
    }
    COLLECTING.lock();
    try {
      if (passes(CROWDED, bytes)) {
        System.gc();
        if (passes(RELIEVED, bytes)) {
          throw new WinnowException(
              SqlState.OUT_OF_MEMORY, "out of memory: this node's heap is full", Commons.ADVICE);
        }
      }
    } finally {
      COLLECTING.unlock();
    }
  }

  private static boolean passes(double share, long moreBytes) {
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory() + moreBytes > (long) (share * heap.maxMemory());
  }
}

package winnow.query.exec.memory;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The last defence, against sizes that were misjudged. The collector keeps a tenth of the heap free
 * for as long as it can. When it no longer does, a full collection shows whether that is garbage.
 * If it is not, the long queries that run in the next moment are refused.
 */
final class HeapGuard {
  private static final double CROWDED = 0.92;
  private static final double RELIEVED = 0.85;
  private static final long REFUSING_NANOS = 200_000_000;

  private static volatile long fullSinceNanos = System.nanoTime() - REFUSING_NANOS;

  private static long collectedNanos = fullSinceNanos;

  private HeapGuard() {}

  static void requireRoom() {
    if (isCrowded()) {
      collect();
    }
    if (isRefusing()) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY, "out of memory: this node's heap is full", Commons.ADVICE);
    }
  }

  /**
   * Whether the heap really has these bytes free, and some to spare. That is in doubt only on a
   * small node, where a query overdraws its share while freezing may do the same.
   */
  static synchronized boolean hasFree(long bytes) {
    double share = RELIEVED - (double) bytes / (double) Runtime.getRuntime().maxMemory();
    if (passes(share) && System.nanoTime() - collectedNanos > REFUSING_NANOS) {
      System.gc();
      collectedNanos = System.nanoTime();
    }
    return !passes(share);
  }

  private static synchronized void collect() {
    if (!isRefusing() && isCrowded()) {
      System.gc();
      if (passes(RELIEVED)) {
        fullSinceNanos = System.nanoTime();
      }
    }
  }

  /** Young garbage alone often fills the heap, so the old generation has to be full too. */
  private static boolean isCrowded() {
    return passes(CROWDED)
        && ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
            .map(MemoryPoolMXBean::getUsage)
            .allMatch(old -> old.getUsed() > (long) (CROWDED * (double) old.getMax()));
  }

  private static boolean isRefusing() {
    return System.nanoTime() - fullSinceNanos < REFUSING_NANOS;
  }

  private static boolean passes(double share) {
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory() > (long) (share * (double) heap.maxMemory());
  }
}

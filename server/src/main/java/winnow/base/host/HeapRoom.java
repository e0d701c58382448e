package winnow.base.host;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * What the heap really has free. That is in doubt only on a small node, where one row is larger
 * than most {@link HeapShare}s, and a query, freezing and scrubbing may each have one in hand.
 */
public final class HeapRoom {
  /** The part of the heap that can be filled without starving the collector. */
  public static final double USABLE = 0.85;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long LARGE_BYTES = HEAP_BYTES / 32;

  /** For a message with a huge row, which cannot wait long for room. */
  private static final long SPARE_BYTES = Math.min(12 << 20, HEAP_BYTES / 10);

  private static final long COLLECT_EVERY_NANOS = 200_000_000;

  /** An array that was admitted counts for this long, since it may not have been made yet. */
  private static final long PROMISE_NANOS = 50_000_000;

  private static final double CROWDED = 0.92;
  private static final long FULL_NANOS = 200_000_000;
  private static final long REST_NANOS = 10_000_000;

  private record Promise(long bytes, long nanos) {}

  private static final Map<Thread, Promise> PROMISES = new HashMap<>();
  private static long collectedNanos = System.nanoTime() - COLLECT_EVERY_NANOS;
  private static volatile long fullSinceNanos = System.nanoTime() - FULL_NANOS;

  private HeapRoom() {}

  /**
   * The last defence, against sizes that were misjudged. The collector keeps a tenth of the heap
   * free for as long as it can. When it no longer does, a full collection shows whether that is
   * garbage. If it is not, the heap counts as full for a moment.
   */
  public static boolean isFull() {
    if (isCrowded()) {
      collectCrowded();
    }
    return wasFoundFull();
  }

  private static synchronized void collectCrowded() {
    if (!wasFoundFull() && isCrowded()) {
      System.gc();
      if (passes(USABLE)) {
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

  private static boolean wasFoundFull() {
    return System.nanoTime() - fullSinceNanos < FULL_NANOS;
  }

  /** Whether a test of the heap passes within the time, and before an interrupt. */
  public static boolean await(BooleanSupplier hasRoom, long waitMillis) {
    long start = System.nanoTime();
    while (!hasRoom.getAsBoolean()) {
      if (Thread.currentThread().isInterrupted()
          || System.nanoTime() - start >= TimeUnit.MILLISECONDS.toNanos(waitMillis)) {
        return false;
      }
      LockSupport.parkNanos(REST_NANOS);
    }
    return true;
  }

  /** Whether this thread may make an array of this size now. */
  public static boolean admits(long bytes) {
    return bytes <= LARGE_BYTES || promise(bytes, SPARE_BYTES);
  }

  /**
   * The same for a row on its way in, which may use what others leave spare. If it stopped where
   * they do, each could hold half a row and wait for the other.
   */
  public static boolean admitsIncoming(long bytes) {
    return admitsMessage(bytes) && !isFull();
  }

  /** The same for a message from another node. Small ones pass even a full heap. */
  public static boolean admitsMessage(long bytes) {
    return bytes <= LARGE_BYTES || promise(bytes, 0);
  }

  private static synchronized boolean promise(long bytes, long spareBytes) {
    long now = System.nanoTime();
    PROMISES.remove(Thread.currentThread());
    PROMISES.values().removeIf(old -> now - old.nanos > PROMISE_NANOS);
    long promised = PROMISES.values().stream().mapToLong(Promise::bytes).sum();
    if (!hasFree(bytes + promised + spareBytes)) {
      return false;
    }
    PROMISES.put(Thread.currentThread(), new Promise(bytes, System.nanoTime()));
    return true;
  }

  /** If the bytes do not seem to be free, a full collection shows whether they are. */
  public static synchronized boolean hasFree(long bytes) {
    double share = USABLE - (double) bytes / (double) HEAP_BYTES;
    if (passes(share) && System.nanoTime() - collectedNanos > COLLECT_EVERY_NANOS) {
      System.gc();
      collectedNanos = System.nanoTime();
    }
    return !passes(share);
  }

  /** Whether more than this part of the heap is in use, garbage included. */
  public static boolean passes(double share) {
    Runtime heap = Runtime.getRuntime();
    return heap.totalMemory() - heap.freeMemory() > (long) (share * (double) HEAP_BYTES);
  }
}

package winnow.base.host;

import java.util.HashMap;
import java.util.Map;

/**
 * What the heap really has free. That is in doubt only on a small node, where one row is larger
 * than most {@link HeapShare}s, and a query, freezing and scrubbing may each have one in hand.
 */
public final class HeapRoom {
  /** The part of the heap that can be filled without starving the collector. */
  public static final double USABLE = 0.85;

  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long LARGE_BYTES = HEAP_BYTES / 32;

  /** For a message with a huge row, whose thread cannot wait for room. */
  private static final long SPARE_BYTES = Math.min(12 << 20, HEAP_BYTES / 10);

  private static final long COLLECT_EVERY_NANOS = 200_000_000;

  /** An array that was admitted counts for this long, since it may not have been made yet. */
  private static final long PROMISE_NANOS = 50_000_000;

  private record Promise(long bytes, long nanos) {}

  private static final Map<Thread, Promise> PROMISES = new HashMap<>();
  private static long collectedNanos = System.nanoTime() - COLLECT_EVERY_NANOS;

  private HeapRoom() {}

  /** Whether this thread may make an array of this size now. */
  public static boolean admits(long bytes) {
    return bytes <= LARGE_BYTES || promise(bytes);
  }

  private static synchronized boolean promise(long bytes) {
    long now = System.nanoTime();
    PROMISES.remove(Thread.currentThread());
    PROMISES.values().removeIf(old -> now - old.nanos > PROMISE_NANOS);
    long promised = PROMISES.values().stream().mapToLong(Promise::bytes).sum();
    if (!hasFree(bytes + promised + SPARE_BYTES)) {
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

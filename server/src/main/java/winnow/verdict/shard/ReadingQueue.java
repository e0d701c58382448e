package winnow.verdict.shard;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import winnow.base.host.Loop;
import winnow.base.row.WinnowException;

/**
 * Readings of keys that wait for one loop. The cluster goes on without a node whose disk is slow,
 * so nothing else limits them. One that finds the queue full is refused, and so is one that nobody
 * wants by its turn. Safe from any thread.
 */
final class ReadingQueue {
  private final Loop loop;
  private final int capacity;
  private final Supplier<WinnowException> refusal;
  private final AtomicInteger unfinished = new AtomicInteger();

  ReadingQueue(Loop loop, int capacity, Supplier<WinnowException> refusal) {
    this.loop = loop;
    this.capacity = capacity;
    this.refusal = refusal;
  }

  int size() {
    return unfinished.get();
  }

  <T> CompletableFuture<T> submit(BooleanSupplier isWanted, Supplier<T> reading) {
    if (unfinished.incrementAndGet() > capacity) {
      unfinished.decrementAndGet();
      return CompletableFuture.failedFuture(refusal.get());
    }
    return loop.submit(
        () -> {
          try {
            if (!isWanted.getAsBoolean()) {
              throw refusal.get();
            }
            return reading.get();
          } finally {
            unfinished.decrementAndGet();
          }
        });
  }
}

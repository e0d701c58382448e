package winnow.base.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.util.internal.PlatformDependent;
import java.util.function.LongSupplier;

/**
 * Bounds what waits to be sent, which is in direct memory. Once half of that is in use, only short
 * queues take more, so peers that have stopped reading cannot use up what the others need.
 */
record Queues(long memoryBytes, LongSupplier usedBytes) {
  static final Queues OF_PROCESS =
      new Queues(
          PlatformDependent.maxDirectMemory(),
          ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric()::usedDirectMemory);

  private static final long MAX_BYTES = 96 << 20;
  private static final int SHORT_QUEUES_IN_MEMORY = 32;

  /** Whether a connection with this much waiting may be given another frame. */
  boolean admits(long queuedBytes) {
    return queuedBytes <= MAX_BYTES
        && (queuedBytes <= memoryBytes / SHORT_QUEUES_IN_MEMORY || canSpare(0));
  }

  /** Whether at most half of the memory would be in use with so many bytes more. */
  boolean canSpare(long bytes) {
    return usedBytes.getAsLong() + bytes <= memoryBytes / 2;
  }
}

package winnow.base.net;

import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufAllocatorMetricProvider;
import io.netty.util.internal.PlatformDependent;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import winnow.base.host.Message;

/**
 * Bounds what waits to be sent, which is in direct memory. Once half of that is in use, only short
 * queues take more. Once the queues themselves hold half, only empty ones do, and only small
 * frames. So peers that have stopped reading cannot use up what the others need.
 *
 * @param allBytes what these queues hold together
 */
record Queues(long memoryBytes, LongSupplier usedBytes, AtomicLong allBytes) {
  static final Queues OF_PROCESS = ofProcess();

  /** Counted apart, so that no data keeps consensus and liveness from sending. */
  private static final Queues OF_CONTROL = ofProcess();

  private static final long MAX_BYTES = 96 << 20;
  private static final int SHORT_QUEUES_IN_MEMORY = 32;
  private static final int SMALL_FRAME_BYTES = 64 << 10;

  static Queues of(Message.Lane lane) {
    return lane == Message.Lane.CONTROL ? OF_CONTROL : OF_PROCESS;
  }

  private static Queues ofProcess() {
    return new Queues(
        PlatformDependent.maxDirectMemory(),
        ((ByteBufAllocatorMetricProvider) ByteBufAllocator.DEFAULT).metric()::usedDirectMemory,
        new AtomicLong());
  }

  /** Whether a connection with this much waiting may be given a frame of this size. */
  boolean admits(long queuedBytes, int frameBytes) {
    return queuedBytes <= MAX_BYTES
        && (queuedBytes <= memoryBytes / SHORT_QUEUES_IN_MEMORY || canSpare(0))
        && (allBytes.get() <= memoryBytes / 2
            || (queuedBytes == 0 && frameBytes <= SMALL_FRAME_BYTES));
  }

  /** Whether at most half of the memory would be in use with so many bytes more. */
  boolean canSpare(long bytes) {
    return usedBytes.getAsLong() + bytes <= memoryBytes / 2;
  }
}

package winnow.door.kafka;

import java.nio.ByteBuffer;
import winnow.base.host.MemoryPool;
import winnow.door.copy.ReaderMemory;

/**
 * One consumer's part of the heap that all subscriptions share. It is claimed when an answer starts
 * to arrive, for the answer and for unpacking it, so a consumer that waits holds none.
 */
final class KafkaBudget implements org.apache.kafka.common.memory.MemoryPool, AutoCloseable {
  private static final int UNCOUNTED_BYTES = 1 << 10;
  private static final int LEAST_ANSWER_LIMIT = 4 << 20;

  private final MemoryPool.Claim claim;
  private final long shareBytes;
  private int refusedBytes;

  KafkaBudget(MemoryPool pool) {
    claim = pool.claim(0);
    shareBytes = pool.capacityBytes();
  }

  /** How much to ask a broker for. It gives at least one whole batch. */
  int fetchBytes() {
    return (int) Math.min(4 << 20, shareBytes / 8);
  }

  /** How many bytes of unpacked messages are stored together, and how many of their rows. */
  int deliveryBytes() {
    return (int) Math.min(4 << 20, shareBytes / 8);
  }

  int maxMessageBytes() {
    return Math.clamp(shareBytes / 4, 1 << 20, 16 << 20);
  }

  /** Kafka's client swallows what {@link #tryAllocate} throws, and reports a broken connection. */
  void explainFailure() {
    int refused = Math.max(refusedBytes, AnswerLimit.takeRefusedBytes());
    refusedBytes = 0;
    if (refused > 0) {
      throw new IllegalStateException(AnswerLimit.refusal(refused));
    }
  }

  @Override
  public ByteBuffer tryAllocate(int bytes) {
    refusedBytes = bytes;
    if (bytes > Math.max(LEAST_ANSWER_LIMIT, shareBytes)) {
      throw MemoryPool.exhausted();
    }
    if (bytes > UNCOUNTED_BYTES) {
      reserve(bytes);
    }
    refusedBytes = 0;
    return ByteBuffer.allocate(bytes);
  }

  /** Makes room to unpack an answer, however small, since it may hold anything. */
  void reserve(long answerBytes) {
    long wanted = Math.max(answerBytes, fetchBytes()) + 2L * deliveryBytes() + maxMessageBytes();
    if (claim.heldBytes() < wanted) {
      // Two that each waited while holding some would starve each other.
      claim.close();
      claim.resize(wanted);
      ReaderMemory.awaitHeap(answerBytes);
    }
  }

  /** Gives the claim back. The budget can be used again. */
  @Override
  public void close() {
    claim.close();
  }

  @Override
  public void release(ByteBuffer answer) {}

  @Override
  public long size() {
    return shareBytes;
  }

  @Override
  public long availableMemory() {
    return shareBytes;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}

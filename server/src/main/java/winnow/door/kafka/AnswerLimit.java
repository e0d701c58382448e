package winnow.door.kafka;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.InvalidReceiveException;
import winnow.base.host.HeapRoom;

/**
 * Bounds the answers that Kafka's consumer, producer and SASL login read by themselves. They take
 * an answer's first four bytes for its length, and allocate that from {@link MemoryPool#NONE}. A
 * TLS alert names 352 MB, and "HTTP" 1.2 GB. No setting bounds it, so this pool takes that
 * constant's place in the process. A refusal closes the connection, and the client tries again.
 */
final class AnswerLimit implements MemoryPool {
  /** These clients fetch no messages. Their longest answers list partitions or members. */
  private static final long LIMIT_BYTES = Math.max(4 << 20, Runtime.getRuntime().maxMemory() / 64);

  private static final int UNCOUNTED_BYTES = 64 << 10;
  private static final ThreadLocal<Integer> REFUSED_BYTES = ThreadLocal.withInitial(() -> 0);

  private AnswerLimit() {}

  /** Has to come before the first client is made, which keeps the pool that it finds. */
  static void install() {
    // Only Unsafe writes a constant, and the compiler warns of any code that names it.
    try {
      Class<?> type = Class.forName("sun.misc.Unsafe");
      Field instance = type.getDeclaredField("theUnsafe");
      instance.setAccessible(true);
      Object unsafe = instance.get(null);
      // Or the interface would set its constant later.
      MethodHandles.lookup().ensureInitialized(MemoryPool.class);
      Field constant = MemoryPool.class.getField("NONE");
      type.getMethod("putObjectVolatile", Object.class, long.class, Object.class)
          .invoke(
              unsafe,
              type.getMethod("staticFieldBase", Field.class).invoke(unsafe, constant),
              type.getMethod("staticFieldOffset", Field.class).invoke(unsafe, constant),
              new AnswerLimit());
    } catch (ReflectiveOperationException missing) {
      throw new IllegalStateException("the answers of Kafka's brokers cannot be bounded", missing);
    }
  }

  /** The length of an answer that was refused on this thread since the last call, or 0. */
  static int takeRefusedBytes() {
    int bytes = REFUSED_BYTES.get();
    REFUSED_BYTES.remove();
    return bytes;
  }

  static String refusal(int bytes) {
    return "the broker sent an answer of "
        + bytes
        + " bytes, for which this node has no room. Check the port, the option tls, and --memory";
  }

  @Override
  public ByteBuffer tryAllocate(int bytes) {
    if (bytes > LIMIT_BYTES || (bytes > UNCOUNTED_BYTES && !HeapRoom.hasFree(bytes))) {
      REFUSED_BYTES.set(bytes);
      throw new InvalidReceiveException(refusal(bytes));
    }
    return ByteBuffer.allocate(bytes);
  }

  @Override
  public void release(ByteBuffer answer) {}

  @Override
  public long size() {
    return Long.MAX_VALUE;
  }

  @Override
  public long availableMemory() {
    return Long.MAX_VALUE;
  }

  @Override
  public boolean isOutOfMemory() {
    return false;
  }
}

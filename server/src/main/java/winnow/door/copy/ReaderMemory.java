package winnow.door.copy;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapRoom;
import winnow.base.host.MemoryPool;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * All the memory of one reader of incoming rows: a COPY, a POST, some Kafka messages or a chunk of
 * a restore. The reader says what it is about to hold, and takes that back only once it has let go.
 *
 * <p>What it cannot do without is waited for. What only makes it faster is taken if there is room.
 * Since prices are estimates, it also asks the heap itself before each batch and each large array.
 * For one thread.
 */
public final class ReaderMemory extends Effort implements AutoCloseable {
  /** So much belongs to every connection, and so narrow tables' short rows never wait. */
  private static final int UNCOUNTED_BYTES = 32 << 10;

  private static final int UNCOUNTED_BUFFER_BYTES = 16 << 10;

  /** Above this, rows take turns among themselves, and leave the readers' pool to others. */
  private static final int LONG_ROW_BYTES = 256 << 10;

  private static final int LITTLE_BYTES = 128 << 10;
  private static final long STUCK_MILLIS = 1_000;
  private static final long HEAP_WAIT_MILLIS = 10_000;

  /** At this pace the largest row takes over four minutes. Slower is a trickle. */
  private static final long NANOS_PER_BYTE = 1_000_000_000 / 32_000;

  private final MemoryPool spare;
  private final MemoryPool.Claim buffers;
  private final MemoryPool.Claim borrowed;
  private final MemoryPool.Claim usual;
  private final MemoryPool.Claim oversized;
  private long stateBytes;
  private long chunkBytes;
  private long rowBytes;
  private long behindNanos;
  private @Nullable WinnowException refusal;

  public ReaderMemory(ClientMemory memory) {
    spare = memory.waiting();
    buffers = spare.claim(UNCOUNTED_BUFFER_BYTES);
    borrowed = spare.claim(0);
    usual = memory.readers().claim(0);
    oversized = memory.statements().claim(0);
  }

  /** That of the reader which is at work on this thread. */
  public static @Nullable ReaderMemory ofThread() {
    return current() instanceof ReaderMemory paid ? paid : null;
  }

  /**
   * Runs a step of the reader, once the heap has room. If the heap refuses an array, that is the
   * step's error, although a parser may have taken it for a fault of the row.
   */
  public <T extends @Nullable Object> T read(Supplier<T> step) {
    awaitHeap(0);
    T result;
    try {
      result = asCurrent(step);
    } catch (RuntimeException failure) {
      throw refusal == null ? failure : refusal;
    }
    if (refusal != null) {
      throw refusal;
    }
    return result;
  }

  /** Whether the reader may have buffers of this size in all. It never waits. */
  public boolean tryBuffers(long bytes) {
    return buffers.tryResize(bytes);
  }

  /** An empty claim for the reader's helpers, which only tries to grow. */
  MemoryPool.Claim forHelpers() {
    return spare.claim(0);
  }

  /** Sets what the reader keeps for its table's columns and their names. */
  public void holdState(long bytes) {
    if (bytes != stateBytes) {
      stateBytes = bytes;
      settle();
    }
  }

  /** Sets the size of input that is held whole while its rows are read. */
  public void holdChunk(long bytes) {
    chunkBytes = bytes;
    settle();
  }

  /** Sets what the row in hand takes, with all its copies. */
  public void holdRow(long bytes) {
    rowBytes = bytes;
    behindNanos = bytes > LONG_ROW_BYTES ? behindNanos : 0;
    settle();
  }

  /**
   * While it has oversized memory, all growth goes there. So no two readers wait for each other
   * across the pools.
   */
  private void settle() {
    long bytes = stateBytes + chunkBytes + rowBytes - UNCOUNTED_BYTES;
    long held = oversized.heldBytes();
    boolean isLong = chunkBytes + rowBytes > LONG_ROW_BYTES;
    if (!isLong && takeAtOnce(bytes)) {
      oversized.close();
    } else if (!isLong && held == 0) {
      usual.resize(bytes - borrowed.heldBytes());
    } else {
      growOversized(bytes - borrowed.heldBytes() - usual.heldBytes(), held);
    }
  }

  /**
   * Spare memory comes first, of which wide tables leave half. A little also passes those who wait
   * for much, who may be waiting for streams that do not end.
   */
  private boolean takeAtOnce(long bytes) {
    boolean isLittle = bytes <= LITTLE_BYTES;
    if (borrowed.tryResize(bytes, spare.capacityBytes() / (isLittle ? 1 : 2))) {
      usual.close();
      return true;
    }
    long rest = bytes - borrowed.heldBytes();
    return (isLittle || usual.heldBytes() > 0) && usual.tryResize(rest);
  }

  /** A row that comes in small steps is claimed in large ones, which the heap can be asked for. */
  private void growOversized(long bytes, long held) {
    if (bytes > held) {
      long wanted = Math.max(bytes, held + held / 4);
      oversized.resize(wanted);
      awaitHeap((wanted - held) / 2);
    } else if (bytes < held / 2) {
      oversized.resize(Math.max(1, bytes));
    }
  }

  /** Says that the sender has brought so many bytes, after a wait of so long. */
  public void noteArrival(long bytes, long waitedNanos) {
    if (rowBytes > LONG_ROW_BYTES) {
      behindNanos = Math.max(0, behindNanos + waitedNanos - bytes * NANOS_PER_BYTE);
    }
  }

  /** How far a sender that trickles has fallen behind in a long row. That counts as silence. */
  public long behindNanos() {
    return behindNanos;
  }

  /** Whether others get nowhere for want of memory, some of which it has. */
  public boolean isInTheWay() {
    return usual.holdsUpOthers(STUCK_MILLIS) || oversized.holdsUpOthers(STUCK_MILLIS);
  }

  /** What a sender is told that has stopped or trickles while its reader is in the way. */
  public static WinnowException gaveWay() {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "the rows stopped arriving or only trickle, and their memory is needed",
        "Send them again without long pauses, or use another node.");
  }

  /** Waits until the heap really has room for an array of clients' data, or refuses. */
  public static void awaitHeap(long bytes) {
    if (!HeapRoom.await(() -> HeapRoom.admitsIncoming(bytes), HEAP_WAIT_MILLIS)) {
      throw Thread.interrupted()
          ? canceled()
          : new WinnowException(
              SqlState.OUT_OF_MEMORY,
              "out of memory: this node's heap is full",
              "Try again, or use another node.");
    }
  }

  @Override
  protected void makeRoom(long bytes) {
    findHeap(bytes);
  }

  @Override
  protected void findHeap(long bytes) {
    try {
      awaitHeap(bytes);
    } catch (WinnowException full) {
      refusal = full;
      throw full;
    }
  }

  @Override
  protected void checkpoint() {}

  @Override
  protected void excuse(long nanos) {}

  /** Gives all back. It can be used again. */
  @Override
  public void close() {
    stateBytes = 0;
    chunkBytes = 0;
    rowBytes = 0;
    behindNanos = 0;
    buffers.close();
    borrowed.close();
    usual.close();
    oversized.close();
  }
}

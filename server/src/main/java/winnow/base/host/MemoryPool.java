package winnow.base.host;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A {@link HeapShare}, or a part of one, that many users claim from before they allocate. Those who
 * wait are served in order. Safe from any thread.
 */
public class MemoryPool {
  private static final int UNIT_BYTES = 1024;
  private static final int WAIT_MILLIS = 30_000;

  private final int capacity;
  private final Semaphore free;

  public MemoryPool(long bytes) {
    capacity = units(bytes);
    free = new Semaphore(capacity, true);
  }

  /** An empty claim. Its first {@code allowance} bytes are not counted, so they never wait. */
  public Claim claim(int allowance) {
    return new Claim(allowance);
  }

  public long capacityBytes() {
    return (long) capacity * UNIT_BYTES;
  }

  public long usedBytes() {
    return (long) (capacity - free.availablePermits()) * UNIT_BYTES;
  }

  private static int units(long bytes) {
    return Math.clamp(Math.ceilDiv(bytes, UNIT_BYTES), 0, Integer.MAX_VALUE);
  }

  /** One user's part of the pool. One thread at a time resizes it, and any may close it. */
  public class Claim implements AutoCloseable {
    private final int allowance;
    private final AtomicInteger held = new AtomicInteger();

    protected Claim(int allowance) {
      this.allowance = allowance;
    }

    public long heldBytes() {
      return (long) held.get() * UNIT_BYTES;
    }

    /** Makes the claim this large if that needs no wait. Shrinking always succeeds. */
    public boolean tryResize(long bytes) {
      return tryResize(bytes, Long.MAX_VALUE);
    }

    /**
     * As {@link #tryResize(long)}, but it grows only while the pool's use stays under a ceiling.
     */
    public boolean tryResize(long bytes, long ceilingBytes) {
      int wanted = units(bytes - allowance);
      int more = wanted - held.get();
      if (more <= 0) {
        if (more < 0) {
          release(held.getAndUpdate(now -> Math.min(now, wanted)) - wanted);
        }
        return true;
      }
      if (usedBytes() + (long) more * UNIT_BYTES > ceilingBytes || !free.tryAcquire(more)) {
        return false;
      }
      held.addAndGet(more);
      return true;
    }

    /** Makes the claim this large if there is room within the time. An interrupt cancels. */
    public boolean awaitResize(long bytes, long waitMillis) {
      int more = units(bytes - allowance) - held.get();
      if (more <= 0) {
        return tryResize(bytes);
      }
      try {
        if (more > capacity || !free.tryAcquire(more, waitMillis, TimeUnit.MILLISECONDS)) {
          return false;
        }
      } catch (InterruptedException interrupt) {
        throw new WinnowException(SqlState.CANCELED, "canceling statement", null, interrupt);
      }
      held.addAndGet(more);
      return true;
    }

    /** Makes the claim this large, or as large as the pool, waiting a while for room. */
    public void resize(long bytes) {
      if (!awaitResize(Math.min(bytes, capacityBytes() + allowance), WAIT_MILLIS)) {
        throw exhausted();
      }
    }

    @Override
    public void close() {
      release(held.getAndSet(0));
    }
  }

  /** Most claims stay within their allowance, and so never touch what all threads share. */
  private void release(int units) {
    if (units > 0) {
      free.release(units);
    }
  }

  public static WinnowException exhausted() {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "this node's memory for clients is in use",
        "Try again, or use another node.");
  }
}

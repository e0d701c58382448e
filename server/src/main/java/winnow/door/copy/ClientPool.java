package winnow.door.copy;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** A fixed amount of heap that connections claim parts of. Waiters are served in order. */
public final class ClientPool {
  private static final int UNIT_BYTES = 1024;
  private static final int WAIT_SECONDS = 30;

  private final int capacity;
  private final Semaphore free;

  public ClientPool(long bytes) {
    capacity = units(bytes);
    free = new Semaphore(capacity, true);
  }

  /** An empty claim. Its first {@code allowance} bytes are not counted, so they never wait. */
  public Claim claim(int allowance) {
    return new Claim(allowance);
  }

  public long usedBytes() {
    return (long) (capacity - free.availablePermits()) * UNIT_BYTES;
  }

  private static int units(long bytes) {
    return Math.clamp(Math.ceilDiv(bytes, UNIT_BYTES), 0, Integer.MAX_VALUE);
  }

  /** One user's part of the pool. It belongs to one thread at a time. */
  public final class Claim implements AutoCloseable {
    private final int allowance;
    private int held;

    private Claim(int allowance) {
      this.allowance = allowance;
    }

    /** Makes the claim this large if that needs no wait. Shrinking always succeeds. */
    public boolean tryResize(long bytes) {
      int wanted = units(bytes - allowance);
      if (wanted > held && !free.tryAcquire(wanted - held)) {
        return false;
      }
      if (wanted < held) {
        free.release(held - wanted);
      }
      held = wanted;
      return true;
    }

    /** Makes the claim this large, or as large as the pool, waiting a while for room. */
    public void resize(long bytes) {
      int wanted = Math.min(capacity, units(bytes - allowance));
      if (wanted <= held) {
        tryResize(bytes);
        return;
      }
      try {
        if (!free.tryAcquire(wanted - held, WAIT_SECONDS, TimeUnit.SECONDS)) {
          throw exhausted();
        }
      } catch (InterruptedException interrupt) {
        throw new WinnowException(SqlState.CANCELED, "canceling statement", null, interrupt);
      }
      held = wanted;
    }

    @Override
    public void close() {
      tryResize(0);
    }
  }

  public static WinnowException exhausted() {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "this node's memory for clients is in use",
        "Try again, or use another node.");
  }
}

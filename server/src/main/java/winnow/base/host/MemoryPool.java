package winnow.base.host;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * A {@link HeapShare}, or a part of one, that many users claim from before they allocate. Those who
 * wait are served in order. Safe from any thread.
 *
 * <p>Claims that hold some and wait for more could fill the pool and wait for each other. So they
 * go before empty claims, and one of them at a time may overdraw the pool. No other claim grows
 * until releases, by anyone, have paid that back. The pool's use thus exceeds its size by at most
 * one claim.
 */
public class MemoryPool {
  private static final int UNIT_BYTES = 1024;
  private static final int WAIT_MILLIS = 30_000;

  private final int capacity;
  private final Balance free;
  private final ReentrantLock overdrafts = new ReentrantLock(true);
  private final Condition repaid = overdrafts.newCondition();

  /** Who overdrew last. It is set whenever the balance is negative, and changes under the lock. */
  private volatile @Nullable Claim debtor;

  private final AtomicInteger waiters = new AtomicInteger();

  /** When a wait last succeeded, or the first of the present ones began. */
  private volatile long servedNanos;

  public MemoryPool(long bytes) {
    capacity = units(bytes);
    free = new Balance(capacity);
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

  /** Whether an empty claim waits for room. */
  public boolean isAwaited() {
    return free.hasQueuedThreads();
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

    /**
     * Makes the claim this large if there is room within the time. One that is larger than the pool
     * counts in full, and so has the pool to itself. An interrupt cancels.
     */
    public boolean awaitResize(long bytes, long waitMillis) {
      int wanted = units(bytes - allowance);
      int before = held.get();
      int more = wanted - before;
      if (more <= 0) {
        return tryResize(bytes);
      }
      boolean taken = (before > 0 || !free.hasQueuedThreads()) && free.tryAcquire(more);
      if (!taken && !await(this, before == 0, more, waitMillis)) {
        return false;
      }
      held.addAndGet(more);
      return true;
    }

    /** Makes the claim this large, waiting a while for room. */
    public void resize(long bytes) {
      if (!awaitResize(bytes, WAIT_MILLIS)) {
        throw exhausted();
      }
    }

    /** Whether it holds some while others wait, none of whom has been served for so long. */
    public boolean holdsUpOthers(long millis) {
      return held.get() > 0
          && waiters.get() > 0
          && System.nanoTime() - servedNanos >= TimeUnit.MILLISECONDS.toNanos(millis);
    }

    @Override
    public void close() {
      release(held.getAndSet(0));
    }
  }

  private boolean await(Claim claim, boolean isEmpty, int units, long waitMillis) {
    if (waiters.getAndIncrement() == 0) {
      servedNanos = System.nanoTime();
    }
    try {
      boolean taken =
          isEmpty ? takeInTurn(claim, units, waitMillis) : overdraw(claim, units, waitMillis);
      if (taken) {
        servedNanos = System.nanoTime();
      }
      return taken;
    } catch (InterruptedException interrupt) {
      throw new WinnowException(SqlState.CANCELED, "canceling statement", null, interrupt);
    } finally {
      waiters.decrementAndGet();
    }
  }

  private boolean takeInTurn(Claim claim, int units, long waitMillis) throws InterruptedException {
    int within = Math.min(units, capacity);
    if (!free.tryAcquire(within, waitMillis, TimeUnit.MILLISECONDS)) {
      return false;
    }
    boolean taken = false;
    try {
      taken = within == units || overdraw(claim, units - within, waitMillis);
      return taken;
    } finally {
      release(taken ? 0 : within);
    }
  }

  private boolean overdraw(Claim claim, int units, long waitMillis) throws InterruptedException {
    overdrafts.lock();
    try {
      long nanos = TimeUnit.MILLISECONDS.toNanos(waitMillis);
      while (free.availablePermits() < 0 && !claim.equals(debtor)) {
        if (nanos <= 0) {
          return false;
        }
        nanos = repaid.awaitNanos(nanos);
      }
      debtor = claim;
      free.withdraw(units);
      return true;
    } finally {
      overdrafts.unlock();
    }
  }

  /** Most claims stay within their allowance, and so never touch what all threads share. */
  private void release(int units) {
    if (units > 0) {
      free.release(units);
      if (debtor != null) {
        endOverdraftIfRepaid();
      }
    }
  }

  private void endOverdraftIfRepaid() {
    overdrafts.lock();
    try {
      if (free.availablePermits() >= 0) {
        debtor = null;
        repaid.signalAll();
      }
    } finally {
      overdrafts.unlock();
    }
  }

  /** The free units, which are negative while the pool is overdrawn. */
  @SuppressWarnings("serial")
  private static final class Balance extends Semaphore {
    Balance(int units) {
      super(units, true);
    }

    void withdraw(int units) {
      reducePermits(units);
    }
  }

  public static WinnowException exhausted() {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "this node's memory for clients is in use",
        "Try again, or use another node.");
  }
}

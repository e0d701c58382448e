package winnow.query.exec.memory;

import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.MemoryPool;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * One operator's share of the pool. The more easily memory can be done without, the less of the
 * pool it may fill, and the last sixteenth is for small queries alone.
 */
public final class Reservation implements AutoCloseable {
  /** A query that holds more than this in all is a large one. */
  static final long SMALL_QUERY_BYTES = 512 << 10;

  private final Scratch owner;
  private final Commons commons;
  private final MemoryPool.Claim claim;
  private final AtomicLong held = new AtomicLong();

  Reservation(Scratch owner) {
    this.owner = owner;
    this.commons = owner.commons;
    this.claim = commons.pool.claim(0);
  }

  /** Sets the size for an operator that can spill, and must if this is false. */
  public boolean tryResize(long bytes) {
    return bytes <= commons.spillBytes && tryHold(bytes);
  }

  /** Sets the size for what has another way if this is false. For a little, it waits instead. */
  public boolean tryHold(long bytes) {
    return bytes <= commons.part(1, 128)
        ? resize(bytes, ceiling(bytes), true)
        : resize(bytes, commons.part(3, 4), false);
  }

  /** As {@link #tryResize}, for rows that are only waiting. It never blocks. */
  public boolean tryResizeIfPlenty(long bytes) {
    return bytes <= commons.spillBytes && take(bytes, commons.part(2, 5));
  }

  public void shrinkTo(long bytes) {
    take(Math.min(bytes, held.get()), 0);
  }

  /** Sets the size for what cannot spill, waiting for other queries if need be. */
  public void require(long bytes, String what) {
    if (bytes > ceiling(bytes) || !resize(bytes, ceiling(bytes), true)) {
      throw refusal(bytes, what);
    }
  }

  /** As {@link #require}, for a thread that must not wait. */
  public boolean tryRequire(long bytes) {
    return take(bytes, ceiling(bytes));
  }

  private WinnowException refusal(long bytes, String what) {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: %s needs %d MB, and this node's queries share %d MB"
            .formatted(what, Math.ceilDiv(bytes, 1 << 20), commons.part(1, 1) >> 20),
        Commons.ADVICE);
  }

  private long ceiling(long bytes) {
    return makesLarge(bytes) ? commons.part(15, 16) : commons.part(1, 1);
  }

  private boolean makesLarge(long bytes) {
    return owner.heldBytes.get() - held.get() + bytes > SMALL_QUERY_BYTES;
  }

  private boolean resize(long bytes, long ceiling, boolean waits) {
    if (bytes > held.get() && makesLarge(bytes)) {
      QueryTask.noteLarge();
    }
    return take(bytes, ceiling) || (waits && commons.await(() -> take(bytes, ceiling)));
  }

  private boolean take(long bytes, long ceiling) {
    if (!claim.tryResize(bytes, ceiling)) {
      return false;
    }
    long more = bytes - held.getAndSet(bytes);
    owner.heldBytes.addAndGet(more);
    if (more > 0 && owner.isStopped()) {
      close();
      throw Effort.canceled();
    }
    return true;
  }

  @Override
  public void close() {
    claim.close();
    owner.heldBytes.addAndGet(-held.getAndSet(0));
    owner.forget(this);
  }
}

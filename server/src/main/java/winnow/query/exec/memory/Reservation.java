package winnow.query.exec.memory;

import winnow.base.host.MemoryPool;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.query.exec.vector.Vectors;

/** One operator's share of the pool. */
public final class Reservation implements AutoCloseable {
  private static final long WAIT_MILLIS = 10_000;

  private final Scratch owner;
  private final MemoryPool pool;
  private final long spillBytes;
  private final MemoryPool.Claim claim;

  Reservation(Scratch owner, MemoryPool pool, long spillBytes) {
    this.owner = owner;
    this.pool = pool;
    this.claim = pool.claim(0);
    this.spillBytes = spillBytes;
  }

  /**
   * Sets the size for an operator that can spill, and must if this is false. A big operator leaves
   * the last eighth of the pool to small ones, which wait for memory instead of spilling.
   */
  public boolean tryResize(long bytes) {
    if (bytes > spillBytes) {
      return false;
    }
    return bytes <= pool.capacityBytes() / 128
        ? resize(bytes, pool.capacityBytes(), WAIT_MILLIS)
        : resize(bytes, pool.capacityBytes() - pool.capacityBytes() / 8, 0);
  }

  /**
   * As {@link #tryResize}, for rows that are only waiting: they leave most of the pool to
   * operators.
   */
  public boolean tryResizeIfPlenty(long bytes) {
    return bytes <= spillBytes && resize(bytes, pool.capacityBytes() * 2 / 5, 0);
  }

  /** Sets the size for what cannot spill, waiting for other queries if need be. */
  public void require(long bytes, String what) {
    if (bytes > pool.capacityBytes() || !resize(bytes, pool.capacityBytes(), WAIT_MILLIS)) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY,
          "out of memory: %s needs %d MB, and this node's queries share %d MB"
              .formatted(what, Math.ceilDiv(bytes, 1 << 20), pool.capacityBytes() >> 20),
          "Narrow the query, run it when fewer others do, or give the nodes more memory.");
    }
  }

  private boolean resize(long bytes, long ceiling, long waitMillis) {
    boolean grows = bytes > claim.heldBytes();
    if (!claim.tryResize(bytes, ceiling)
        && (waitMillis == 0 || !claim.awaitResize(bytes, waitMillis))) {
      return false;
    }
    if (grows && owner.isClosed()) {
      close();
      throw Vectors.canceled();
    }
    return true;
  }

  @Override
  public void close() {
    claim.close();
    owner.forget(this);
  }
}

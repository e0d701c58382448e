package winnow.query.exec.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import winnow.base.host.HeapRoom;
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

  /** An ordinary page is not big even on a small node, since every query needs those to finish. */
  private static final long PAGE_BYTES = 2 << 20;

  private final Scratch owner;
  private final QueryResources resources;
  private final MemoryPool.Claim claim;
  private final MemoryPool.Claim spillable;
  private final AtomicLong held = new AtomicLong();

  Reservation(Scratch owner) {
    this.owner = owner;
    this.resources = owner.resources;
    this.claim = resources.pool.claim(0);
    this.spillable = resources.spillable.claim(Math.clamp(littleBytes(), 0, Integer.MAX_VALUE));
  }

  /** Sets the size for an operator that can spill, and must if this is false. */
  public boolean tryResize(long bytes) {
    return bytes <= resources.spillBytes && tryHold(bytes);
  }

  /**
   * Sets the size for what has another way if this is false. For a little, it waits instead, unless
   * its own query holds the pool.
   */
  public boolean tryHold(long bytes) {
    boolean othersCanFree =
        resources.pool.usedBytes() - owner.heldBytes.get() >= bytes - held.get();
    return hold(bytes, othersCanFree);
  }

  /** As {@link #tryResize} without the wait, for an operator that asks anew for every few rows. */
  public boolean tryResizeAtOnce(long bytes) {
    return bytes <= resources.spillBytes && hold(bytes, false);
  }

  private boolean hold(long bytes, boolean mayWait) {
    boolean little = bytes <= littleBytes();
    return resize(
        bytes,
        () -> takeSpillable(bytes, little ? ceiling(bytes) : resources.part(3, 4)),
        little && mayWait);
  }

  /** As {@link #tryResize}, for rows that are only waiting. It never blocks. */
  public boolean tryResizeIfPlenty(long bytes) {
    return bytes <= resources.spillBytes && takeSpillable(bytes, resources.part(2, 5));
  }

  public void shrinkTo(long bytes) {
    take(Math.min(bytes, held.get()), 0);
  }

  /** Sets the size for what cannot spill, waiting for other queries if need be. */
  public void require(long bytes, String what) {
    if (bytes > resources.favouredCeiling()) {
      throw refusal(bytes, what);
    }
    if (!resize(bytes, () -> isBig(bytes) ? takeBig(bytes) : takeLittle(bytes), true)) {
      resources.endFavour(this);
      throw refusal(bytes, what);
    }
  }

  /** As {@link #require}, for a thread that must not wait. */
  public boolean tryRequire(long bytes) {
    return take(bytes, ceiling(bytes));
  }

  /**
   * Many that hold part of what they need would wait for each other. So only one query at a time
   * may go past the middle of the pool with something big, and can finish. Unless that is huge or
   * the pool has an overdraft, it leaves room for the little things that it and the others still
   * need.
   */
  private boolean takeBig(long bytes) {
    if (take(bytes, resources.part(9, 16))) {
      return true;
    }
    boolean mayFill = bytes > resources.part(1, 4) || resources.mayOverdraw();
    return resources.favours(this)
        && (take(bytes, resources.bigCeiling()) || (mayFill && overdraw(bytes)));
  }

  private boolean takeSpillable(long bytes, long ceiling) {
    long before = held.get();
    if (bytes > before && !spillable.tryResize(bytes)) {
      return false;
    }
    boolean taken = take(bytes, ceiling);
    if (!taken) {
      spillable.tryResize(before, 0);
    }
    return taken;
  }

  private long littleBytes() {
    return resources.part(1, 128);
  }

  private boolean takeLittle(long bytes) {
    return take(bytes, ceiling(bytes)) || (resources.isFavoured(this) && overdraw(bytes));
  }

  private boolean overdraw(long bytes) {
    return take(bytes, resources.part(15, 16))
        || (resources.mayOverdraw()
            && HeapRoom.hasFree(bytes)
            && take(bytes, resources.favouredCeiling()));
  }

  boolean favourReaches(Reservation asker) {
    return asker.owner.sharesFavourOf(owner);
  }

  private boolean isBig(long bytes) {
    return bytes > Math.clamp(PAGE_BYTES, resources.part(1, 32), resources.part(1, 8));
  }

  private WinnowException refusal(long bytes, String what) {
    return new WinnowException(
        SqlState.OUT_OF_MEMORY,
        "out of memory: %s needs %d MB, and this node's queries share %d MB"
            .formatted(what, Math.ceilDiv(bytes, 1 << 20), resources.part(1, 1) >> 20),
        QueryResources.ADVICE);
  }

  private long ceiling(long bytes) {
    return makesLarge(bytes) ? resources.part(15, 16) : resources.part(1, 1);
  }

  private boolean makesLarge(long bytes) {
    return owner.heldBytes.get() - held.get() + bytes > SMALL_QUERY_BYTES;
  }

  private boolean resize(long bytes, BooleanSupplier take, boolean waits) {
    if (bytes > held.get()) {
      QueryTask.needRoomFor(owner.heldBytes.get() - held.get() + bytes);
    }
    boolean yields = owner.isDeferrable() && isBig(owner.heldBytes.get());
    return take.getAsBoolean() || (waits && resources.await(take, !isBig(bytes), yields));
  }

  private boolean take(long bytes, long ceiling) {
    if (!claim.tryResize(bytes, ceiling)) {
      return false;
    }
    long more = bytes - held.getAndSet(bytes);
    count(more);
    if (more < 0) {
      spillable.tryResize(bytes, 0);
    }
    if (more < 0 && !isBig(bytes)) {
      resources.endFavour(this);
    }
    if (more > 0 && owner.isStopped()) {
      close();
      throw Effort.canceled();
    }
    return true;
  }

  private void count(long moreBytes) {
    owner.heldBytes.addAndGet(moreBytes);
    if (isBig(-moreBytes)) {
      resources.noteFreed();
    }
  }

  @Override
  public void close() {
    claim.close();
    spillable.close();
    resources.endFavour(this);
    count(-held.getAndSet(0));
    owner.forget(this);
  }
}

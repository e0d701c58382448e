package winnow.door.session;

import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Disk;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.DiskThreads;

/**
 * The disk space of all of a node's {@link Spool}s. Small ones may go below the room of new keys,
 * so that a full node still passes rows on. But there they together leave as much as they take.
 * Safe from any thread.
 */
final class SpoolRoom {
  private static final long SMALL_BYTES = 32 << 20;
  private static final long KEPT_FROM_LARGE_BYTES = 1L << 30;

  private final Disk disk;
  private final DiskThreads threads;
  private final DiskRoom room;
  private final AtomicLong takenBytes = new AtomicLong();

  SpoolRoom(Disk disk, DiskThreads threads, DiskRoom room) {
    this.disk = disk;
    this.threads = threads;
    this.room = room;
  }

  /** Whether this much more would leave new keys their room. */
  boolean canSpare(long bytes) {
    return freeBytes() - bytes >= room.keptBytes(Use.KEYS);
  }

  /** Takes room for a spool of this size to grow, if there is any. */
  boolean tryTake(long sizeBytes, long moreBytes) {
    long leftBytes = freeBytes() - moreBytes;
    long allBytes = takenBytes.addAndGet(moreBytes);
    long keptBytes =
        sizeBytes + moreBytes <= SMALL_BYTES
            ? Math.clamp(allBytes, room.keptBytes(Use.EXPIRY), room.keptBytes(Use.KEYS))
            : Math.max(KEPT_FROM_LARGE_BYTES, room.keptBytes(Use.COPY));
    if (leftBytes < keptBytes) {
      release(moreBytes);
      return false;
    }
    return true;
  }

  void release(long bytes) {
    takenBytes.addAndGet(-bytes);
  }

  private long freeBytes() {
    return threads.call(Spool::isStopped, disk::freeBytes, _ -> {});
  }
}

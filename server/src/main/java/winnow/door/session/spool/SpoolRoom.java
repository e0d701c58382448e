package winnow.door.session.spool;

import winnow.base.host.DiskClaim;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskRoom.Use;
import winnow.base.host.DiskThreads;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The disk space of all of a node's {@link Spool}s. Small ones may go below the room of new keys,
 * so that a full node still passes rows on. But there they together leave as much as they take.
 * Safe from any thread.
 */
public final class SpoolRoom {
  private static final long SMALL_BYTES = 32 << 20;
  private static final long KEPT_FROM_LARGE_BYTES = 1L << 30;

  private final DiskRoom room;
  private long takenBytes;

  public SpoolRoom(DiskRoom room) {
    this.room = room;
  }

  /** Whether this much more would leave new keys their room. It looks at the disk. */
  public boolean canSpare(DiskThreads threads, long bytes) {
    threads.run(Spool::isStopped, room::measure);
    return room.fits(Use.KEYS, bytes);
  }

  /** One spool's part. */
  final class Share implements DiskClaim, AutoCloseable {
    private long ownBytes;
    private boolean closed;

    @Override
    public void take(long bytes) {
      room.measure();
      synchronized (SpoolRoom.this) {
        long keptBytes =
            ownBytes + bytes <= SMALL_BYTES
                ? Math.clamp(
                    takenBytes + bytes, room.keptBytes(Use.EXPIRY), room.keptBytes(Use.KEYS))
                : Math.max(KEPT_FROM_LARGE_BYTES, room.keptBytes(Use.COPY));
        // A write that nobody waits for any more may come after the end.
        if (closed || room.freeBytes() - bytes < keptBytes) {
          throw new WinnowException(
              SqlState.DISK_FULL,
              "this node's disk has no room to hold the statement's rows",
              "Send smaller statements, or use another node.");
        }
        ownBytes += bytes;
        takenBytes += bytes;
      }
    }

    @Override
    public void close() {
      synchronized (SpoolRoom.this) {
        takenBytes -= ownBytes;
        ownBytes = 0;
        closed = true;
      }
    }
  }
}

package winnow.query.exec.memory;

import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;
import winnow.base.host.DiskThreads;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Where a node's queries spill. They never take the disk space that ingest needs. */
public final class SpillFolder {
  private static final String FOLDER = "spill";

  private final Disk disk;
  private final DiskThreads threads;
  private final DiskRoom room;
  private final AtomicLong files = new AtomicLong();
  private final AtomicLong written = new AtomicLong();
  private volatile boolean full;

  /** Deletes what an earlier process left. */
  public SpillFolder(Disk disk, DiskRoom room) {
    this.disk = disk;
    this.threads = new DiskThreads(disk, "spill");
    this.room = room;
    disk.list(FOLDER).forEach(name -> disk.delete(FOLDER + "/" + name));
  }

  public long writtenBytes() {
    return written.get();
  }

  /** Whether the last spill was refused, and there is still no room. */
  public boolean isFull() {
    return full && !room.allows(DiskRoom.Use.QUERIES);
  }

  DiskThreads threads() {
    return threads;
  }

  /** A file with no name, whose space is freed when it is closed. */
  DiskFile create() {
    String name = FOLDER + "/" + files.incrementAndGet();
    DiskFile file = disk.create(name, this::admit);
    disk.delete(name);
    return file;
  }

  void count(int bytes) {
    written.addAndGet(bytes);
  }

  private void admit(long bytes) {
    full = !room.admits(DiskRoom.Use.QUERIES, bytes);
    if (full) {
      throw new WinnowException(
          SqlState.DISK_FULL,
          "the query does not fit in memory, and the disk is too full to spill it");
    }
  }
}

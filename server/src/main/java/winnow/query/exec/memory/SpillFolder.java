package winnow.query.exec.memory;

import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Where a node's queries spill. They never take the disk space that ingest needs. */
public final class SpillFolder {
  private static final String FOLDER = "spill";
  private static final long CHECK_EVERY_BYTES = 16 << 20;

  private final Disk disk;
  private final long keepFreeBytes;
  private final AtomicLong files = new AtomicLong();
  private final AtomicLong written = new AtomicLong();

  /** Deletes what an earlier process left. */
  public SpillFolder(Disk disk, long keepFreeBytes) {
    this.disk = disk;
    this.keepFreeBytes = keepFreeBytes;
    disk.list(FOLDER).forEach(name -> disk.delete(FOLDER + "/" + name));
  }

  public long writtenBytes() {
    return written.get();
  }

  /** A file with no name, whose space is freed when it is closed. */
  DiskFile create() {
    String name = FOLDER + "/" + files.incrementAndGet();
    DiskFile file = disk.create(name);
    disk.delete(name);
    return file;
  }

  void admit(int bytes) {
    long before = written.getAndAdd(bytes);
    if (before / CHECK_EVERY_BYTES != (before + bytes) / CHECK_EVERY_BYTES
        && disk.freeBytes() < keepFreeBytes) {
      throw new WinnowException(
          SqlState.DISK_FULL,
          "the query does not fit in memory, and the disk is too full to spill it");
    }
  }
}

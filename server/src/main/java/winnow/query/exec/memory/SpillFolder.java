package winnow.query.exec.memory;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskThreads;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/** Where a node's queries spill. They never take the disk space that ingest needs. */
public final class SpillFolder {
  private static final String FOLDER = "spill";
  private static final long CHECK_EVERY_BYTES = 16 << 20;

  private final Disk disk;
  private final DiskThreads threads;
  private final long keepFreeBytes;
  private final AtomicLong files = new AtomicLong();
  private final AtomicLong written = new AtomicLong();
  private volatile boolean full;

  /** Deletes what an earlier process left. */
  public SpillFolder(Disk disk, long keepFreeBytes) {
    this.disk = disk;
    this.threads = new DiskThreads(disk, "spill");
    this.keepFreeBytes = keepFreeBytes;
    disk.list(FOLDER).forEach(name -> disk.delete(FOLDER + "/" + name));
  }

  public long writtenBytes() {
    return written.get();
  }

  /** Whether the last look at the disk found no room. */
  public boolean isFull() {
    return full;
  }

  DiskThreads threads() {
    return threads;
  }

  /** A file with no name, whose space is freed when it is closed. */
  DiskFile create() {
    String name = FOLDER + "/" + files.incrementAndGet();
    DiskFile file = disk.create(name);
    disk.delete(name);
    return file;
  }

  void admit(int bytes, BooleanSupplier stopped) {
    long before = written.getAndAdd(bytes);
    if (!full && before / CHECK_EVERY_BYTES == (before + bytes) / CHECK_EVERY_BYTES) {
      return;
    }
    full = threads.call(stopped, disk::freeBytes, _ -> {}) < keepFreeBytes;
    if (full) {
      throw new WinnowException(
          SqlState.DISK_FULL,
          "the query does not fit in memory, and the disk is too full to spill it");
    }
  }
}

package winnow.store;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.slf4j.LoggerFactory;
import winnow.host.Disk;
import winnow.host.DiskFile;

/**
 * A file in the making, for one thread. It is synced as it grows, since one large fsync at the end
 * would hold up those that acknowledgements wait for. Closing it discards it, unless {@link
 * Shelf#install} has taken it.
 */
public final class Draft extends ForwardingFile {
  static final String FOLDER = "drafts";
  private static final long SYNC_BYTES = 4 << 20;

  private final Disk disk;
  private final String path;
  private long unsyncedBytes;

  Draft(Disk disk, long number) {
    super(disk.create(pathOf(number)));
    this.disk = disk;
    this.path = pathOf(number);
  }

  private static String pathOf(long number) {
    return FOLDER + "/" + number;
  }

  /** Another handle on the file, for the caller to close. */
  DiskFile reopen() {
    return disk.open(path);
  }

  String path() {
    return path;
  }

  @Override
  public void write(long position, ByteBuffer from) {
    unsyncedBytes += from.remaining();
    file.write(position, from);
    if (unsyncedBytes >= SYNC_BYTES) {
      sync();
    }
  }

  @Override
  public void sync() {
    file.sync();
    unsyncedBytes = 0;
  }

  @Override
  public MemorySegment map() {
    return file.map();
  }

  @Override
  public void close() {
    try {
      file.close();
      disk.delete(path);
    } catch (UncheckedIOException failure) {
      LoggerFactory.getLogger(Draft.class).warn("{} stays until the next start", path, failure);
    }
  }
}

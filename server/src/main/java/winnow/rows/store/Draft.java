package winnow.rows.store;

import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;

/**
 * A file in the making, for one thread. Closing it discards it, unless {@link ExtentFiles#install}
 * has taken it.
 */
public final class Draft extends ForwardingFile {
  static final String FOLDER = "drafts";

  private final Disk disk;
  private final String path;

  Draft(Disk disk, long number, DiskClaim claim) {
    super(disk.create(pathOf(number), claim));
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
  public void writeLazily(long position, ByteBuffer from) {
    file.writeLazily(position, from);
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

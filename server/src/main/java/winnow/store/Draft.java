package winnow.store;

import java.io.UncheckedIOException;
import org.slf4j.LoggerFactory;
import winnow.host.Disk;
import winnow.host.DiskFile;

/** A file in the making. Closing it discards it, unless {@link Shelf#install} has taken it. */
public final class Draft implements AutoCloseable {
  static final String FOLDER = "drafts";

  private final Disk disk;
  private final String path;
  private final DiskFile file;

  Draft(Disk disk, long number) {
    this.disk = disk;
    this.path = FOLDER + "/" + number;
    this.file = disk.create(path);
  }

  public DiskFile file() {
    return file;
  }

  /** Another handle on the file, for the caller to close. */
  public DiskFile reopen() {
    return disk.open(path);
  }

  String path() {
    return path;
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

package winnow.rows.store;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import winnow.base.host.Disk;

/**
 * Files of finished logs, kept for a few seconds to be overwritten by their table's next logs.
 * Writing over blocks that exist takes half the time of growing a file. What is left of the old log
 * fails the new extent's checksums. The caller synchronizes.
 */
final class Spares {
  private static final int MAX_FILES = 8;
  private static final int MAX_SWEEPS = 10;

  private static final class Spare {
    final long table;
    final String path;
    final SharedFile readers;
    int sweeps;

    Spare(long table, String path, SharedFile readers) {
      this.table = table;
      this.path = path;
      this.readers = readers;
    }
  }

  private final Disk disk;
  private final List<Spare> spares = new ArrayList<>();
  private long taken;

  Spares(Disk disk) {
    this.disk = disk;
  }

  /** Takes a retired log away from its name, or returns false if there are enough. */
  boolean offer(FileId log, SharedFile retired) {
    if (spares.size() >= MAX_FILES || !disk.exists(log.path())) {
      return false;
    }
    String path = Draft.FOLDER + "/spare-" + taken++;
    disk.rename(log.path(), path);
    spares.add(new Spare(log.table(), path, retired));
    return true;
  }

  /** Gives this name to a file that nobody reads any more, or returns false if there is none. */
  boolean renameTo(FileId log) {
    for (Iterator<Spare> all = spares.iterator(); all.hasNext(); ) {
      Spare spare = all.next();
      if (spare.table == log.table() && !spare.readers.isOpen()) {
        all.remove();
        disk.rename(spare.path, log.path());
        return true;
      }
    }
    return false;
  }

  /** Forgets the files that have waited too long, and returns them for deletion. */
  List<String> expire() {
    List<String> expired = new ArrayList<>();
    spares.removeIf(spare -> ++spare.sweeps > MAX_SWEEPS && expired.add(spare.path));
    return expired;
  }
}

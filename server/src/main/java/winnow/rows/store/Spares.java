package winnow.rows.store;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import winnow.base.host.Disk;

/**
 * Files of finished logs, kept to be overwritten by their table's next logs. A file waits about as
 * long as its log lived, since by then a feed that goes on has begun another. Writing over blocks
 * that exist takes half the time of growing a file. What is left of the old log fails the new
 * extent's checksums. The caller synchronizes.
 */
final class Spares {
  private static final int MAX_FILES = 12;
  private static final int LEAST_SWEEPS = 10;

  /** A log that lives longer grows too slowly to gain. */
  private static final int MOST_SWEEPS = 120;

  private record Spare(long table, String path, SharedFile readers, long lastSweep) {}

  private final Disk disk;
  private final List<Spare> spares = new ArrayList<>();
  private final Map<FileId, Long> firstSweeps = new HashMap<>();
  private long sweep;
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
    long lived = sweep - firstSweeps.getOrDefault(log, sweep);
    spares.add(new Spare(log.table(), path, retired, sweep + Math.max(LEAST_SWEEPS, lived)));
    return true;
  }

  /** Gives this name to a file that nobody reads any more, or returns false if there is none. */
  boolean renameTo(FileId log) {
    firstSweeps.put(log, sweep);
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

  /** Forgets the files that have waited too long, or all, and returns them for deletion. */
  List<String> expire(boolean all) {
    List<String> expired = new ArrayList<>();
    sweep++;
    firstSweeps.values().removeIf(first -> sweep - first > MOST_SWEEPS);
    spares.removeIf(spare -> (all || sweep > spare.lastSweep) && expired.add(spare.path));
    return expired;
  }
}

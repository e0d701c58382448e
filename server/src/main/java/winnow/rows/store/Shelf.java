package winnow.rows.store;

import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.Shortage;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * The logs and segments on this node's disk, knowing nothing of the ledger. Safe from any thread;
 * calls may block on the disk.
 */
public final class Shelf {
  private static final Logger LOG = LoggerFactory.getLogger(Shelf.class);

  private final Disk disk;
  private final Spares spares;
  private final OpenSegments openSegments;
  private final Map<FileId, SharedFile> files = new ConcurrentHashMap<>();
  private final Set<FileId> damaged = ConcurrentHashMap.newKeySet();
  private final Queue<FileId> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicLong drafts = new AtomicLong();

  Shelf(Disk disk, int maxOpenSegments) {
    this.openSegments = new OpenSegments(maxOpenSegments);
    this.disk = disk;
    this.spares = new Spares(disk);
    disk.list(Draft.FOLDER).forEach(name -> disk.delete(Draft.FOLDER + "/" + name));
    for (FileId id : onDisk()) {
      files.put(id, new SharedFile(disk, openSegments, id, null));
      arrivals.add(id);
    }
    // The last process may have died between a rename and making it durable.
    if (files.keySet().stream().anyMatch(FileId::segment)) {
      disk.syncFolder(FileId.SEGMENTS);
    }
    if (files.keySet().stream().anyMatch(id -> !id.segment())) {
      disk.syncFolder(FileId.LOGS);
    }
  }

  /** In order of extent. */
  public List<FileId> files() {
    return files.keySet().stream().sorted().toList();
  }

  public int count() {
    return files.size();
  }

  public boolean has(FileId id) {
    return files.containsKey(id);
  }

  /** Hands over the files that came since the last call, or at first all. It has one caller. */
  public void takeArrivals(Consumer<FileId> action) {
    for (FileId id = arrivals.poll(); id != null; id = arrivals.poll()) {
      action.accept(id);
    }
  }

  /** In order of extent. */
  public List<FileId> damagedFiles() {
    return damaged.stream().sorted().toList();
  }

  /** Whether the file is here, with at least this many rows, and not known to be damaged. */
  public boolean hasSound(FileId id, int rows) {
    if (damaged.contains(id) || !files.containsKey(id)) {
      return false;
    }
    if (id.segment()) {
      return true;
    }
    try (SharedFile.Lease lease = lease(id)) {
      return lease.rows().rows() >= rows;
    } catch (WinnowException unreadable) {
      return Shortage.caused(unreadable);
    }
  }

  /** The file stays in use, for what it can still give, until a better one replaces it. */
  public void markDamaged(FileId id, String reason) {
    if (files.containsKey(id) && damaged.add(id)) {
      LOG.warn("{} needs repair: {}", id.path(), reason);
    }
  }

  /** Finds files that were removed behind the node's back. */
  public void findMissing() {
    List<FileId> expected = files();
    Set<FileId> present = onDisk();
    for (FileId id : expected) {
      if (!present.contains(id)) {
        markDamaged(id, "it is gone");
      }
    }
  }

  /** Closes segments that were not used lately, if too many are open. */
  public void closeIdleSegments() {
    openSegments.trim();
  }

  public Draft draft() {
    return new Draft(disk, drafts.incrementAndGet());
  }

  /** Durably makes a draft this file, in place of any it had. */
  public void install(Draft draft, FileId id) {
    draft.sync();
    synchronized (this) {
      disk.rename(draft.path(), id.path());
    }
    disk.syncFolder(id.folder());
    SharedFile old;
    synchronized (this) {
      old = files.put(id, new SharedFile(disk, openSegments, id, null));
      arrivals.add(id);
      damaged.remove(id);
      if (!disk.exists(id.path())) {
        markDamaged(id, "it was deleted while it was installed");
      }
    }
    if (old != null) {
      old.retire();
    }
  }

  /** Those who are reading it can finish. */
  public void delete(FileId id) {
    String discarded = Draft.FOLDER + "/" + drafts.incrementAndGet();
    synchronized (this) {
      SharedFile old = files.remove(id);
      boolean sound = !damaged.remove(id);
      if (old == null) {
        return;
      }
      old.retire();
      if ((sound && !id.segment() && spares.offer(id, old)) || !disk.exists(id.path())) {
        return;
      }
      disk.rename(id.path(), discarded);
    }
    // Freeing a large file is slow, and new logs wait for the lock.
    disk.delete(discarded);
  }

  /** Deletes the spare files that have not been needed during the last few calls. */
  public void trimSpares() {
    List<String> expired;
    synchronized (this) {
      expired = spares.expire();
    }
    expired.forEach(disk::delete);
  }

  /**
   * Reads the file on the disk again, and checks all of a segment or the first rows of a log.
   *
   * @return its size, or 0 if it is damaged or cannot be read just now
   */
  public long scrub(FileId id, int rows) {
    try (DiskFile file = disk.open(id.path())) {
      long size = file.size();
      if (id.segment()) {
        SharedFile.verifySegment(file, id);
      } else {
        ExtentLog.recover(id.extent(), file).verify(rows);
      }
      return size;
    } catch (WinnowException | UncheckedIOException failure) {
      blame(id, failure);
      return 0;
    }
  }

  SharedFile.Lease lease(FileId id) {
    SharedFile.Lease lease = tryLease(id);
    if (lease == null) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, "this node lacks " + id.path());
    }
    return lease;
  }

  /** Null if there is no such file. */
  SharedFile.@Nullable Lease tryLease(FileId id) {
    openSegments.makeRoom();
    // A file is retired only after it has left the map, so this ends.
    for (SharedFile file = files.get(id); file != null; file = files.get(id)) {
      try {
        SharedFile.Lease lease = file.lease();
        if (lease != null) {
          return lease;
        }
      } catch (WinnowException failure) {
        blame(id, failure);
        throw failure;
      }
    }
    return null;
  }

  /** The log, which is durably created if there is none. */
  SharedFile.Lease leaseOrCreateLog(FileId id) {
    if (!files.containsKey(id)) {
      synchronized (this) {
        // A copy that is being installed has the name before it is in the map.
        if (!files.containsKey(id) && !disk.exists(id.path())) {
          DiskFile file = spares.renameTo(id) ? disk.open(id.path()) : disk.create(id.path());
          ExtentLog log = ExtentLog.create(id.extent(), file);
          files.put(id, new SharedFile(disk, openSegments, id, log));
          arrivals.add(id);
        }
      }
      try {
        disk.syncFolder(FileId.LOGS);
      } catch (UncheckedIOException failure) {
        try (SharedFile.Lease lease = lease(id)) {
          lease.log().seal();
        }
        throw failure;
      }
    }
    return lease(id);
  }

  /** Takes a failure to read or write a file for damage, unless it was only a shortage. */
  void blame(FileId id, RuntimeException failure) {
    if (!Shortage.caused(failure)) {
      markDamaged(id, WinnowException.of(failure).getMessage());
    }
  }

  private Set<FileId> onDisk() {
    Set<FileId> found = new LinkedHashSet<>();
    for (String folder : List.of(FileId.LOGS, FileId.SEGMENTS)) {
      for (String name : disk.list(folder)) {
        FileId id = FileId.parse(folder, name);
        if (id != null) {
          found.add(id);
        }
      }
    }
    return found;
  }
}

package winnow.rows.store;

import static java.util.Objects.requireNonNull;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Chore;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.Shortage;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Extent;
import winnow.rows.segment.Rows;
import winnow.rows.segment.Segment;
import winnow.rows.segment.SegmentWriter;

/**
 * The logs and segments on this node's disk, knowing nothing of the ledger. Safe from any thread;
 * calls may block on the disk.
 */
public final class ExtentFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ExtentFiles.class);
  private static final int TEST_BYTES = 4096;
  private static final long FULL_BYTES = 16 << 20;

  /** A disk that is out of inodes or quota shows free space, and the JDK hides error numbers. */
  private static final Pattern NO_SPACE = Pattern.compile("No space left|quota exceeded");

  private final Disk disk;
  private final LongUnaryOperator freed;
  private final Spares spares;
  private final ComparedFiles compared;
  private final OpenSegments openSegments;
  private final ExtentFileIndex segments = new ExtentFileIndex();
  private final Set<Long> checkedTables = ConcurrentHashMap.newKeySet();

  /** All logs, and the segments that were used lately. */
  private final Map<FileId, SharedFile> files = new ConcurrentHashMap<>();

  private final Set<FileId> damaged = ConcurrentHashMap.newKeySet();
  private final Queue<FileId> arrivals = new ConcurrentLinkedQueue<>();
  private final AtomicLong drafts = new AtomicLong();

  /**
   * @param freed gives the number below which a table's segments may be stubs
   */
  ExtentFiles(Disk disk, OpenSegments openSegments, LongUnaryOperator freed) {
    this.freed = freed;
    this.openSegments = openSegments;
    this.disk = disk;
    this.spares = new Spares(disk);
    disk.list(Draft.FOLDER).forEach(name -> disk.delete(Draft.FOLDER + "/" + name));
    for (FileId id : onDisk()) {
      add(id);
    }
    this.compared = new ComparedFiles(disk, segments::contains);
    // The last process may have died between a rename and making it durable.
    if (segments.count() > 0) {
      disk.syncFolder(FileId.SEGMENTS);
    }
    if (!files.isEmpty()) {
      disk.syncFolder(FileId.LOGS);
    }
  }

  /** In order of extent. */
  public List<FileId> files() {
    Stream<FileId> held = Stream.iterate(segments.after(null), Objects::nonNull, segments::after);
    return Stream.concat(logs().stream(), held).sorted().toList();
  }

  public int count() {
    return segments.count() + logs().size();
  }

  public boolean has(FileId id) {
    return id.segment() ? segments.contains(id) : files.containsKey(id);
  }

  /** Hands over the files that came since the last call, or at first all. It has one caller. */
  public void takeArrivals(Consumer<FileId> action) {
    for (FileId id = arrivals.poll(); id != null; id = arrivals.poll()) {
      action.accept(id);
    }
  }

  /**
   * The segment of an extent whose checksum the state no longer has. Null unless that very file has
   * been {@link #noteListed found to be listed}.
   */
  public @Nullable FileId archived(long table, long extent) {
    return segments.listed(table, extent);
  }

  /** Says that the ledger or one of its volumes names this segment, and not another build. */
  public void noteListed(FileId file) {
    if (file.segment()) {
      segments.noteListed(file);
    }
  }

  /**
   * Says that a table's archived files have been compared with its placement groups, at least once.
   */
  public void noteChecked(long table) {
    checkedTables.add(table);
  }

  public boolean isChecked(long table) {
    return checkedTables.contains(table);
  }

  /** The files of one extent's segment: one, unless a build was not taken. */
  public List<FileId> segmentsOf(long table, long extent) {
    return segments.of(table, extent);
  }

  /** Visits a table's segments in order of extent, up to and including one. */
  public void forEachSegment(long table, long lastExtent, Consumer<FileId> action) {
    segments.forEach(table, lastExtent, action);
  }

  /**
   * The segment after this one in some fixed order, the first after null, and null after the last.
   */
  public @Nullable FileId segmentAfter(@Nullable FileId file) {
    return segments.after(file);
  }

  /** In order of extent. */
  public List<FileId> logs() {
    return files.keySet().stream().filter(id -> !id.segment()).sorted().toList();
  }

  /** In order of extent. */
  public List<FileId> damagedFiles() {
    return damaged.stream().sorted().toList();
  }

  /** Whether the file is here, with at least this many rows, and not known to be damaged. */
  public boolean hasSound(FileId id, int rows) {
    if (damaged.contains(id) || !has(id)) {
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
    if (has(id) && damaged.add(id)) {
      LOG.warn("{} needs repair: {}", id.path(), reason);
    }
  }

  /** Finds files that were removed behind the node's back. */
  public void findMissing() {
    List<FileId> expected = files();
    Set<FileId> present = new HashSet<>(onDisk());
    for (FileId id : expected) {
      if (!present.contains(id)) {
        markDamaged(id, "it is gone");
      }
    }
  }

  /**
   * Throws unless the disk works. Reads cannot show that, since they may come from the page cache.
   * A disk that lacks only space has to sync, and no more.
   */
  public void testDisk() {
    byte[] bytes = new byte[TEST_BYTES];
    try (Draft test = draft(DiskClaim.UNLIMITED)) {
      test.write(0, bytes, 0, bytes.length);
      test.sync();
      test.read(0, bytes, 0, bytes.length);
    } catch (UncheckedIOException failure) {
      if (disk.freeBytes() >= FULL_BYTES && !isLackOfSpace(failure)) {
        throw failure;
      }
      disk.syncFolder("");
    }
  }

  static boolean isLackOfSpace(RuntimeException failure) {
    return NO_SPACE.matcher(failure.toString()).find();
  }

  /** Closes segments that were not used lately, if too many are open or they take too much heap. */
  public void closeIdleSegments() {
    openSegments.trim();
    files.forEach(
        (id, file) -> {
          if (id.segment() && !file.isOpen() && files.remove(id, file)) {
            file.retire();
          }
        });
  }

  public Draft draft(DiskClaim claim) {
    return new Draft(disk, drafts.incrementAndGet(), claim);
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
      old = add(id);
      damaged.remove(id);
      if (!disk.surelyExists(id.path())) {
        markDamaged(id, "it was deleted while it was installed");
      }
    }
    if (old != null) {
      old.retire();
    }
  }

  /** Durably replaces a segment by its stub, with these columns. Those who read it can finish. */
  public void cutToStub(FileId id, List<Integer> key) {
    // It frees more than it takes, and may be the only way to any room.
    try (Segment segment = Segment.openUnmapped(disk.open(id.path()));
        Draft draft = draft(DiskClaim.UNLIMITED)) {
      segment.writeStub(key, draft);
      SharedFile.verifySegment(draft.reopen(), id);
      install(draft, id);
    } catch (WinnowException failure) {
      blame(id, failure);
      throw failure;
    }
    compared.delete(id, null);
  }

  /**
   * Durably makes a stub of a finished extent from its keys alone, in little more room than they
   * take. The segment that it is cut from has zeros for the other values, and stays a draft so that
   * nothing can read those.
   */
  public FileId installStub(Rows source, Extent extent, DiskClaim claim) {
    try (Draft draft = draft(claim)) {
      Rows keys = new PaddedRows(source, extent.key()::contains);
      long checksum =
          SegmentWriter.write(
              keys, extent.rows(), List.of(), extent.key(), extent.seqs(), extent.losers(), draft);
      try (Segment segment = Segment.openUnmapped(draft.reopen())) {
        draft.truncate(segment.writeStub(extent.key(), draft));
      }
      FileId id = FileId.segment(extent.table(), extent.id(), checksum);
      SharedFile.verifySegment(draft.reopen(), id);
      install(draft, id);
      return id;
    }
  }

  /** Those who are reading it can finish. */
  public void delete(FileId id) {
    List<FileId> heirs = id.segment() ? List.of() : segmentsOf(id.table(), id.extent());
    compared.delete(id, heirs.size() == 1 ? heirs.getFirst() : null);
    String discarded = Draft.FOLDER + "/" + drafts.incrementAndGet();
    synchronized (this) {
      boolean had = id.segment() ? segments.remove(id) : files.containsKey(id);
      SharedFile old = files.remove(id);
      boolean sound = !damaged.remove(id);
      if (old != null) {
        old.retire();
      }
      if (!had
          || (sound && !id.segment() && spares.offer(id, requireNonNull(old)))
          || !disk.exists(id.path())) {
        return;
      }
      disk.rename(id.path(), discarded);
    }
    // Freeing a large file is slow, and new logs wait for the lock.
    disk.delete(discarded);
  }

  /** Deletes the spare files that have not been needed during the last few calls, or all. */
  public void trimSpares(boolean all) {
    List<String> expired;
    synchronized (this) {
      expired = spares.expire(all);
    }
    expired.forEach(disk::delete);
  }

  /**
   * Reads the file from the disk itself, and checks all of a segment or the first rows of a log.
   *
   * @return its size, or 0 if it is damaged or cannot be read just now
   */
  public long scrub(FileId id, int rows) {
    return check(id, rows, disk::openUncached);
  }

  /** Marks the file if it is damaged as reads see it, which is through the page cache. */
  public void checkCached(FileId id, int rows) {
    check(id, rows, disk::open);
  }

  private long check(FileId id, int rows, Function<String, DiskFile> open) {
    try (DiskFile file = open.apply(id.path())) {
      long size = file.size();
      if (id.segment()) {
        requireFreed(id, SharedFile.verifySegment(file, id));
      } else {
        Chore.run(() -> ExtentLog.recover(id.extent(), file).verify(rows));
      }
      return size;
    } catch (WinnowException | UncheckedIOException failure) {
      blame(id, failure);
      return 0;
    }
  }

  /** Marks the stubs of rows that are live again, since the ledger has lost their expiry. */
  void findStubsOfLiveRows() {
    for (FileId id = segments.after(null); id != null; id = segments.after(id)) {
      try (DiskFile file = disk.open(id.path());
          Segment segment = Segment.openUnmapped(file)) {
        requireFreed(id, segment.stubEnd());
      } catch (WinnowException | UncheckedIOException failure) {
        blame(id, failure);
      }
    }
  }

  /**
   * A stub has its segment's name and checksum, but is no copy of rows that are neither expired nor
   * cold.
   */
  void requireFreed(FileId id, long stubEnd) {
    if (!isFreed(id, stubEnd)) {
      throw new WinnowException(
          SqlState.DATA_CORRUPTED, "this copy has only the keys of rows that are live");
    }
  }

  boolean isFreed(FileId id, long stubEnd) {
    return stubEnd <= freed.applyAsLong(id.table());
  }

  ComparedFiles compared() {
    return compared;
  }

  SharedFile.Lease lease(FileId id) {
    SharedFile.Lease lease = tryLease(id);
    if (lease == null) {
      throw lacks(id);
    }
    return lease;
  }

  static WinnowException lacks(FileId id) {
    return new WinnowException(SqlState.DATA_CORRUPTED, "this node lacks " + id.path());
  }

  /** Null if there is no such file. */
  SharedFile.@Nullable Lease tryLease(FileId id) {
    openSegments.makeRoom();
    // A file is retired only after it has left the map, so this ends.
    for (SharedFile file = handleOf(id); file != null; file = handleOf(id)) {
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
          // Each append is admitted whole, since its use is its own.
          DiskFile file =
              spares.renameTo(id)
                  ? disk.open(id.path())
                  : disk.create(id.path(), DiskClaim.UNLIMITED);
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

  /** Returns the handle of the file that this one replaces, for the caller to retire. */
  private @Nullable SharedFile add(FileId id) {
    SharedFile old;
    if (id.segment()) {
      segments.add(id);
      old = files.remove(id);
    } else {
      old = files.put(id, new SharedFile(disk, openSegments, id, null));
    }
    arrivals.add(id);
    return old;
  }

  private @Nullable SharedFile handleOf(FileId id) {
    return files.computeIfAbsent(
        id,
        _ ->
            id.segment() && segments.contains(id)
                ? new SharedFile(disk, openSegments, id, null)
                : null);
  }

  /** In order of extent. */
  private List<FileId> onDisk() {
    List<FileId> found = new ArrayList<>();
    for (String folder : List.of(FileId.LOGS, FileId.SEGMENTS)) {
      for (String name : disk.list(folder)) {
        FileId id = FileId.parse(folder, name);
        if (id != null) {
          found.add(id);
        }
      }
    }
    Collections.sort(found);
    return found;
  }
}

package winnow.query.engine.kept;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.DiskFile;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.Streams;

/**
 * A node's files of kept groups, named {@code AGGREGATE-FROM-TO}. All can be computed again, so
 * only those that would take a while are synced. The others lose their names at once.
 */
public final class RunFolder {
  private static final Logger LOG = LoggerFactory.getLogger(RunFolder.class);
  private static final String FOLDER = "groups";
  private static final String DRAFT = "draft";
  private static final long DURABLE_NUMBERS = 1 << 20;
  private static final long UNLIMITED = Long.MAX_VALUE;

  private final Disk disk;
  private final MemoryPool indexes;
  private final long keepFreeBytes;
  private final AtomicLong drafts;
  private final long mostRunBytes;

  public RunFolder(Disk disk, MemoryPool indexes, long keepFreeBytes) {
    this(disk, indexes, keepFreeBytes, new AtomicLong(), UNLIMITED);
    deleteAll(DRAFT);
  }

  private RunFolder(
      Disk disk, MemoryPool indexes, long keepFreeBytes, AtomicLong drafts, long mostRunBytes) {
    this.disk = disk;
    this.indexes = indexes;
    this.keepFreeBytes = keepFreeBytes;
    this.drafts = drafts;
    this.mostRunBytes = mostRunBytes;
  }

  /** The same folder, for runs of a limited size that are never synced. */
  public RunFolder forCache(long runBytes) {
    return new RunFolder(disk, indexes, keepFreeBytes, drafts, runBytes);
  }

  /** The names of the aggregates that have files. */
  public Set<String> names() {
    return disk.list(FOLDER).stream()
        .map(file -> file.split("-", 2)[0])
        .filter(name -> !name.equals(DRAFT))
        .collect(Collectors.toSet());
  }

  private List<String> pathsOf(String name) {
    return disk.list(FOLDER).stream()
        .filter(file -> file.startsWith(name + "-"))
        .map(file -> FOLDER + "/" + file)
        .toList();
  }

  public void deleteAll(String name) {
    pathsOf(name).forEach(disk::delete);
  }

  /** Its users can still read it. */
  void delete(GroupRun run) {
    try {
      disk.delete(run.path());
    } finally {
      run.release();
    }
  }

  /** Writes rows that are in order. A run without a name does not outlive its users. */
  public GroupRun write(@Nullable String name, GroupRun.Span span, Batches rows) {
    boolean durable =
        name != null
            && mostRunBytes == UNLIMITED
            && (span.from() == 0 || span.to() - span.from() >= DURABLE_NUMBERS);
    String draft = FOLDER + "/" + DRAFT + "-" + drafts.incrementAndGet();
    String path = durable ? FOLDER + "/" + name + "-" + span.from() + "-" + span.to() : draft;
    DiskFile file = disk.create(draft);
    GroupRun run = null;
    try (Batches admitted = Streams.map(rows, batch -> admit(batch, file))) {
      run = GroupRun.write(path, file, span, admitted, indexes);
      if (durable) {
        file.sync();
        disk.rename(draft, path);
        disk.syncFolder(FOLDER);
      } else {
        disk.delete(draft);
      }
      return run;
    } catch (RuntimeException failure) {
      if (run == null) {
        file.close();
      } else {
        run.release();
      }
      disk.delete(draft);
      throw failure;
    }
  }

  private Batch admit(Batch rows, DiskFile file) {
    if (disk.freeBytes() < keepFreeBytes || file.size() > mostRunBytes) {
      throw new WinnowException(SqlState.DISK_FULL, "there is no room on disk for the groups");
    }
    return rows;
  }

  /**
   * An aggregate's runs that follow each other from watermark 0, as far as they are whole and of
   * this ledger's history. Its other files are deleted.
   */
  public List<GroupRun> recover(String name, Predicate<Bookmark> isOurs) {
    List<GroupRun> found = new ArrayList<>();
    for (String path : pathsOf(name)) {
      DiskFile file = disk.open(path);
      try {
        found.add(GroupRun.open(path, file, indexes));
      } catch (WinnowException | UncheckedIOException unusable) {
        LOG.warn("The groups in {} will be computed again: {}", path, unusable.getMessage());
        file.close();
        disk.delete(path);
      }
    }
    found.sort(
        Comparator.comparingLong((GroupRun run) -> run.span().from())
            .thenComparingLong(run -> -run.span().to()));
    List<GroupRun> chain = new ArrayList<>();
    for (GroupRun run : found) {
      if (run.span().from() == (chain.isEmpty() ? 0 : chain.getLast().span().to())
          && isOurs.test(run.span().bookmark())) {
        chain.add(run);
      } else {
        delete(run);
      }
    }
    return chain;
  }
}

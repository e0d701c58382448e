package winnow.query.projection;

import com.google.common.primitives.Longs;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import winnow.base.host.Disk;
import winnow.base.host.DiskClaim;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskRoom;
import winnow.base.host.MemoryPool;
import winnow.base.row.Batch;
import winnow.base.row.Batches;
import winnow.base.row.LongColumn;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;
import winnow.cluster.ledger.Bookmark;
import winnow.query.exec.vector.Streams;

/**
 * Where a node's runs lie. All can be computed again, so only those that would take a while are
 * durable: synced files named {@code AGGREGATE-FROM-TO-SERIAL}. The others stay in memory while
 * there is room, and else in drafts. A file keeps some name until its last user is done, so that it
 * needs no descriptor meanwhile. Safe from any thread.
 */
public final class RunFolder {
  private static final Logger LOG = LoggerFactory.getLogger(RunFolder.class);
  private static final String FOLDER = "groups";
  private static final String DRAFT = "draft";
  private static final long DURABLE_NUMBERS = 1 << 22;

  /** No run's rows take more than this part of the memory. */
  private static final int LARGEST_PART = 8;

  /** This part of the memory is set aside for the {@link TopSearch}. */
  private static final int TOPS_PART = 4;

  /** The least that a run takes of the memory, and the part of it that many small ones may take. */
  private static final int LEAST_RUN_BYTES = 1024;

  private static final int SMALL_RUNS_PART = 4;

  /** Rows stay in memory only if they leave room for so many more runs of each stack. */
  private static final int NEXT_RUNS = 2;

  /** A stack needs so many runs to take a step and merge it, however little is in them. */
  private static final int LEAST_RUNS = 3;

  /** With those, the memory grows to so many times its share at most. */
  private static final int MOST_SHARES = 3;

  private final Disk disk;
  private final DiskRoom room;
  private final MemoryPool memory;
  private final long shareBytes;
  private final DiskClaim claim;
  private final AtomicLong serials;
  private final TopSearch tops;
  private final long topsBytes;
  private final ReplacedRuns replaced = new ReplacedRuns();
  private volatile boolean isCrowded;
  private volatile int stacks;

  /** The memory is first for the runs' indexes, and then for their rows. */
  public RunFolder(Disk disk, MemoryPool memory, DiskRoom room) {
    this(disk, memory, memory.capacityBytes(), room);
  }

  /** One whose memory grows a little with each stack. */
  RunFolder(Disk disk, long shareBytes, DiskRoom room) {
    this(disk, new MemoryPool(MOST_SHARES * shareBytes), shareBytes, room);
  }

  private RunFolder(Disk disk, MemoryPool memory, long shareBytes, DiskRoom room) {
    this.shareBytes = shareBytes;
    this.disk = disk;
    this.room = room;
    this.memory = memory;
    claim =
        room.claim(
            DiskRoom.Use.QUERIES,
            () ->
                new WinnowException(SqlState.DISK_FULL, "there is no room on disk for the groups"));
    topsBytes = require(memory.claim(0), shareBytes / TOPS_PART, true).heldBytes();
    tops = new TopSearch(topsBytes);
    deleteAll(DRAFT);
    serials =
        new AtomicLong(
            disk.list(FOLDER).stream()
                .map(file -> Longs.tryParse(file.substring(file.lastIndexOf('-') + 1)))
                .filter(Objects::nonNull)
                .reduce(0L, Math::max));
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

  /** What its runs and their indexes take of the memory. */
  long heldBytes() {
    return memory.usedBytes() - topsBytes;
  }

  public TopSearch tops() {
    return tops;
  }

  ReplacedRuns replaced() {
    return replaced;
  }

  /** Says how many stacks it has, or is about to. */
  void noteStacks(int count) {
    stacks = count;
  }

  private long mostBytes() {
    return Math.min(
        memory.capacityBytes(), shareBytes + (long) LEAST_RUNS * LEAST_RUN_BYTES * stacks);
  }

  /** Says how many runs its stacks have. */
  void noteRuns(long count) {
    isCrowded = count * LEAST_RUN_BYTES > shareBytes / SMALL_RUNS_PART;
  }

  /** Whether the mere number of runs threatens to fill the memory. */
  boolean isCrowded() {
    return isCrowded;
  }

  /** Whether a stack of so many runs takes more than its share of a crowded memory. */
  boolean isOverShare(int runs) {
    return isCrowded && (long) runs * stacks * LEAST_RUN_BYTES > mostBytes() / 2;
  }

  /** As last measured. */
  boolean hasRoomOnDisk() {
    return room.allows(DiskRoom.Use.QUERIES);
  }

  /** Its users can still read it. */
  void delete(GroupRun run) {
    try {
      if (run.isDurable()) {
        String path = Objects.requireNonNull(run.file()).path();
        String draft = draftPath(serials.incrementAndGet());
        if (run.refCnt() > 1 && tryRename(path, draft)) {
          deleteAfter(run, draft);
        } else {
          disk.delete(path);
        }
      }
    } finally {
      run.release();
    }
  }

  private static String draftPath(long serial) {
    return FOLDER + "/" + DRAFT + "-" + serial;
  }

  private boolean tryRename(String from, String to) {
    try {
      disk.rename(from, to);
      return true;
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** The run is given only the path, since a draft's writer has a large buffer. */
  private void deleteAfter(GroupRun run, String path) {
    run.afterClosing(() -> deleteDraft(path));
  }

  private void deleteDraft(String path) {
    try {
      disk.delete(path);
    } catch (UncheckedIOException failure) {
      LOG.warn("A draft of groups stays until the next start: {}", failure.getMessage());
    }
  }

  /** Stores rows that are in order. A run without a name does not outlive its users. */
  public GroupRun write(@Nullable String name, GroupRun.Span span, Batches rows) {
    return write(name, span, rows, List.of());
  }

  /** The same, of rows that are to take the place of some runs, and so of their memory. */
  GroupRun write(@Nullable String name, GroupRun.Span span, Batches rows, List<GroupRun> parts) {
    return name != null && (span.from() == 0 || span.to() - span.from() >= DURABLE_NUMBERS)
        ? writeFile(name, span, GroupRun.blocksOf(rows), !parts.isEmpty())
        : hold(span, rows, parts.stream().mapToLong(GroupRun::heldBytes).sum());
  }

  /** As {@link #write} in a draft, so that it takes no memory from the runs that are read. */
  GroupRun spill(GroupRun.Span span, Batches rows) {
    return writeFile(null, span, GroupRun.blocksOf(rows), false);
  }

  private GroupRun hold(GroupRun.Span span, Batches rows, long replacedBytes) {
    MemoryPool.Claim claim = memory.claim(0);
    try (Batches blocks = GroupRun.blocksOf(rows)) {
      List<Batch> held = new ArrayList<>();
      RunIndex.Builder builder = new RunIndex.Builder();
      long bytes = 0;
      for (Batch block; (block = blocks.next()) != null; ) {
        held.add(block);
        bytes += block.sizeBytes();
        if (bytes > shareBytes / LARGEST_PART
            || !(reserveSpare(claim, bytes)
                || (bytes <= replacedBytes && reserveInPlaceOfParts(claim, bytes)))) {
          Batches all = Streams.concat(2, part -> part == 0 ? Batches.of(held) : blocks);
          GroupRun run = writeFile(null, span, all, replacedBytes > 0);
          claim.close();
          return run;
        }
        builder.add((LongColumn) block.column(0), block.sizeBytes());
      }
      RunIndex index = builder.build();
      return new GroupRun(
          span, index, held, require(claim, bytes + index.heapBytes(), replacedBytes > 0));
    } catch (RuntimeException failure) {
      claim.close();
      throw failure;
    }
  }

  /** For what a draft could hold. It leaves an eighth of the memory to new indexes at least. */
  private boolean reserveSpare(MemoryPool.Claim claim, long bytes) {
    long nextBytes =
        bytes > LEAST_RUN_BYTES / 2 && hasRoomOnDisk()
            ? (long) NEXT_RUNS * LEAST_RUN_BYTES * stacks
            : 0;
    long ceilingBytes = mostBytes() / 8 * 7 - nextBytes;
    return topsBytes + bytes <= ceilingBytes && reserve(claim, bytes, ceilingBytes, false);
  }

  /**
   * Readers may keep the parts for long, and no new run would find room for its index meanwhile.
   */
  private boolean reserveInPlaceOfParts(MemoryPool.Claim claim, long bytes) {
    return (bytes <= LEAST_RUN_BYTES || !hasRoomOnDisk())
        && reserve(claim, bytes, mostBytes(), true);
  }

  private boolean reserve(MemoryPool.Claim claim, long bytes, long ceilingBytes, boolean isNeeded) {
    while (!claim.tryResize(bytes, ceilingBytes)) {
      if (!replaced.makeRoom(isNeeded)) {
        return false;
      }
    }
    return true;
  }

  /** The last sixteenth is for merges, which are how a full memory becomes free again. */
  private MemoryPool.Claim require(MemoryPool.Claim claim, long bytes, boolean isMerged) {
    if (!reserve(claim, bytes, isMerged ? mostBytes() : mostBytes() / 16 * 15, true)) {
      throw new WinnowException(
          SqlState.OUT_OF_MEMORY, "this node has no memory left for the index of kept groups");
    }
    return claim;
  }

  private GroupRun indexed(RunFile file, boolean durable, boolean isMerged) {
    return new GroupRun(
        file, durable, require(memory.claim(0), file.index().heapBytes(), isMerged));
  }

  private GroupRun writeFile(
      @Nullable String name, GroupRun.Span span, Batches blocks, boolean isMerged) {
    try (blocks;
        Draft draft = new Draft(name, span)) {
      Streams.drain(blocks, draft.blocks::add);
      return draft.finish(isMerged);
    }
  }

  /** A run's file while it is written. Closing deletes it, unless it is finished. */
  final class Draft implements AutoCloseable {
    final RunFile.Writer blocks;
    final GroupRun.Span span;
    private final boolean durable;
    private final String draftPath;
    private final String path;
    private final DiskFile file;
    private @Nullable GroupRun run;
    private boolean isEnded;

    /** With a name it becomes durable. */
    Draft(@Nullable String name, GroupRun.Span span) {
      this.span = span;
      long serial = serials.incrementAndGet();
      durable = name != null;
      draftPath = draftPath(serial);
      path =
          durable
              ? FOLDER + "/" + name + "-" + span.from() + "-" + span.to() + "-" + serial
              : draftPath;
      file = disk.create(draftPath, claim);
      blocks = new RunFile.Writer(file, durable);
    }

    GroupRun finish() {
      return finish(false);
    }

    GroupRun finish(boolean isMerged) {
      GroupRun made = indexed(blocks.finish(path, span), durable, isMerged);
      run = made;
      if (durable) {
        file.sync();
        disk.rename(draftPath, path);
        disk.syncFolder(FOLDER);
      } else {
        deleteAfter(made, draftPath);
      }
      isEnded = true;
      return made;
    }

    @Override
    public void close() {
      if (isEnded) {
        return;
      }
      isEnded = true;
      if (run == null) {
        file.close();
      } else {
        delete(run);
      }
      disk.delete(draftPath);
    }
  }

  /**
   * The longest chain of an aggregate's runs that follow each other, are whole and are of this
   * ledger's history. It may start at any watermark. Its other files are deleted.
   */
  public List<GroupRun> recover(String name, Predicate<Bookmark> isOurs) {
    List<GroupRun> found = new ArrayList<>();
    for (String path : pathsOf(name)) {
      DiskFile file = disk.open(path);
      try {
        found.add(indexed(RunFile.open(path, file, shareBytes), true, false));
      } catch (WinnowException | UncheckedIOException unusable) {
        LOG.warn("The groups in {} will be computed again: {}", path, unusable.getMessage());
        file.close();
        disk.delete(path);
      }
    }
    List<GroupRun> ours =
        found.stream()
            .filter(run -> isOurs.test(run.span().bookmark()))
            .sorted(
                Comparator.comparingLong((GroupRun run) -> run.span().from())
                    .thenComparingLong(run -> -run.span().to()))
            .toList();
    List<GroupRun> longest =
        ours.stream()
            .map(first -> chain(ours, first.span().from()))
            .max(
                Comparator.comparingLong(
                    chain -> chain.getLast().span().to() - chain.getFirst().span().from()))
            .orElse(List.of());
    found.stream().filter(run -> !longest.contains(run)).forEach(this::delete);
    return longest;
  }

  private static List<GroupRun> chain(List<GroupRun> sorted, long start) {
    List<GroupRun> chain = new ArrayList<>();
    for (GroupRun run : sorted) {
      if (run.span().from() == (chain.isEmpty() ? start : chain.getLast().span().to())) {
        chain.add(run);
      }
    }
    return chain;
  }
}

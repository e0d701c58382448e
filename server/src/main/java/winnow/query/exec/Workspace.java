package winnow.query.exec;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.MemoryPool;
import winnow.base.host.Setting;
import winnow.base.host.Settings;
import winnow.cluster.ledger.Stamp;
import winnow.cluster.time.Stamps;
import winnow.query.exec.function.CallContext;
import winnow.query.exec.function.KnownNames;
import winnow.query.exec.memory.QueryResources;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFolder;
import winnow.query.exec.memory.Ticket;
import winnow.query.plan.Bindings;
import winnow.query.schedule.WorkKind;

/** A node's memory and scratch disk for queries. */
public final class Workspace {
  /** What it takes to read a row of the largest size, which even the smallest node must. */
  private static final long LARGEST_ROW_BYTES = 40 << 20;

  private final long heapBytes;
  private final long shareBytes;
  private final SpillFolder folder;
  private final QueryResources resources;
  private final MemoryPool pool;
  private final List<Scratch> caches = new CopyOnWriteArrayList<>();
  private LongFunction<@Nullable Stamp> stamps = _ -> null;

  private volatile WinnerSource winners = WinnerSource.NONE;

  public Workspace(Host host, IntSupplier ownCores, Stamps times) {
    this(host, ownCores);
    stamps = times::ofRow;
  }

  public Workspace(Host host) {
    this(host, host::cores);
  }

  private Workspace(Host host, IntSupplier ownCores) {
    this(
        new SpillFolder(host.disk(), host.room()),
        host.settings(),
        host.meters(),
        host.memoryBytes(),
        host.cores(),
        ownCores,
        host::nowMillis);
  }

  Workspace(
      SpillFolder folder,
      Settings settings,
      MeterRegistry meters,
      long heapBytes,
      int cores,
      IntSupplier ownCores,
      LongSupplier clock) {
    this.heapBytes = heapBytes;
    shareBytes = settings.getLong(Setting.EXEC_MEMORY_BYTES, HeapShare.QUERIES.of(heapBytes));
    pool =
        new MemoryPool(
            settings.getLong(Setting.EXEC_MEMORY_BYTES, Math.max(shareBytes, LARGEST_ROW_BYTES)));
    this.folder = folder;
    long spillBytes = settings.getLong(Setting.EXEC_SPILL_BYTES, shareBytes * 3 / 4);
    this.resources =
        new QueryResources(pool, shareBytes, folder, spillBytes, cores, ownCores, clock);
    meters.gauge("winnow.exec.waiting", resources, QueryResources::waitingQueries);
    meters.gauge("winnow.exec.memory.bytes", pool, MemoryPool::usedBytes);
    meters.gauge("winnow.exec.spilled.bytes", folder, SpillFolder::writtenBytes);
  }

  /** The source itself reads through this workspace, so it comes later. */
  public void findWinnersWith(WinnerSource source) {
    winners = source;
  }

  /** See {@link SpillFolder#isFull}. */
  public boolean lacksRoomToSpill() {
    return folder.isFull();
  }

  public long heapBytes() {
    return heapBytes;
  }

  public long memoryBytes() {
    return shareBytes;
  }

  /** See {@link QueryResources#roomForScans}. */
  public long roomForScans() {
    return resources.roomForScans();
  }

  /** See {@link QueryResources#roomForTables}. */
  public long roomForTables() {
    return resources.roomForTables();
  }

  /** See {@link QueryResources#ticket}. */
  public Ticket ticket(WorkKind kind, boolean mayStartOver) {
    return resources.ticket(kind, mayStartOver);
  }

  /** Starts one query's work on this node. It never blocks. */
  public Execution open(Bindings bindings) {
    return open(bindings, null);
  }

  /** The same for its coordinator, which has the query's catalog. */
  public Execution open(Bindings bindings, @Nullable KnownNames names) {
    return new Execution(new CallContext(bindings, stamps, names), scratch(), winners);
  }

  /** For a cache that lasts as long as the node. */
  public Scratch scratchOfCache() {
    Scratch scratch = scratch();
    caches.add(scratch);
    return scratch;
  }

  /** What is reserved, apart from caches. */
  public long workingBytes() {
    return pool.usedBytes()
        - caches.stream().mapToLong(cache -> Math.ceilDiv(cache.heldBytes(), 1024) * 1024).sum();
  }

  /** For work that computes no expression, such as planning. */
  public Scratch scratch() {
    return new Scratch(resources);
  }
}

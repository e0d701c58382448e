package winnow.query.exec;

import io.micrometer.core.instrument.MeterRegistry;
import winnow.base.host.Disk;
import winnow.base.host.HeapShare;
import winnow.base.host.Host;
import winnow.base.host.MemoryPool;
import winnow.base.host.Settings;
import winnow.query.exec.memory.Scratch;
import winnow.query.exec.memory.SpillFolder;
import winnow.query.plan.Bindings;

/** A node's memory and scratch disk for queries. */
public final class Workspace {
  private final MemoryPool pool;
  private final SpillFolder folder;
  private final long spillBytes;

  public Workspace(Host host) {
    this(host.disk(), host.settings(), host.meters(), host.memoryBytes());
  }

  Workspace(Disk disk, Settings settings, MeterRegistry meters, long heapBytes) {
    this.pool =
        new MemoryPool(settings.getLong("exec.memoryBytes", HeapShare.QUERIES.of(heapBytes)));
    this.folder = new SpillFolder(disk, settings.getLong("exec.keepFreeDiskBytes", 2L << 30));
    this.spillBytes = settings.getLong("exec.spillBytes", pool.capacityBytes() * 3 / 4);
    meters.gauge("winnow.exec.memory.bytes", pool, MemoryPool::usedBytes);
    meters.gauge("winnow.exec.spilled.bytes", folder, SpillFolder::writtenBytes);
  }

  public long memoryBytes() {
    return pool.capacityBytes();
  }

  /** Starts one query's work on this node. It never blocks. */
  public Execution open(Bindings bindings) {
    return new Execution(bindings, new Scratch(pool, folder, spillBytes));
  }
}

package winnow.query.exec.memory;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import winnow.base.host.DiskFile;
import winnow.base.host.DiskThreads;
import winnow.base.row.Batch;
import winnow.base.row.BatchCodec;
import winnow.base.row.Batches;
import winnow.base.row.Checksum;
import winnow.base.row.Effort;
import winnow.base.row.SqlState;
import winnow.base.row.WinnowException;

/**
 * Runs of batches on disk. The file is just the batches in {@link BatchCodec}'s layout, end to end.
 * It never outlives its process, so their places and checksums are kept in memory.
 */
public final class SpillFile implements AutoCloseable {
  /** Each visit to the disk wakes two threads, so smaller blocks wait in memory for company. */
  private static final int GATHERED_BYTES = 32 << 10;

  private final Scratch owner;
  private final SpillFolder folder;
  private final DiskThreads threads;
  private final Map<Block, byte[]> unwritten = new ConcurrentHashMap<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Object creating = new Object();
  private volatile @Nullable DiskFile file;

  // Guarded by this, which is never held while the disk is awaited.
  private final List<Block> gathered = new ArrayList<>();
  private long size;

  /** Where one batch is. */
  public record Block(long position, int length, int checksum) {}

  SpillFile(Scratch owner, SpillFolder folder) {
    this.owner = owner;
    this.folder = folder;
    this.threads = folder.threads();
  }

  public Block write(Batch batch) {
    return write(BatchCodec.encode(batch));
  }

  /** The caller must not change the bytes afterwards. */
  public Block write(byte[] bytes) {
    folder.count(bytes.length);
    int checksum = Checksum.of(bytes, 0, bytes.length);
    Block block;
    List<Block> due;
    synchronized (this) {
      block = new Block(size, bytes.length, checksum);
      size += bytes.length;
      unwritten.put(block, bytes);
      gathered.add(block);
      if (size - gathered.getFirst().position < GATHERED_BYTES) {
        return block;
      }
      due = List.copyOf(gathered);
      gathered.clear();
    }
    threads.run(owner::isStopped, () -> due.forEach(this::store));
    return block;
  }

  private void store(Block block) {
    byte[] bytes = unwritten.get(block);
    if (bytes != null) {
      file().write(block.position, bytes, 0, bytes.length);
      unwritten.remove(block);
    }
  }

  private DiskFile file() {
    DiskFile made;
    synchronized (creating) {
      made = file == null ? folder.create() : file;
      file = made;
    }
    if (closed.get()) {
      made.close();
    }
    return made;
  }

  public byte[] read(Block block) {
    Effort.check();
    Effort.copying(block.length);
    byte[] held = unwritten.get(block);
    if (held != null) {
      return held.clone();
    }
    byte[] bytes = new byte[block.length];
    threads.run(owner::isStopped, () -> file().read(block.position, bytes, 0, bytes.length));
    if (Checksum.of(bytes, 0, bytes.length) != block.checksum) {
      throw new WinnowException(SqlState.DATA_CORRUPTED, "a query's spill file is damaged");
    }
    return bytes;
  }

  public Batches read(List<Block> run) {
    Iterator<Block> rest = run.iterator();
    return () -> rest.hasNext() ? BatchCodec.decode(read(rest.next())) : null;
  }

  @Override
  public void close() {
    if (!closed.getAndSet(true)) {
      unwritten.clear();
      DiskFile made = file;
      if (made != null) {
        threads.close(made);
      }
      owner.forget(this);
    }
  }
}

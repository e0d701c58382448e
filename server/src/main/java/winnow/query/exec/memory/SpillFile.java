package winnow.query.exec.memory;

import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import winnow.base.host.DiskFile;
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
  private final Scratch owner;
  private final SpillFolder folder;
  private final DiskFile file;
  private final AtomicLong size = new AtomicLong();
  private final AtomicBoolean closed = new AtomicBoolean();

  /** Where one batch is. */
  public record Block(long position, int length, int checksum) {}

  SpillFile(Scratch owner, SpillFolder folder) {
    this.owner = owner;
    this.folder = folder;
    this.file = folder.create();
  }

  public Block write(Batch batch) {
    return write(BatchCodec.encode(batch));
  }

  public Block write(byte[] bytes) {
    folder.admit(bytes.length);
    long position = size.getAndAdd(bytes.length);
    file.write(position, bytes, 0, bytes.length);
    return new Block(position, bytes.length, Checksum.of(bytes, 0, bytes.length));
  }

  public byte[] read(Block block) {
    Effort.check();
    Effort.copying(block.length);
    byte[] bytes = new byte[block.length];
    file.read(block.position, bytes, 0, bytes.length);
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
      file.close();
      owner.forget(this);
    }
  }
}
